package braid.kafka;

import braid.link.Futures;
import braid.model.ErrorCode;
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
 * <p>An <em>exact</em> question also commits a log entry, and so waits until a restarted shard is whole.
 */
final class ShardEnds {
    private static final long NEVER = Long.MIN_VALUE;

    private static final class Question {
        final CompletableFuture<Void> ended = new CompletableFuture<>();
        boolean isExact;
        long through = Stamps.NONE;
        long sentAt;
    }

    /** A stream has so many changes, none of them above a stamp. */
    private record Count(long changes, long stamp) {
        static final Count NONE = new Count(0, Stamps.NONE);
    }

    private final BatchCache cache;
    private final int feed;
    private final int shard;
    private final int recoveries;
    private final Map<Integer, Count> changesByStream = new HashMap<>();
    private long countedThrough = Stamps.NONE;
    private long trimmedThrough = Stamps.NONE;
    private @Nullable Question last;
    private @Nullable Question next;
    private long confirmedAsOf = NEVER;
    private long exactAsOf = NEVER;
    private boolean isObsolete;

    ShardEnds(BatchCache cache, int feed, int shard, int recoveries) {
        this.cache = cache;
        this.feed = feed;
        this.shard = shard;
        this.recoveries = recoveries;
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

    long confirmedAsOf() {
        return confirmedAsOf;
    }

    long trimmedThrough() {
        return trimmedThrough;
    }

    /** Returns whether the last question showed that no count will come, as after a recovery or the feed's drop. */
    boolean isObsolete() {
        return isObsolete;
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

    /** Has the shard close a stamp and count up to it. The partitions that want that in one turn share a question. */
    CompletableFuture<Void> askThrough(long stamp) {
        if (hasCountedThrough(stamp)) {
            return CompletableFuture.completedFuture(null);
        }
        if (last != null && last.through >= stamp && !last.ended.isDone()) {
            return last.ended;
        }
        Question question = next;
        if (question == null) {
            question = new Question();
            next = question;
            cache.loop.execute(this::askIfDue);
        }
        question.through = Math.max(question.through, stamp);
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
                cache.broker.own.client.call(
                        new FindEnds(feed, shard, countedThrough, question.isExact, question.through)),
                ends -> {
                    isObsolete = ends.recoveries() != recoveries;
                    if (!isObsolete) {
                        onAnswer(question, ends);
                    }
                    finish(question);
                },
                refusal -> {
                    if (refusal.code() == ErrorCode.MOVED) { // Its partitions then ask the successors.
                        Futures.whenDone(
                                cache.loop,
                                cache.broker.context.shardsAfter(shard),
                                map -> finish(question),
                                cache.loop::fail);
                        return;
                    }
                    isObsolete = !refusal.isRetryable();
                    finish(question);
                });
    }

    private void onAnswer(Question question, Ends ends) {
        countedThrough = Math.max(countedThrough, ends.stamp());
        trimmedThrough = ends.trimmedThrough();
        for (StreamEnd end : ends.changed()) {
            if (end.changes() > changesOf(end.stream())) {
                changesByStream.put(end.stream(), new Count(end.changes(), ends.stamp()));
            }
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
