package braid.kafka;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * The partitions that one connection reads. Before the first answer about each, its caller asks the cluster for the
 * end. So a frontend that is behind never reports an end below one that the client could have seen elsewhere.
 */
final class Claims {
    /** A feed, and a position up to which its partition is known to exist. */
    record Claim(Feed feed, int stream, Numbering numbering, long end) {
        /** Asks the cluster for the end, to compare an offset with it. */
        static CompletableFuture<Claim> latest(Caller caller, Feed feed, int stream, long offset) {
            return caller.offset(feed, stream, Goal.LATEST, offset)
                    .thenApply(end -> new Claim(feed, stream, Numbering.of(end), end.changes()));
        }

        /** Throws if the offset is unsafe. */
        boolean endsBefore(long offset) {
            return numbering.positionOf(offset) > end;
        }

        BraidException beyondTheEnd(long offset) {
            return new BraidException(
                    ErrorCode.CURSOR_FOREIGN,
                    "Offset %d is beyond the end, %d. It may be from another cluster, or a feed that was dropped."
                            .formatted(offset, numbering.offsetAt(end)));
        }
    }

    private static final int CLAIM_BYTES = 400;

    final CommitCheck commits = new CommitCheck();

    private final Map<TopicPartition, CompletableFuture<Claim>> byPartition = new HashMap<>();
    private final Map<TopicPartition, Long> identities = new HashMap<>();

    /** Offsets that were beyond the end. A consumer that waits at one would skip all before it, once it exists. */
    private final Map<TopicPartition, Long> overshot = new HashMap<>();

    /** Returns a claim whose end is at or above an offset, or a refusal. A refusal is given once, then asked again. */
    CompletableFuture<Claim> of(Call<?> call, TopicPartition name, long offset) {
        if (Objects.equals(overshot.get(name), offset)) {
            return Futures.refused(
                    ErrorCode.CURSOR_FOREIGN,
                    "Offset " + offset + " was beyond the end when it was first asked for. Seek to another.");
        }
        overshot.remove(name);
        CompletableFuture<Claim> claim = byPartition.get(name);
        boolean asksAnew = claim == null || claim.isDone();
        if (claim == null) {
            claim = call.caller()
                    .topic(name.topic(), name.partition())
                    .thenCompose(feed -> confirm(call, requireSame(feed, name, offset), name, offset));
        } else if (claim.isDone()) {
            claim = claim.thenCompose(
                    known -> call.broker().cache.partition(known).has(offset)
                            ? CompletableFuture.completedFuture(known)
                            : confirm(call, known.feed, name, offset));
        }
        if (asksAnew) {
            call.broker().lookups.countUntil(claim, Lookups.CALL_BYTES);
        }
        byPartition.put(name, claim);
        call.connection().onClaims((long) byPartition.size() * CLAIM_BYTES);
        return claim;
    }

    void forget(TopicPartition name) {
        byPartition.remove(name);
    }

    private Feed requireSame(Feed feed, TopicPartition name, long offset) {
        if (offset > 0 && identities.getOrDefault(name, feed.identity()) != feed.identity()) {
            throw new BraidException(
                    ErrorCode.CURSOR_FOREIGN,
                    "The feed was dropped, and another has its name. Read that from offset 0, or restart the consumer.");
        }
        identities.put(name, feed.identity());
        return feed;
    }

    private CompletableFuture<Claim> confirm(Call<?> call, Feed feed, TopicPartition name, long offset) {
        return Claim.latest(call.caller(), feed, name.partition(), offset).thenApply(claim -> {
            if (claim.endsBefore(offset)) {
                overshot.put(name, offset);
                throw claim.beyondTheEnd(offset);
            }
            return claim;
        });
    }
}
