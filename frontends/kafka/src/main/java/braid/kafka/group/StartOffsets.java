package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.Outages;
import braid.kafka.admin.Topics;
import braid.kafka.connection.Caller;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KafkaStart;
import braid.protocol.KafkaChecks.PeekHistory;
import braid.protocol.KafkaChecks.StampBarrier;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says where a group resumes in the partitions of one topic.
 *
 * <p>The answer "no offset" sends a default consumer to the end, which it asks for a moment later. That is right only
 * for a group that is new to a partition with older records. librdkafka and kafkajs commit nothing for a partition that
 * gave them no record, and would skip whatever came to it while they were away. So such a partition resumes at its
 * beginning, which misses nothing whichever way {@code auto.offset.reset} is set. The coordinator is never told that
 * setting, but an operator can declare a group's start, and nothing is inferred then.
 *
 * @param reader see {@link ClaimOffset}
 * @param committed the group's offsets under the topic's name, by partition
 * @param past what the group has done so far, if it was ever given the topic
 * @param readADroppedFeed whether it may have read a dropped feed of this name, whose offsets it no longer has
 * @param ticket says whether a recovery or a restore may have lost offsets of the group, or the whole group
 */
record StartOffsets(
        Caller caller,
        long reader,
        KafkaStart declared,
        Feed feed,
        Map<Integer, KafkaOffset> committed,
        @Nullable Past past,
        boolean readADroppedFeed,
        GroupTicket ticket) {
    /**
     * @param since when the group began to read the topic
     * @param firstJoinMillis when the group itself began, with any member and any topic
     * @param hasRebalanced whether the generation is over that was first given the topic, or a static member that was
     *     given it has restarted
     * @param hasProgress whether the group has committed more than 0 in any topic
     * @param lostAfter as in a ticket, if the group was stopped by a loss while it had the topic
     * @param hasOwnStart the partitions in which a consumer has chosen its own start. One that wanted what had been removed by then
     *     got the error. In any other, the one that asks may be new though others have committed
     */
    record Past(
            JoinPoint since,
            long firstJoinMillis,
            boolean hasRebalanced,
            boolean hasProgress,
            long lostAfter,
            IntPredicate hasOwnStart) {}

    /** {@code isFirst} says that the group has nothing to read before the offset, which can then be stored as its own. */
    record Start(long offset, boolean isFirst) {
        static final Start NONE = new Start(NO_OFFSET, false);
        static final Start ZERO = new Start(0, true);
    }

    static final long NO_OFFSET = -1;

    /** How far the stamps of two shards may differ before an unchecked offset is doubted. */
    private static final long SKEW_MILLIS = 2_000;

    CompletableFuture<Start> of(int partition) {
        long lostAfter = past == null ? ticket.lostAfter() : Math.min(ticket.lostAfter(), past.lostAfter);
        return byRecord(partition)
                .thenCompose(start -> isUsable(committed.get(partition))
                                || declared != KafkaStart.UNDECLARED
                                || start.equals(Start.ZERO)
                                || !exists(partition)
                                || lostAfter == GroupTicket.NOTHING_LOST
                        ? completedFuture(start)
                        : caller.outages.either(
                                feed, partition, () -> afterALoss(partition, start, lostAfter), Outages::refusal));
    }

    /** A declaration gives an offset in each partition that one topic has. The topic may have gained others, or a loss have taken it. */
    private boolean mayFollowADeclaration() {
        int founding = feed.isPinned() ? feed.tables().get(0).ranges() : Topics.partitionsOf(feed);
        return declared == KafkaStart.DECLARED
                && (IntStream.range(0, founding).allMatch(committed::containsKey) || caller.hasHeardOfALoss());
    }

    /** The group may have had an offset here that is lost. Offset 0 gets the error if a record since then is gone. */
    private CompletableFuture<Start> afterALoss(int partition, Start known, long lostAfter) {
        return (known.equals(Start.NONE) ? oldest(partition) : completedFuture(known))
                .thenCompose(start -> caller.offset(feed, partition, Goal.STAMP_TIME, Stamps.toMillis(lostAfter))
                        .thenApply(next -> next.changes() == Offset.NONE
                                ? start
                                : new Start(
                                        Math.min(
                                                start.offset, Numbering.of(next).offsetAt(next.changes())),
                                        start.isFirst)))
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_EXPIRED)
                        ? completedFuture(Start.ZERO)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Earlier releases stored the negative numbers with which kafkajs resets a group. */
    private static boolean isUsable(@Nullable KafkaOffset offset) {
        return offset != null && offset.offset() >= 0;
    }

    private boolean exists(int partition) {
        return partition >= 0 && partition < Topics.partitionsOf(feed);
    }

    /** An offset in a dropped feed of the same name means that nothing of this one has been read. */
    private CompletableFuture<Start> byRecord(int partition) {
        KafkaOffset offset = committed.get(partition);
        if (offset != null && offset.identity() != feed.identity()) {
            return completedFuture(Start.ZERO);
        }
        if (offset != null && isUsable(offset)) {
            Start stored = new Start(offset.offset(), false);
            return offset.wasReached() || offset.offset() == 0
                    ? completedFuture(stored)
                    : caller.outages.either(feed, partition, () -> check(offset, stored), Outages::refusal);
        }
        if (!exists(partition) || declared == KafkaStart.CLIENT) {
            return completedFuture(Start.NONE);
        }
        if (mayFollowADeclaration()
                || readADroppedFeed
                || committed.values().stream().anyMatch(other -> other.identity() != feed.identity())) {
            return completedFuture(Start.ZERO);
        }
        if (past == null) {
            // Earlier releases noted no beginning for a group without members.
            return hasProgressHere()
                    ? caller.outages.either(feed, partition, () -> oldest(partition), Outages::refusal)
                    : completedFuture(Start.NONE);
        }
        return caller.outages.either(
                feed, partition, () -> withoutACommit(partition, past), () -> withoutLeaders(partition, past));
    }

    /**
     * An offset that lay beyond the end when it was committed gives way to that end. One that still does is left to the
     * fetch, which refuses it, and so is one that has expired or is unsafe. If it would pass expired records that came after it, offset 0 gets the error.
     */
    private CompletableFuture<Start> check(KafkaOffset offset, Start stored) {
        int partition = offset.stream();
        Long earlierEnd = offset.earlierEnd();
        if (earlierEnd != null) {
            // The claim's refusal is stored, so the fetch fails even if the partition grows just before it.
            return caller.client
                    .call(new ClaimOffset(feed.id(), partition, offset.offset(), reader, Offset.NONE))
                    .thenApply(reached -> new Start(earlierEnd, false))
                    .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_FOREIGN)
                                    || Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE)
                            ? completedFuture(stored)
                            : CompletableFuture.failedFuture(failure));
        }
        return caller.offset(feed, partition, Goal.LATEST, offset.offset())
                .thenCompose(end -> {
                    long position = Numbering.of(end).positionOf(offset.offset());
                    if (position > end.changes()) {
                        return completedFuture(stored);
                    }
                    return caller.offset(feed, partition, Goal.STAMP_TIME, offset.uncheckedAt() + SKEW_MILLIS)
                            .thenCompose(later -> later.changes() == Offset.NONE || later.changes() >= position
                                    ? completedFuture(stored)
                                    : caller.offset(feed, partition, Goal.STAMP_TIME, offset.uncheckedAt())
                                            .thenApply(then ->
                                                    new Start(Numbering.of(then).offsetAt(then.changes()), false)))
                            .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_EXPIRED)
                                    ? caller.offset(feed, partition, Goal.FIRST_KEPT, Offset.NONE)
                                            .thenApply(first -> position < first.changes() ? stored : Start.ZERO)
                                    : CompletableFuture.failedFuture(failure));
                })
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_EXPIRED)
                                || Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE)
                        ? completedFuture(stored)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Start> oldest(int partition) {
        return caller.offset(feed, partition, Goal.EARLIEST, 0).thenApply(first -> new Start(first.beginning(), false));
    }

    /** The end is asked for first, so that a record that comes meanwhile is not taken for an older one. */
    private CompletableFuture<Start> withoutACommit(int partition, Past past) {
        return caller.offset(feed, partition, Goal.LATEST, 0)
                .thenCompose(
                        end -> end.changes() == 0 ? completedFuture(Start.ZERO) : sinceItsJoin(partition, past, end))
                // Offset 0 gets the error. A group without any offset does not resume, and so never expires.
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_EXPIRED)
                        ? completedFuture(committed.isEmpty() && !past.hasProgress ? Start.NONE : Start.ZERO)
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(start -> start.equals(Start.NONE) && past.firstJoinMillis < past.since.millis()
                        ? ifYoungerThanTheGroup(partition, past)
                        : completedFuture(start));
    }

    /** A new topic is read whole, also if the member that is first given it is newer still. */
    private CompletableFuture<Start> ifYoungerThanTheGroup(int partition, Past past) {
        return caller.offset(feed, partition, Goal.STAMP_TIME, past.firstJoinMillis)
                .thenCompose(next -> next.changes() == 0
                        ? oldest(partition).thenApply(first -> new Start(first.offset, true))
                        : completedFuture(Start.NONE))
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_EXPIRED)
                        ? completedFuture(Start.NONE)
                        : CompletableFuture.failedFuture(failure));
    }

    /** If a record from after the first join has expired, then all that are kept came after it too. */
    private CompletableFuture<Start> sinceItsJoin(int partition, Past past, Offset end) {
        long lastJoin = past.since.lastJoinMillis();
        return caller.offset(feed, partition, Goal.STAMP_TIME, past.since.millis())
                .thenCompose(next -> withRecords(partition, past, end, next, false))
                .exceptionallyCompose(failure -> lastJoin > 0 && Futures.isRefusal(failure, ErrorCode.CURSOR_EXPIRED)
                        ? caller.offset(feed, partition, Goal.STAMP_TIME, lastJoin)
                                .thenCompose(next -> withRecords(partition, past, end, next, true))
                        : CompletableFuture.failedFuture(failure));
    }

    /** Takes the first record since the group began. Older ones are given only to a group that shows that it resumes. */
    private CompletableFuture<Start> withRecords(
            int partition, Past past, Offset end, Offset next, boolean allCameAfterFirstJoin) {
        boolean hasNews = next.changes() != Offset.NONE;
        long older = hasNews ? next.changes() : end.changes();
        return caller.offset(feed, partition, Goal.EARLIEST, 0).thenApply(first -> {
            boolean keepsOlder = first.changes() < older || first.passesOverChanges();
            boolean isOwedAll = allCameAfterFirstJoin && !first.passesOverChanges();
            long beginning = allCameAfterFirstJoin || !past.hasOwnStart.test(partition)
                    ? first.beginning()
                    : first.beginningOfKept();
            return keepsOlder && !isOwedAll && !resumes(past, hasNews) && !isUnsure(partition, past)
                    ? Start.NONE
                    : new Start(Math.min(beginning, Numbering.of(first).offsetAt(older)), !keepsOlder);
        });
    }

    /** The surviving replicas cannot say where the oldest record is, so a group that needs that must wait. */
    private CompletableFuture<Start> withoutLeaders(int partition, Past past) {
        return caller.client
                .call(new PeekHistory(feed.id(), partition, past.since.line()))
                .thenCompose(history -> {
                    if (!history.exists()) {
                        return completedFuture(Start.ZERO);
                    }
                    if (resumes(past, true) || history.hasNewer()) {
                        return Outages.refusal();
                    }
                    StampBarrier firstJoin = new StampBarrier(past.firstJoinMillis, 0, List.of());
                    return past.firstJoinMillis < past.since.millis()
                            ? caller.client
                                    .call(new PeekHistory(feed.id(), partition, firstJoin))
                                    .thenApply(earlier -> earlier.exists() ? Start.NONE : Start.ZERO)
                            : completedFuture(Start.NONE);
                });
    }

    /** Records that seem older than the group may then be newer. */
    private boolean isUnsure(int partition, Past past) {
        return past.since.isUnsureIn(
                feed.partitionsOfKafka(partition, caller.shardMap()).keySet());
    }

    private boolean resumes(Past past, boolean hasNews) {
        return hasProgressHere() || (past.hasRebalanced && (past.hasProgress || (hasNews && !committed.isEmpty())));
    }

    private boolean hasProgressHere() {
        return committed.values().stream().anyMatch(KafkaOffset::isProgress);
    }
}
