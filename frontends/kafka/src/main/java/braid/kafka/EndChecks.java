package braid.kafka;

import braid.link.Futures;
import braid.protocol.KafkaProtocol.Goal;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the shards where a partition ends, one question at a time for all of its consumers. An answer covers every record
 * that was acknowledged before its question was sent. An <em>exact</em> question also rules out a leader that does not
 * know that it is deposed, which costs a log entry.
 */
final class EndChecks {
    private static final long NEVER = Long.MIN_VALUE;

    private static final class Question {
        final CompletableFuture<Void> ended = new CompletableFuture<>();
        boolean isExact;
        long sentAt;
    }

    private final Partition partition;
    private @Nullable Question last;
    private @Nullable Question next;
    private long confirmedAsOf = NEVER;
    private long exactAsOf = NEVER;

    EndChecks(Partition partition) {
        this.partition = partition;
    }

    /** Returns whether the partition's end covers what was acknowledged before a moment. */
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
        return last != null && !last.ended.isDone() && partition.cache.loop.nowMicros() - last.sentAt >= micros;
    }

    private void askIfDue() {
        Question question = next;
        if (question == null || (last != null && !last.ended.isDone())) {
            return;
        }
        next = null;
        last = question;
        question.sentAt = partition.cache.loop.nowMicros();
        Futures.whenDone(
                partition.cache.loop,
                partition.find(question.isExact ? Goal.LATEST : Goal.RECENT, 0),
                end -> {
                    partition.onEnd(end.changes());
                    confirmedAsOf = question.sentAt;
                    exactAsOf = question.isExact ? question.sentAt : exactAsOf;
                    finish(question);
                },
                refusal -> finish(question));
    }

    private void finish(Question question) {
        question.ended.complete(null);
        askIfDue();
    }
}
