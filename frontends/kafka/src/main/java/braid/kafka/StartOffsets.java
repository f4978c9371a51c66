package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Says where a group resumes in the partitions of one topic.
 *
 * <p>The answer "no offset" sends a default consumer to the end, which it asks for a moment later. That is right only
 * for a group that is new to a partition with older records. librdkafka and kafkajs commit nothing for a partition that
 * gave them no record, and would skip whatever came to it while they were away. So such a partition resumes at its
 * beginning, which misses nothing whichever way {@code auto.offset.reset} is set. The coordinator is never told that
 * setting.
 *
 * @param committed the group's offsets under the topic's name, by partition
 * @param past what the group has done so far, if it was ever given the topic
 */
record StartOffsets(
        Caller caller,
        Feed feed,
        Map<Integer, KafkaOffset> committed,
        @Nullable Past past) {
    /**
     * @param sinceMillis when the group began to read the topic
     * @param hasRebalanced whether the generation is over that was first given the topic
     * @param hasProgress whether the group has committed more than 0 in any topic
     */
    record Past(long sinceMillis, boolean hasRebalanced, boolean hasProgress) {}

    static final long NO_OFFSET = -1;

    /** An offset in a dropped feed of the same name means that nothing of this one has been read. */
    CompletableFuture<Long> of(int partition) {
        KafkaOffset offset = committed.get(partition);
        if (offset != null) {
            return completedFuture(offset.identity() == feed.identity() ? offset.offset() : 0);
        }
        if (partition < 0 || partition >= Topics.partitionsOf(feed)) {
            return completedFuture(NO_OFFSET);
        }
        if (committed.values().stream().anyMatch(other -> other.identity() != feed.identity())) {
            return completedFuture(0L);
        }
        return past == null ? completedFuture(NO_OFFSET) : withoutACommit(partition, past);
    }

    /** The end is asked for first, so that a record that comes meanwhile is not taken for an older one. */
    private CompletableFuture<Long> withoutACommit(int partition, Past past) {
        return caller.offset(feed, partition, Goal.LATEST, 0)
                .thenCompose(end -> end.changes() == 0
                        ? completedFuture(0L)
                        : caller.offset(feed, partition, Goal.TIME, past.sinceMillis)
                                .thenCompose(next -> withRecords(partition, past, next)))
                // Offset 0 gets the error. A group without any offset does not resume, and so never expires.
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_EXPIRED)
                        ? completedFuture(committed.isEmpty() && !past.hasProgress ? NO_OFFSET : 0)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Takes the first record since the group began. Older ones are given only to a group that shows that it resumes. */
    private CompletableFuture<Long> withRecords(int partition, Past past, Offset next) {
        boolean hasNews = next.changes() != Offset.NONE;
        boolean resumes = committed.values().stream().anyMatch(other -> other.offset() > 0)
                || (past.hasRebalanced && (past.hasProgress || (hasNews && !committed.isEmpty())));
        if (next.changes() != 0 && !resumes) {
            return completedFuture(NO_OFFSET);
        }
        return caller.offset(feed, partition, Goal.EARLIEST, 0)
                .thenApply(first -> Numbering.of(first)
                        .offsetAt(hasNews ? Math.min(first.changes(), next.changes()) : first.changes()));
    }
}
