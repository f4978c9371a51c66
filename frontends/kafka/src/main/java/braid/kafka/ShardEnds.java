package braid.kafka;

import braid.kafka.ShardQuestions.Question;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.protocol.KafkaChecks.Ends;
import braid.protocol.KafkaChecks.FindEnds;
import braid.protocol.KafkaChecks.StreamEnd;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks one shard how many changes it has of each partition of a topic. An answer names only the partitions that have changed. */
final class ShardEnds {
    /** A fetch need not wait for an earlier one's question to be answered before its own is sent. */
    private static final int MOST_UNANSWERED = 3;

    /** A stream has so many changes, none of them above a stamp. */
    private record Count(long changes, long stamp) {
        static final Count NONE = new Count(0, Stamps.NONE);
    }

    final Feed feed;
    final int shard;
    final int recoveries;
    final ShardQuestions questions;

    private final BatchCache cache;
    private final Map<Integer, Count> changesByStream = new HashMap<>();
    private long countedThrough = Stamps.NONE;
    private long trimmedThrough = Stamps.NONE;
    private boolean isObsolete;

    ShardEnds(BatchCache cache, Feed feed, int shard, int recoveries) {
        this.cache = cache;
        this.feed = feed;
        this.shard = shard;
        this.recoveries = recoveries;
        this.questions = new ShardQuestions(cache.loop, MOST_UNANSWERED, this::send);
    }

    long changesOf(int stream) {
        return changesByStream.getOrDefault(stream, Count.NONE).changes;
    }

    long lastStampOf(int stream) {
        return changesByStream.getOrDefault(stream, Count.NONE).stamp;
    }

    boolean hasCountedThrough(long stamp) {
        return countedThrough >= stamp;
    }

    long trimmedThrough() {
        return trimmedThrough;
    }

    void onTrims(TableStamps trims) {
        trimmedThrough =
                feed.tables().stream().mapToLong(table -> trims.of(table.id())).sum();
    }

    /** Returns whether the last question showed that no count will come, as after a recovery or the feed's drop. */
    boolean isObsolete() {
        return isObsolete;
    }

    /** Has the shard close a stamp and count up to it. */
    CompletableFuture<Void> askThrough(long stamp) {
        return hasCountedThrough(stamp) ? CompletableFuture.completedFuture(null) : questions.askThrough(stamp);
    }

    private void send(Question question) {
        Futures.whenDone(
                cache.loop,
                cache.broker.own.client.call(
                        new FindEnds(feed.id(), shard, countedThrough, question.isExact, question.through)),
                ends -> {
                    isObsolete = ends.recoveries() != recoveries;
                    if (isObsolete) {
                        questions.end(question);
                    } else {
                        count(ends);
                        questions.onAnswered(question);
                    }
                },
                refusal -> {
                    if (refusal.code() == ErrorCode.MOVED) { // Its partitions then ask the successors.
                        Futures.whenDone(
                                cache.loop,
                                cache.broker.context.shardsAfter(shard),
                                map -> questions.end(question),
                                cache.loop::fail);
                        return;
                    }
                    isObsolete = !refusal.isRetryable();
                    questions.end(question);
                });
    }

    private void count(Ends ends) {
        if (ends.stamp() >= countedThrough) {
            countedThrough = ends.stamp();
            trimmedThrough = ends.trimmedThrough();
        }
        for (StreamEnd end : ends.changed()) {
            if (end.changes() > changesOf(end.stream())) {
                changesByStream.put(end.stream(), new Count(end.changes(), end.lastStamp()));
            }
            cache.onCounted(feed.id(), end.stream(), recoveries);
        }
    }
}
