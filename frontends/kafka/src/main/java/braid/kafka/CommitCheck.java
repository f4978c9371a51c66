package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;

import braid.kafka.Claims.Claim;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Keeps one connection from committing an offset from which its group would skip records. */
final class CommitCheck {
    private final Map<TopicPartition, Claim> ends = new HashMap<>();
    private final Map<TopicPartition, Long> origins = new HashMap<>();

    /** Notes that the client has been told where to resume, so that its later offsets are of this feed. */
    void onResumed(TopicPartition name, Feed feed) {
        origins.put(name, feed.identity());
    }

    /** Returns the identity of the feed that the client's offsets are of. The first time, the guess becomes that. */
    long originOf(TopicPartition name, long guess) {
        return origins.computeIfAbsent(name, unknown -> guess);
    }

    /** Returns the offset to store, or refuses one that does not exist. */
    CompletableFuture<Long> check(Call<?> call, Feed feed, TopicPartition name, long offset) {
        if (offset == EARLIEST_TIMESTAMP) {
            // This is how kafkajs resets a group. Stored as it is, consumers would take it for no offset.
            return call.caller()
                    .offset(feed, name.partition(), Goal.EARLIEST, 0)
                    .thenApply(first -> Numbering.of(first).offsetAt(first.changes()));
        }
        if (offset < StartOffsets.NO_OFFSET) {
            return Futures.refused(ErrorCode.CURSOR_FOREIGN, "Offset " + offset + " is negative.");
        }
        return completedFuture(ends.get(name))
                .thenCompose(known -> requireExists(call, feed, name, offset, known))
                // An unsafe offset is stored, so that the group's next consumer gets the error too.
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE)
                        ? completedFuture(offset)
                        : CompletableFuture.failedFuture(failure));
    }

    /** A frontend that serves the partition to any consumer knows its end, and need not ask the shards. */
    private CompletableFuture<Long> requireExists(
            Call<?> call, Feed feed, TopicPartition name, long offset, @Nullable Claim known) {
        if (known != null
                && known.feed().identity() == feed.identity()
                && call.broker().cache.partition(known).has(offset)) {
            return completedFuture(offset);
        }
        return Claim.latest(call.caller(), feed, name.partition(), offset).thenApply(claim -> {
            ends.put(name, claim);
            if (claim.endsBefore(offset)) {
                throw claim.beyondTheEnd(offset);
            }
            return offset;
        });
    }
}
