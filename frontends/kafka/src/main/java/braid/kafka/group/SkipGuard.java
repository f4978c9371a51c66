package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.KafkaErrors;
import braid.kafka.Outages;
import braid.kafka.admin.Topics;
import braid.kafka.connection.Call;
import braid.kafka.connection.Caller;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Position;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Stops the members of a group that would skip records by themselves. sarama and kafka-go compare their offset with a
 * partition's ends and move it between them without a word, so the refusal of a fetch never reaches them. Their group's
 * offsets are therefore checked when they ask for them, before a commit replaces them, and now and then in between.
 *
 * <p>The beginning that a client is given passes over records that are soon to be trimmed. A member that is about to ask for it
 * must not be before it. One that is running may read on until the trim, unless it has asked again.
 */
public final class SkipGuard {
    private SkipGuard() {}

    /**
     * Returns whether a client may be of that kind, which any may that is not known to fetch at the offset that it has. The
     * others are left to seek past an offset that is gone, which a guarded member cannot.
     */
    public static boolean isNeededFor(Call<?> call) {
        return !call.isFromJava()
                && !call.isFromLibrdkafka()
                && Stream.of("kgo", "kafkajs", "kafka-python", "aiokafka")
                        .noneMatch(name -> call.connection().software.equals(name)
                                || call.head().clientId().startsWith(name));
    }

    static boolean isNeededFor(Call<?> call, List<Member.Protocol> protocols) {
        return isNeededFor(call) && !isKafkaJs(protocols);
    }

    /** Under a {@code clientId} of the program's own, kafkajs is still known by the name of its assignor. */
    static boolean isKafkaJs(List<Member.Protocol> protocols) {
        return protocols.stream().anyMatch(each -> each.name().equals("RoundRobinAssigner"));
    }

    /** Returns the number, never 0, under which shards remember the beginnings that they have given to clients of this id. */
    public static long readerOf(Call<?> call) {
        return (1L << Integer.SIZE)
                | Integer.toUnsignedLong(call.head().clientId().hashCode());
    }

    /** Returns an offset as it lies between the partition's ends, or refuses it as a fetch would. An outage leaves it to later checks. */
    static CompletableFuture<Long> checkStart(Caller caller, Feed feed, int partition, long offset) {
        if (offset == StartOffsets.NO_OFFSET || partition < 0 || partition >= Topics.partitionsOf(feed)) {
            return completedFuture(offset);
        }
        return caller.outages.either(
                feed,
                partition,
                () -> caller.offset(feed, partition, Goal.LATEST, offset).thenCompose(end -> {
                    String fault = Numbering.of(end).faultOf(offset, end.changes());
                    return fault.isEmpty()
                            ? caller.offset(feed, partition, Goal.EARLIEST, 0)
                                    .thenApply(first -> requireNotBefore(first, offset))
                            : Futures.refused(ErrorCode.CURSOR_FOREIGN, fault);
                }),
                () -> completedFuture(offset));
    }

    /**
     * Refuses an offset of a compacted topic, for any client, if a tombstone after it has gone while the group stood there. A fetch cannot
     * be refused, since that of a new consumer looks the same.
     */
    static CompletableFuture<Long> checkTombstones(Call<?> call, Feed feed, KafkaOffset stored) {
        long offset = stored.offset();
        if (offset <= 0 || stored.identity() != feed.identity() || stored.reachedAt() == 0) {
            return completedFuture(offset);
        }
        return call.context()
                .mayHaveForgottenSince(feed, stored.reachedAt())
                .thenCompose(may -> may ? requirePastForgotten(call.caller(), feed, stored) : completedFuture(offset));
    }

    private static CompletableFuture<Long> requirePastForgotten(Caller caller, Feed feed, KafkaOffset stored) {
        long offset = stored.offset();
        return caller.outages
                .either(
                        feed,
                        stored.stream(),
                        () -> caller.offset(feed, stored.stream(), Goal.PAST_FORGOTTEN, stored.reachedAt()),
                        Outages::refusal)
                .thenApply(past -> {
                    if (past.changes() > 0 && Numbering.of(past).positionOf(offset) < past.changes()) {
                        throw new BraidException(
                                ErrorCode.CURSOR_EXPIRED,
                                "A tombstone after offset %d has been removed since the group got there, so its copy may have a deleted key. Empty the copy, and read from the beginning."
                                        .formatted(offset));
                    }
                    return offset;
                });
    }

    /** Returns whether any of a member's offsets can no longer be read from, and logs why. Fails if that is not known. */
    static CompletableFuture<Boolean> isAnyGone(
            Call<?> call, String group, JoinPoint joined, List<KafkaOffset> offsets, Goal goal) {
        return Futures.all(offsets.stream()
                        .map(offset -> KafkaErrors.orElse(
                                requireKept(call, joined, offset, goal).thenApply(kept -> false), why -> {
                                    if (why.isRetryable()) {
                                        throw why;
                                    }
                                    return reportIfGone(call, group, offset.feed(), offset.stream(), why);
                                }))
                        .toList())
                .thenApply(gone -> gone.contains(true));
    }

    /** Returns whether a refusal means that an offset cannot be read from, and if so logs it. */
    static boolean reportIfGone(Call<?> call, String group, String topic, int partition, BraidException why) {
        boolean isGone = why.code() == ErrorCode.CURSOR_EXPIRED
                || why.code() == ErrorCode.CURSOR_UNSAFE
                || why.code() == ErrorCode.CURSOR_FOREIGN;
        if (isGone) {
            call.complain("cannot resume %s-%d: %s Stop the group's members, and move it with 'braid group seek %s'."
                    .formatted(topic, partition, why.getMessage(), group));
        }
        return isGone;
    }

    private static CompletableFuture<Long> requireKept(Call<?> call, JoinPoint joined, KafkaOffset stored, Goal goal) {
        Caller caller = call.caller();
        int partition = stored.stream();
        return caller.topic(stored.feed(), partition)
                .thenCompose(feed -> feed.identity() != stored.identity() || stored.offset() < 0
                        ? completedFuture(stored.offset())
                        : caller.outages.either(
                                feed,
                                partition,
                                () -> caller.client
                                        .call(new FindOffset(
                                                feed.id(),
                                                partition,
                                                goal,
                                                readerOf(call),
                                                Position.endOf(joined.stampBefore())))
                                        .thenApply(first -> requireNotBefore(first, stored.offset())),
                                () -> requireDelivered(call, feed, stored)));
    }

    /** A client that has been sent every record from its stored offset on has skipped none. */
    private static CompletableFuture<Long> requireDelivered(Call<?> call, Feed feed, KafkaOffset stored) {
        return call.delivered(feed, stored.stream())
                .thenCompose(sent -> sent.from() <= stored.offset() && stored.offset() < sent.to()
                        ? completedFuture(stored.offset())
                        : Outages.refusal());
    }

    private static long requireNotBefore(Offset first, long offset) {
        Numbering numbering = Numbering.of(first);
        long position = numbering.positionOf(offset);
        if (position < first.changes()) {
            throw new BraidException(
                    ErrorCode.CURSOR_EXPIRED,
                    "Offset %d has passed retention; the oldest kept is %d."
                            .formatted(offset, numbering.offsetAt(first.changes())));
        }
        return numbering.offsetAt(position);
    }
}
