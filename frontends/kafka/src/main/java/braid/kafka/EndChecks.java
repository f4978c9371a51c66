package braid.kafka;

import braid.link.Futures;
import braid.protocol.KafkaProtocol.Goal;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks the shards where a partition ends, one question at a time for all of its consumers. */
final class EndChecks {
    private final Partition partition;
    private @Nullable CompletableFuture<Void> next;
    private boolean nextIsExact;
    private boolean asking;
    private long askedAt;

    EndChecks(Partition partition) {
        this.partition = partition;
    }

    /**
     * Completes once the partition's end covers what was acknowledged before this call.
     *
     * @param exact whether to rule out a leader that does not know that it is deposed, which costs a log entry
     */
    CompletableFuture<Void> ask(boolean exact) {
        CompletableFuture<Void> answer = next == null ? new CompletableFuture<>() : next;
        next = answer;
        nextIsExact |= exact;
        askIfDue();
        return answer;
    }

    /** Returns whether a question has been unanswered for so long. */
    boolean isOverdue(long micros) {
        return asking && partition.cache.loop.nowMicros() - askedAt >= micros;
    }

    private void askIfDue() {
        CompletableFuture<Void> answer = next;
        if (asking || answer == null) {
            return;
        }
        Goal goal = nextIsExact ? Goal.LATEST : Goal.RECENT;
        next = null;
        nextIsExact = false;
        asking = true;
        askedAt = partition.cache.loop.nowMicros();
        Futures.whenDone(
                partition.cache.loop,
                partition.find(goal, 0).whenComplete((end, failure) -> asking = false),
                end -> {
                    partition.onEnd(end.changes());
                    askIfDue();
                    answer.complete(null);
                },
                refusal -> {
                    askIfDue();
                    answer.completeExceptionally(refusal);
                });
    }
}
