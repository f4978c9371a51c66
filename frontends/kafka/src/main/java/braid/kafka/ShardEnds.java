package braid.kafka;

import braid.link.Futures;
import braid.model.Stamps;
import braid.protocol.KafkaChecks.Ends;
import braid.protocol.KafkaChecks.FindEnds;
import braid.protocol.KafkaChecks.StreamEnd;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks one shard how many changes it has of each partition of a topic, one question at a time for all of their consumers. An
 * answer names only the partitions that have changed, and covers every record that was acknowledged before its question was sent.
 *
 * <p>An <em>exact</em> question also rules out a leader that does not
 * know that it is deposed, which costs a log entry.
 */
final class ShardEnds {
    private static final long NEVER = Long.MIN_VALUE;

    private static final class Question {
        final CompletableFuture<Void> ended = new CompletableFuture<>();
        boolean isExact;
        long sentAt;
    }

    private final BatchCache cache;
    private final int feed;
    private final int shard;
    private final int recoveries;
    private final Map<Integer, Long> changesByStream = new HashMap<>();
    private long countedThrough = Stamps.NONE;
    private long trimmedThrough = Stamps.NONE;
    private @Nullable Question last;
    private @Nullable Question next;
    private long confirmedAsOf = NEVER;
    private long exactAsOf = NEVER;

    ShardEnds(BatchCache cache, int feed, int shard, int recoveries) {
        this.cache = cache;
        this.feed = feed;
        this.shard = shard;
        this.recoveries = recoveries;
    }

    long changesOf(int stream) {
        return changesByStream.getOrDefault(stream, 0L);
    }

    long trimmedThrough() {
        return trimmedThrough;
    }

    /** Returns whether the counts cover what was acknowledged before a moment. */
    boolean covers(long micros, boolean exact) {
        return (exact ? exactAsOf : confirmedAsOf) >= micros;
    }

    /** Sees to it that a question has been sent since a moment. Completes once that is answered or refused. */
    CompletableFuture<Void> askSince(long micros, boolean exact) {
        if (last != null && last.sentAt >= micros && (last.isExact || !exact)) {
            return last.ended;
        }
        Question question = next == null ? new Question() : next;
        next = question;
        question.isExact |= exact;
        askIfDue();
        return question.ended;
    }

    /** Returns whether a question has been unanswered for so long. */
    boolean isOverdue(long micros) {
        return last != null && !last.ended.isDone() && cache.loop.nowMicros() - last.sentAt >= micros;
    }

    private void askIfDue() {
        Question question = next;
        if (question == null || (last != null && !last.ended.isDone())) {
            return;
        }
        next = null;
        last = question;
        question.sentAt = cache.loop.nowMicros();
        Futures.whenDone(
                cache.loop,
                cache.broker.own.client.call(new FindEnds(feed, shard, countedThrough, question.isExact)),
                ends -> {
                    if (ends.recoveries() == recoveries) {
                        onAnswer(question, ends);
                    }
                    finish(question);
                },
                refusal -> finish(question));
    }

    private void onAnswer(Question question, Ends ends) {
        countedThrough = Math.max(countedThrough, ends.stamp());
        trimmedThrough = ends.trimmedThrough();
        for (StreamEnd end : ends.changed()) {
            changesByStream.merge(end.stream(), end.changes(), Math::max);
            cache.onCounted(feed, end.stream(), recoveries);
        }
        confirmedAsOf = question.sentAt;
        exactAsOf = question.isExact ? question.sentAt : exactAsOf;
    }

    private void finish(Question question) {
        question.ended.complete(null);
        askIfDue();
    }
}
