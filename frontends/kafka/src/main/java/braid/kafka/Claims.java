package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What one connection knows of the partitions that it reads or commits. Before the first answer about each, its caller
 * asks the cluster for the end. So a node that is behind never reports an end below one that the client could have seen
 * elsewhere, and no offset is taken from which a consumer would skip records.
 */
final class Claims {
    /** A feed, and a position up to which its partition is known to exist. */
    record Claim(Feed feed, int stream, Numbering numbering, long end) {
        Claim(Feed feed, int stream, Offset end) {
            this(feed, stream, Numbering.of(end), end.changes());
        }
    }

    private static final int CLAIM_BYTES = 400;

    private final Map<TopicPartition, CompletableFuture<Claim>> fetched = new HashMap<>();
    private final Map<TopicPartition, Claim> committed = new HashMap<>();

    /** For the partitions in which the client was last told that its offset is beyond the end, that offset. */
    private final Map<TopicPartition, Long> refused = new HashMap<>();

    /** The identities of the feeds that the client's commits are of, which may have been dropped since. */
    private final Map<TopicPartition, Long> origins = new HashMap<>();

    /** Returns a claim whose end is at or above an offset, or a refusal, which stays until it is forgotten. */
    CompletableFuture<Claim> toFetch(Call<?> call, TopicPartition name, long offset) {
        CompletableFuture<Claim> claim = fetched.get(name);
        if (claim != null && !claim.isDone()) {
            return claim;
        }
        claim = claim == null
                ? call.caller().topic(name.topic(), name.partition()).thenCompose(feed -> ask(call, feed, name, offset))
                : claim.thenCompose(known ->
                        has(call, known, offset) ? completedFuture(known) : ask(call, known.feed, name, offset));
        call.broker().lookups.countUntil(claim, Lookups.CALL_BYTES);
        fetched.put(name, claim);
        call.connection().onClaims((long) fetched.size() * CLAIM_BYTES);
        return claim;
    }

    /** Returns whether a fetch's claim is still unanswered. */
    boolean isAsking(TopicPartition name) {
        CompletableFuture<Claim> claim = fetched.get(name);
        return claim != null && !claim.isDone();
    }

    void forget(TopicPartition name) {
        fetched.remove(name);
    }

    /** Notes that the client has been told where to resume, so that its later offsets are of this feed. */
    void onResumed(TopicPartition name, Feed feed) {
        origins.put(name, feed.identity());
    }

    /** Returns the identity of the feed that the client's offsets are of. The first time, the guess becomes that. */
    long originOf(TopicPartition name, long guess) {
        return origins.computeIfAbsent(name, unknown -> guess);
    }

    /** Returns whether an offset that has passed {@link #toCommit} shows that it is of a dropped feed. */
    boolean isOfADroppedFeed(TopicPartition name, long offset) {
        Claim known = committed.get(name);
        return known != null && offset > 0 && offset < known.numbering.first();
    }

    /** Returns the offset to store, or refuses one that does not exist. */
    CompletableFuture<Long> toCommit(Call<?> call, Feed feed, TopicPartition name, long offset) {
        // These two are how kafkajs resets a group. Stored as they are, consumers would take them for no offset.
        if (offset == EARLIEST_TIMESTAMP) {
            return call.caller()
                    .offset(feed, name.partition(), Goal.EARLIEST, 0)
                    .thenApply(Offset::beginning);
        }
        if (offset == LATEST_TIMESTAMP) {
            return call.caller()
                    .offset(feed, name.partition(), Goal.LATEST, 0)
                    .thenApply(end -> Numbering.of(end).offsetAt(end.changes()));
        }
        if (offset < 0) {
            return Futures.refused(ErrorCode.CURSOR_FOREIGN, "Offset " + offset + " is negative.");
        }
        return completedFuture(committed.get(name))
                .thenCompose(known -> requireExists(call, feed, name, offset, known))
                // An unsafe offset is stored, so that the group's next consumer gets the error too.
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE)
                        ? completedFuture(offset)
                        : CompletableFuture.failedFuture(failure));
    }

    /** A node that serves the partition to any consumer knows its end, and need not ask the shards. */
    private static boolean has(Call<?> call, Claim known, long offset) {
        return call.broker().cache.partition(known).has(offset);
    }

    private CompletableFuture<Claim> ask(Call<?> call, Feed feed, TopicPartition name, long offset) {
        return call.caller()
                .client
                .call(new ClaimOffset(
                        feed.id(), name.partition(), offset, call.client(), refused.getOrDefault(name, Offset.NONE)))
                .whenComplete((end, failure) -> {
                    if (failure == null) {
                        refused.remove(name);
                    } else if (Futures.isRefusal(failure, ErrorCode.CURSOR_FOREIGN)) {
                        refused.put(name, offset);
                    }
                })
                .thenApply(end -> new Claim(feed, name.partition(), end));
    }

    private CompletableFuture<Long> requireExists(
            Call<?> call, Feed feed, TopicPartition name, long offset, @Nullable Claim known) {
        if (known != null && known.feed.identity() == feed.identity() && has(call, known, offset)) {
            return completedFuture(offset);
        }
        return call.caller().offset(feed, name.partition(), Goal.LATEST, offset).thenApply(end -> {
            committed.put(name, new Claim(feed, name.partition(), end));
            String fault = Numbering.of(end).faultOf(offset, end.changes());
            if (!fault.isEmpty()) {
                throw new BraidException(ErrorCode.CURSOR_FOREIGN, fault);
            }
            return offset;
        });
    }
}
