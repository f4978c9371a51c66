package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.BraidClient;
import braid.kafka.KafkaErrors;
import braid.kafka.connection.Call;
import braid.kafka.fetch.Claims.Claim;
import braid.kafka.produce.KeyOrder;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.server.FrontendContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * to wait, and gets no final error here. The loss may also have taken a group's record of its consumers. So until an operator has
 * accounted for all groups, only the consumers of those that have been resumed may go on.
 */
public final class StoppedReaders {
    private static final long ASK_AGAIN_MICROS = 1_000_000;

    /** A stopped group that cannot be read for so long may have any consumer, and a running one none. */
    private static final long READ_MICROS = 1_000_000;

    /** The Kafka groups at one moment, and for the topics that were asked about, the consumers of their stopped or running ones. */
    private record Listing(List<GroupSummary> groups, Map<Choice, CompletableFuture<List<Consumers>>> read) {}

    private record Choice(String topic, boolean stopped) {}

    private record Consumers(String group, LongPredicate include) {}

    private final FrontendContext context;
    private final BraidClient client;
    private CompletableFuture<Listing> listing = completedFuture(new Listing(List.of(), new HashMap<>()));
    private int recoveries;
    private long catalogEpoch;
    private long askedAt;
    private boolean hasRefused;
    private int underWay;

    public StoppedReaders(FrontendContext context, BraidClient client) {
        this.context = context;
        this.client = client;
    }

    static long consumerOf(Call<?> call) {
        return consumerOf(call.connection().host(), call.head().clientId());
    }

    /** Passes a fetch's claim on, or asks the consumer to try again. Only an offset before a gap is checked. */
    public CompletableFuture<Claim> admit(Call<?> call, Claim claim, long offset) {
        if (!claim.hasGapAfter(offset)) {
            return completedFuture(claim);
        }
        long consumer = consumerOf(call);
        String topic = claim.feed().name();
        int known = claim.numbering().recoveries();
        CompletableFuture<Void> checked = listAfter(known)
                .thenCompose(all -> requireNotStopped(consumer, all, topic)
                        .thenCompose(none -> context.hasGroupsInDoubt(known)
                                ? requireKnown(consumer, all, topic)
                                : completedFuture(null)));
        return KafkaErrors.orElse(checked.thenApply(passed -> claim), why -> {
            hasRefused = true;
            throw new BraidException(ErrorCode.UNAVAILABLE, why.getMessage());
        });
    }

    private CompletableFuture<Void> requireNotStopped(long consumer, Listing all, String topic) {
        return groupOf(consumer, all, new Choice(topic, true)).thenAccept(stopped -> {
            if (stopped.isPresent()) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "Its host and client.id are those of a consumer of group '%s', so it waits for 'braid group resume'."
                                .formatted(stopped.get()));
            }
        });
    }

    private CompletableFuture<Void> requireKnown(long consumer, Listing all, String topic) {
        return groupOf(consumer, all, new Choice(topic, false)).thenAccept(running -> {
            if (running.isEmpty()) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "It may belong to a group that a restore or a recovery has lost, so it waits for 'braid group accept-new'.");
            }
        });
    }

    /** Only another recovery stops a group, so the answer is kept for as long as it holds up nobody. */
    private CompletableFuture<Listing> listAfter(int count) {
        long now = context.loop().nowMicros();
        if (count > recoveries
                || catalogEpoch != context.catalogEpoch()
                || (hasRefused && underWay == 0 && now - askedAt > ASK_AGAIN_MICROS)) {
            recoveries = count;
            catalogEpoch = context.catalogEpoch();
            askedAt = now;
            hasRefused = false;
            listing = counted(client.groups().listAfter(count))
                    .thenApply(all -> new Listing(
                            all.stream()
                                    .filter(group -> group.kind() == Kind.KAFKA)
                                    .toList(),
                            new HashMap<>()));
        }
        return listing;
    }

    private CompletableFuture<Optional<String>> groupOf(long consumer, Listing all, Choice choice) {
        return all.read
                .computeIfAbsent(choice, same -> counted(read(all.groups, choice)))
                .thenApply(groups -> groups.stream()
                        .filter(group -> group.include.test(consumer))
                        .map(Consumers::group)
                        .findFirst());
    }

    /** Reads one after another, since each may take a mebibyte. */
    private CompletableFuture<List<Consumers>> read(List<GroupSummary> all, Choice choice) {
        List<Consumers> found = new ArrayList<>();
        CompletableFuture<Void> read = completedFuture(null);
        for (GroupSummary group : all) {
            if (group.stopped() == choice.stopped && group.feeds().contains(choice.topic)) {
                read = read.thenCompose(before -> Futures.<LongPredicate>within(
                                context.loop(),
                                READ_MICROS,
                                consumersOf(group.name()).thenApply(known -> known::contains),
                                any -> choice.stopped))
                        .thenAccept(consumers -> found.add(new Consumers(group.name(), consumers)));
            }
        }
        return read.thenApply(done -> found);
    }

    private <T> CompletableFuture<T> counted(CompletableFuture<T> question) {
        underWay++;
        return question.whenComplete((answer, failure) -> underWay--);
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
