package braid.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;

import braid.kafka.admin.RecordDeletion;
import braid.kafka.connection.Call;
import braid.kafka.connection.Lookups;
import braid.kafka.group.OwnStarts;
import braid.kafka.group.RenumberedTopics;
import braid.kafka.group.SkipGuard;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import braid.protocol.ReadProtocol.Describe;
import braid.server.FrontendContext.Delivery;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.jspecify.annotations.Nullable;

/**
 * What one connection knows of the partitions that it reads or commits. Before the first answer about each, its caller
 * asks the cluster for the end. So a node that is behind never reports an end below one that the client could have seen
 * elsewhere, and no offset is taken from which a consumer would skip records.
 */
public final class Claims {
    /** A feed, and a position up to which its partition is known to exist. */
    public record Claim(Feed feed, int stream, Numbering numbering, long end) {
        Claim(Feed feed, int stream, Offset end) {
            this(feed, stream, Numbering.of(end), end.changes());
        }

        boolean isBeginningAfterALoss(long offset) {
            return !numbering.eras().isEmpty() && numbering.offsetAt(numbering.positionOf(offset)) == 0;
        }

        /** Returns the offset from which a fetch is served, once {@link #toFetch} has let it pass. */
        long servedFrom(long offset) {
            return numbering.isOutdated(offset) ? 0 : offset;
        }

        public boolean hasGapAfter(long offset) {
            List<Long> bases = numbering.bases();
            return !bases.isEmpty() && offset < bases.get(bases.size() - 1);
        }
    }

    private record Asked(long offset, CompletableFuture<Claim> claim) {}

    private static final int CLAIM_BYTES = 400;
    private static final long EXACT_IN_JAVASCRIPT = 1L << 53;

    /** node-rdkafka gives no name of its own, so it cannot be told from kcat. */
    private static final Set<String> MAY_BE_JAVASCRIPT = Set.of("confluent-kafka-javascript", "librdkafka");

    public final OwnStarts ownStarts = new OwnStarts();

    private final Map<TopicPartition, Asked> fetched = new HashMap<>();
    private final Map<TopicPartition, Claim> committed = new HashMap<>();

    /** For the partitions in which the client was last told that its offset is beyond the end, that offset. */
    private final Map<TopicPartition, Long> refused = new HashMap<>();

    /** The identities of the feeds that the client's commits are of, which may have been dropped since. */
    private final Map<TopicPartition, Long> origins = new HashMap<>();

    private final GapGate gate = new GapGate();
    private final RepeatedRefusals refusals = new RepeatedRefusals();

    /** Outlives the connection, and holds nothing of it. */
    private final AtomicBoolean isOpen = new AtomicBoolean(true);

    private final BooleanSupplier isConnected = isOpen::get;

    private boolean hasDelivered;
    private boolean maySkip;

    /** Returns a claim whose end is at or above an offset, or that offset's refusal, which stays until it is forgotten. */
    CompletableFuture<Claim> toFetch(Call<?> call, TopicPartition name, long offset) {
        return claim(call, name, offset)
                .thenCompose(claim -> claim.numbering.isOutdated(offset)
                        ? RenumberedTopics.requireRepeatsWanted(call, offset).thenApply(wanted -> claim)
                        : completedFuture(claim))
                .thenCompose(claim -> {
                    long from = claim.servedFrom(offset);
                    RecordDeletion.requireKept(call.broker(), claim, from);
                    return claim.isBeginningAfterALoss(from) && call.context().isCompacted(claim.feed)
                            ? call.context()
                                    .requireNoEmptyStart(claim.feed, claim.stream)
                                    .thenCompose(none -> gate.admit(call.loop(), claim, offset))
                            : gate.admit(call.loop(), claim, offset);
                });
    }

    private CompletableFuture<Claim> claim(Call<?> call, TopicPartition name, long offset) {
        Asked last = fetched.get(name);
        if (last != null && !last.claim.isDone()) {
            return last.offset == offset
                    ? last.claim
                    : last.claim.handle((other, refusal) -> null).thenCompose(done -> claim(call, name, offset));
        }
        CompletableFuture<Claim> claim =
                last == null || (last.offset != offset && last.claim.isCompletedExceptionally()) ? null : last.claim;
        claim = claim == null
                ? call.caller().topic(name.topic(), name.partition()).thenCompose(feed -> ask(call, feed, name, offset))
                : claim.thenCompose(known ->
                        has(call, known, offset) ? completedFuture(known) : ask(call, known.feed, name, offset));
        call.broker().lookups.countUntil(claim, Lookups.CALL_BYTES);
        fetched.put(name, new Asked(offset, claim));
        call.connection().onClaims((long) fetched.size() * CLAIM_BYTES);
        return claim;
    }

    /** Returns whether a fetch's claim is still unanswered. */
    boolean isAsking(TopicPartition name) {
        Asked last = fetched.get(name);
        return last != null && !last.claim.isDone();
    }

    /** Notes the offsets that a fetch carries, which vouch for the client's commits in an outage. Completes when it may be sent. */
    public CompletableFuture<FetchResponseData> onAnswered(Call<?> call, FetchResponseData reply) {
        if (MAY_BE_JAVASCRIPT.contains(call.connection().software)) {
            refusals.renewIn(reply);
        }
        List<Delivery> reached = new ArrayList<>();
        List<ByteBuf> borrowed = new ArrayList<>();
        for (var topic : reply.responses()) {
            for (var answer : topic.partitions()) {
                if (answer.records() instanceof Chunks chunks && chunks.sizeInBytes() > 0) {
                    borrowed.addAll(chunks.all);
                    Asked asked = fetched.get(new TopicPartition(topic.topic(), answer.partitionIndex()));
                    if (asked != null) {
                        var unused = asked.claim.thenAccept(claim -> {
                            long to = claim.numbering.offsetAt(chunks.endOr(0));
                            addDelivery(call, claim, asked.offset, to);
                            reached.add(new Delivery(claim.feed, claim.stream, to));
                        });
                    }
                }
            }
        }
        if (reached.isEmpty()) {
            return completedFuture(reply);
        }
        // The cache may drop the batches meanwhile. The reply is written as it completes.
        borrowed.forEach(ByteBuf::retain);
        CompletableFuture<FetchResponseData> witnessed = new CompletableFuture<>();
        var unused = call.context().tellWitnesses(call.client(), reached).whenComplete((heard, failure) -> {
            witnessed.complete(reply);
            borrowed.forEach(ByteBuf::release);
        });
        return witnessed;
    }

    void forget(TopicPartition name) {
        Asked last = fetched.remove(name);
        if (last != null) {
            var unused = last.claim.whenComplete((claim, failure) -> {
                if (failure != null && Futures.cause(failure) instanceof BraidException why && !why.isRetryable()) {
                    gate.onJudged(name);
                }
            });
        }
    }

    /** Notes that the client has been told where to resume, so that its later offsets are of this feed. */
    public void onResumed(TopicPartition name, Feed feed) {
        origins.put(name, feed.identity());
    }

    /** Returns the identity of the feed that the client's offsets are of. The first time, the guess becomes that. */
    public long originOf(TopicPartition name, long guess) {
        return origins.computeIfAbsent(name, unknown -> guess);
    }

    /** Returns whether an offset that has passed {@link #toCommit} shows that it is of a dropped feed. */
    public boolean isOfADroppedFeed(TopicPartition name, long offset) {
        Claim known = committed.get(name);
        return known != null && offset > 0 && offset < known.numbering.first();
    }

    /** Returns the end by which {@link #toCommit} has refused an offset. */
    public long endAtCommit(TopicPartition name) {
        Claim known = Objects.requireNonNull(committed.get(name));
        return known.numbering.offsetAt(known.end);
    }

    /** Returns the offset to store, or refuses one that does not exist. */
    public CompletableFuture<Long> toCommit(Call<?> call, Feed feed, TopicPartition name, long offset) {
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
        gate.onAsked(name);
        return call.caller()
                .client
                .call(new ClaimOffset(
                        feed.id(), name.partition(), offset, call.client(), refused.getOrDefault(name, Offset.NONE)))
                .whenComplete((end, failure) -> {
                    if (failure == null) {
                        refused.remove(name);
                        gate.onJudged(name);
                    } else if (Futures.isRefusal(failure, ErrorCode.CURSOR_FOREIGN)) {
                        refused.put(name, offset);
                    }
                })
                .thenApply(end -> {
                    Claim claim = new Claim(feed, name.partition(), end);
                    requireExact(call, claim);
                    call.broker().cache.partition(claim).onEndFound(end);
                    addDelivery(call, claim, offset, offset);
                    return claim;
                });
    }

    private static void requireExact(Call<?> call, Claim claim) {
        if (claim.numbering.offsetAfter(claim.end) >= EXACT_IN_JAVASCRIPT
                && MAY_BE_JAVASCRIPT.contains(call.connection().software)) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE,
                    "JavaScript clients on librdkafka round offsets above 2^53, and would skip records. Give one a new feed over the same tables."
                            + " In any other client, set client.software.name.");
        }
    }

    private void addDelivery(Call<?> call, Claim claim, long from, long to) {
        if (!hasDelivered) {
            hasDelivered = true;
            maySkip = SkipGuard.isNeededFor(call);
            call.connection().channel.closeFuture().addListener(closed -> isOpen.set(false));
        }
        call.context().addDelivery(call.client(), claim.feed, claim.stream, from, to, isConnected);
        if (maySkip) {
            call.context().addReading(call.client(), claim.feed, claim.stream, from, to, isConnected);
        }
    }

    /** A feed that has taken a dropped one's name shares no offset with it but 0, which is the beginning of either. */
    private long existing(TopicPartition name, Claim in, long offset) {
        if (in.numbering.first() > 0) {
            origins.put(name, in.feed.identity());
        }
        return offset;
    }

    private CompletableFuture<Long> requireExists(
            Call<?> call, Feed feed, TopicPartition name, long offset, @Nullable Claim known) {
        if (known != null && known.feed.identity() == feed.identity() && has(call, known, offset)) {
            return completedFuture(existing(name, known, offset));
        }
        return call.caller().offset(feed, name.partition(), Goal.LATEST, offset).thenCompose(end -> {
            committed.put(name, new Claim(feed, name.partition(), end));
            String fault = Numbering.of(end).faultOf(offset, end.changes());
            if (fault.isEmpty()) {
                return completedFuture(existing(name, new Claim(feed, name.partition(), end), offset));
            }
            // A recovered shard answers before every node has heard of its recovery.
            return call.caller()
                    .client
                    .call(new Describe(feed.name()))
                    .thenCompose(current -> current.recoveries() > end.recoveries()
                            ? requireExists(call, feed, name, offset, null)
                            : Futures.refused(ErrorCode.CURSOR_FOREIGN, fault));
        });
    }
}
