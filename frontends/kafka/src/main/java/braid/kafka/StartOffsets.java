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
 * <p>The answer "no offset" sends a default consumer to the end. That is right for a group that is new to the topic.
 * But librdkafka and kafkajs commit nothing for a partition that gave them no record, and would skip whatever came to
 * it while they were away. So such a partition resumes at its beginning, which misses nothing whichever way {@code
 * auto.offset.reset} is set. The coordinator is never told that setting.
 *
 * @param committed the group's offsets under the topic's name, by partition
 * @param sinceMillis when the group began to read the topic, if it has
 */
record StartOffsets(
        Caller caller,
        Feed feed,
        Map<Integer, KafkaOffset> committed,
        @Nullable Long sinceMillis) {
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
        return sinceMillis == null ? completedFuture(NO_OFFSET) : withoutACommit(partition, sinceMillis);
    }

    /**
     * A group that has committed nothing in the topic may not want to resume at all. It is sent only to a partition
     * whose every record came after it began, and it never expires. Any other gets the error for offset 0 if it has.
     */
    private CompletableFuture<Long> withoutACommit(int partition, long since) {
        return caller.offset(feed, partition, Goal.TIME, since)
                .thenCompose(next -> {
                    if (next.changes() == Offset.NONE || (next.changes() > 0 && committed.isEmpty())) {
                        return completedFuture(NO_OFFSET);
                    }
                    return caller.offset(feed, partition, Goal.EARLIEST, 0)
                            .thenApply(first -> Numbering.of(next).offsetAt(Math.min(first.changes(), next.changes())));
                })
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_EXPIRED)
                        ? completedFuture(committed.isEmpty() ? NO_OFFSET : 0)
                        : CompletableFuture.failedFuture(failure));
    }
}
