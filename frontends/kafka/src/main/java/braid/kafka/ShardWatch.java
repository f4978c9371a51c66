package braid.kafka;

import braid.kafka.ShardQuestions.Question;
import braid.link.Futures;
import braid.model.Stamps;
import braid.model.Table;
import braid.model.TableStamps;
import braid.protocol.KafkaChecks.ChangedTables;
import braid.protocol.KafkaChecks.FindChangedTables;
import braid.protocol.KafkaChecks.LastChange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the ends of all {@linkplain AskedPartition quiet partitions} in one shard with one question, however many topics they are of.
 * It asks which tables have changed, and has only their topics {@linkplain ShardEnds counted} again.
 *
 * <p>A partition that is still quiet when a question counts as answered had no news when that was sent. Any other has been woken.
 */
final class ShardWatch {
    final ShardQuestions questions;

    private final BatchCache cache;
    private final int shard;
    private final int recoveries;
    private final Map<ShardEnds, Set<AskedPartition>> quiet = new LinkedHashMap<>();
    private final Map<Integer, Set<ShardEnds>> topicsByTable = new HashMap<>();
    private final Map<Integer, Long> lastStampsByTable = new HashMap<>();

    /** The topics whose counts may lack a change. */
    private final Set<ShardEnds> doubted = new LinkedHashSet<>();

    private long knownThrough = Stamps.NONE;
    private TableStamps trims = TableStamps.NONE;

    ShardWatch(BatchCache cache, int shard, int recoveries) {
        this.cache = cache;
        this.shard = shard;
        this.recoveries = recoveries;
        this.questions = new ShardQuestions(cache.loop, 1, this::send);
    }

    boolean isEmpty() {
        return quiet.isEmpty();
    }

    void add(ShardEnds topic, AskedPartition partition) {
        if (!quiet.containsKey(topic)) {
            for (Table table : topic.feed.tables()) {
                topicsByTable
                        .computeIfAbsent(table.id(), first -> new LinkedHashSet<>())
                        .add(topic);
            }
            doubted.add(topic);
        }
        quiet.computeIfAbsent(topic, first -> new LinkedHashSet<>()).add(partition);
    }

    void remove(ShardEnds topic, AskedPartition partition) {
        if (quiet.computeIfPresent(topic, (same, all) -> without(all, partition)) == null) {
            doubted.remove(topic);
            for (Table table : topic.feed.tables()) {
                topicsByTable.computeIfPresent(table.id(), (same, all) -> without(all, topic));
            }
        }
    }

    private static <T> @Nullable Set<T> without(Set<T> all, T one) {
        all.remove(one);
        return all.isEmpty() ? null : all;
    }

    /** After a refusal, each partition finds out by itself what is the matter. */
    private void send(Question question) {
        Futures.whenDone(
                cache.loop,
                cache.broker.own.client.call(new FindChangedTables(shard, knownThrough, question.isExact)),
                news -> {
                    if (news.recoveries() == recoveries) {
                        note(news);
                        var unused = recount(question.sentAt).thenRun(() -> questions.onAnswered(question));
                    } else {
                        giveUp(question);
                    }
                },
                refusal -> giveUp(question));
    }

    private void note(ChangedTables news) {
        knownThrough = Math.max(knownThrough, news.stamp());
        for (LastChange last : news.changed()) {
            lastStampsByTable.merge(last.table(), last.stamp(), Math::max);
            doubted.addAll(topicsByTable.getOrDefault(last.table(), Set.of()));
        }
        if (!trims.equals(news.trims())) {
            trims = news.trims();
            quiet.keySet().forEach(topic -> topic.onTrims(trims));
        }
    }

    /** A count that finds news wakes its partition. */
    private CompletableFuture<?> recount(long sinceMicros) {
        doubted.removeIf(this::isCounted);
        return CompletableFuture.allOf(List.copyOf(doubted).stream()
                .map(topic -> topic.questions.askSince(sinceMicros, false).thenRun(() -> {
                    if (!topic.questions.covers(sinceMicros, false)) {
                        wake(topic);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new));
    }

    private boolean isCounted(ShardEnds topic) {
        return topic.feed.tables().stream()
                .allMatch(table -> topic.hasCountedThrough(lastStampsByTable.getOrDefault(table.id(), Stamps.NONE)));
    }

    private void giveUp(Question question) {
        List.copyOf(quiet.keySet()).forEach(this::wake);
        questions.end(question);
    }

    private void wake(ShardEnds topic) {
        List.copyOf(quiet.getOrDefault(topic, Set.of())).forEach(AskedPartition::wake);
    }
}
