package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.BraidClient;
import braid.kafka.Claims.Claim;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.server.FrontendContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/**
 * Keeps the consumers of one caller's stopped groups from the records that follow a loss. They hear of the stop only with their next
 * heartbeat or commit, and would until then apply newer records to a copy with lost ones.
 *
 * <p>A fetch names no group, so a consumer is known by its host and its {@code client.id}. Others may share both, which is why it is made
 * to wait, and gets no final error here.
 */
final class StoppedReaders {
    private static final long ASK_AGAIN_MICROS = 1_000_000;

    /** A group that cannot be read for so long may have any consumer. */
    private static final long READ_MICROS = 1_000_000;

    private record Stopped(Set<String> topics, LongPredicate consumers) {}

    private final FrontendContext context;
    private final BraidClient client;
    private CompletableFuture<Map<String, Stopped>> groups = completedFuture(Map.of());
    private int recoveries;
    private long catalogEpoch;
    private long askedAt;
    private boolean hasRefused;

    StoppedReaders(FrontendContext context, BraidClient client) {
        this.context = context;
        this.client = client;
    }

    static long consumerOf(Call<?> call) {
        return consumerOf(call.connection().host(), call.head().clientId());
    }

    /** Passes a fetch's claim on, or asks the consumer to try again. Only an offset before a gap is checked. */
    CompletableFuture<Claim> admit(Call<?> call, Claim claim, long offset) {
        if (!claim.hasGapAfter(offset)) {
            return completedFuture(claim);
        }
        long consumer = consumerOf(call);
        return KafkaErrors.orElse(
                stoppedAfter(claim.numbering().recoveries()).thenApply(stopped -> {
                    stopped.forEach((name, group) -> {
                        if (group.consumers.test(consumer)
                                && group.topics.contains(claim.feed().name())) {
                            throw new BraidException(
                                    ErrorCode.UNAVAILABLE,
                                    "Its host and client.id are those of a consumer of group '%s', so it waits for 'braid group resume'."
                                            .formatted(name));
                        }
                    });
                    return claim;
                }),
                why -> {
                    hasRefused = true;
                    throw new BraidException(ErrorCode.UNAVAILABLE, why.getMessage());
                });
    }

    /** Only another recovery adds to the answer, so it is kept for as long as it holds up nobody. */
    private CompletableFuture<Map<String, Stopped>> stoppedAfter(int count) {
        long now = context.loop().nowMicros();
        if (count > recoveries
                || catalogEpoch != context.catalogEpoch()
                || (hasRefused && groups.isDone() && now - askedAt > ASK_AGAIN_MICROS)) {
            recoveries = count;
            catalogEpoch = context.catalogEpoch();
            askedAt = now;
            hasRefused = false;
            groups = client.groups().listAfter(count).thenCompose(this::readStopped);
        }
        return groups;
    }

    /** Reads one after another, since each may take a mebibyte. */
    private CompletableFuture<Map<String, Stopped>> readStopped(List<GroupSummary> all) {
        Map<String, Stopped> found = new HashMap<>();
        CompletableFuture<Void> read = completedFuture(null);
        for (GroupSummary group : all) {
            if (group.stopped() && group.kind() == Kind.KAFKA) {
                read = read.thenCompose(before -> Futures.<LongPredicate>within(
                                context.loop(),
                                READ_MICROS,
                                consumersOf(group.name()).thenApply(known -> known::contains),
                                any -> true))
                        .thenAccept(consumers ->
                                found.put(group.name(), new Stopped(Set.copyOf(group.feeds()), consumers)));
            }
        }
        return read.thenApply(done -> found);
    }

    /** A group that the caller may not use has none of its consumers. */
    private CompletableFuture<Set<Long>> consumersOf(String group) {
        return KafkaErrors.orElse(
                client.call(new ReadKafkaGroup(group)).thenApply(record -> {
                    Generation last = Generation.decode(record.state());
                    Stream<Long> members = last.seats().stream()
                            .map(seat -> consumerOf(
                                    seat.profile().host(), seat.profile().clientId()));
                    return Stream.concat(members, last.outsiders().stream()).collect(Collectors.toSet());
                }),
                why -> {
                    if (why.code() != ErrorCode.FORBIDDEN) {
                        throw why;
                    }
                    return Set.of();
                });
    }

    private static long consumerOf(String host, String clientId) {
        byte[] name = Utils.utf8(host + "/" + clientId);
        return KeyOrder.HASH.hash(name, 0, name.length, 0);
    }
}
