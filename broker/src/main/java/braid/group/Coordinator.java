package braid.group;

import braid.group.GroupRecord.Seat;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Purpose;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.Synced;
import braid.shard.Shard;
import braid.shard.loss.LossJudge;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one group for one term of its shard's leader. Workers are told only what is durable, so a successor carries on
 * from the register, and a deposed coordinator can do no more than repeat old news.
 *
 * <p>A stream goes from one worker to another in two writes: one names the heir, which revokes the stream; the other,
 * once the holder has released it or fallen silent, saves the checkpoint and grants it under a new epoch.
 */
final class Coordinator {
    /** How long progress that nobody waits for stays in memory. */
    private static final int CHECKPOINT_TICKS = 5;

    /** How long it remembers that its last writes left the group as it was, for a seek or a drop that is under way. */
    private static final int TICKET_TICKS = 10_000 / Sessions.TICK_MILLIS;

    final String name;
    final GroupRegister register;
    final Reports reports;
    final KafkaWatch kafkaWatch = new KafkaWatch();
    final StopRule stops;
    final Shard shard;
    private final NodeContext context;
    private final Consumer<Coordinator> onStored;
    private final TicketIssuer passes;
    private final UncommittedWatch uncommitted;
    final Sessions sessions = new Sessions(member -> answer(member, true));

    /** Null until a worker asks for a page. */
    PageChecks.@Nullable Findings findings;

    private int ticksSinceWrite;

    /** Whether nothing has happened since it last looked for progress that is worth a checkpoint. */
    private boolean isSettled;

    private boolean refreshing;
    private final StreamAssignor assignor = new StreamAssignor();
    private boolean stopped;

    Coordinator(
            NodeContext context,
            Shard shard,
            String name,
            TicketIssuer passes,
            GroupRoom room,
            DecodedGroups decoded,
            FeedEnds ends,
            LossJudge judge,
            Consumer<Coordinator> onStored) {
        this.context = context;
        this.onStored = onStored;
        this.passes = passes;
        this.shard = shard;
        this.name = name;
        this.reports = new Reports(new ArrivalCheck(context.loop(), context.catalog(), judge, () -> {
            if (!stopped) {
                react();
            }
        }));
        this.stops = new StopRule(context.catalog(), name);
        this.register = new GroupRegister(context.loop(), shard, name, room, decoded, this::tidy, this::onWritten);
        this.uncommitted = new UncommittedWatch(context.loop(), context.catalog(), ends, stops);
        matchStored();
    }

    GroupTicket ticket() {
        long lostAfter = Losses.groupsLostAfter(shard, context.catalog());
        GroupRecord group = register.stored();
        GroupRecord judged = group != null ? group : stops.created(GroupRecord.ofKafka("", KafkaGroup.NONE));
        return new GroupTicket(
                register.revision(),
                passes.of(shard, name),
                lostAfter,
                judged.kind() == Kind.KAFKA && stops.isStopped(judged));
    }

    /** Returns an edited group, unless the edit changes it and its ticket is void. */
    GroupRecord ifInTime(GroupTicket ticket, @Nullable GroupRecord before, GroupRecord after) {
        if (!after.equals(before)) {
            passes.check(shard, name, ticket);
        }
        return after;
    }

    /** Admits a seek or a drop if nothing has happened since its ticket, and shuts out all that was sent before it. */
    void admitOnce(GroupTicket ticket) {
        if (!register.isUnchangedSince(ticket.revision())) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Group '" + name + "' changed while this request was under way. Look at it, and try again.");
        }
        passes.check(shard, name, ticket);
        passes.revoke(name);
    }

    /** Makes a client's edit, if its token may do that to the group as it is by then. */
    CompletableFuture<Void> edit(GroupAuthorizer permit, GroupRegister.Edit edit) {
        return register.edit(group -> {
            permit.check(group);
            GroupRecord edited = edit.apply(group);
            return group == null && edited != null ? stops.created(edited) : edited;
        });
    }

    CompletableFuture<Synced> join(Join join, Feed feed, GroupAuthorizer permit) {
        return edit(permit, group -> {
                    GroupRecord joined = Edits.join(group, join, feed, permit.owner());
                    stops.requireNotStopped(group);
                    return ifInTime(join.ticket(), group, joined.withMinEpoch(join.minEpoch(), shard.nextStamp() - 1));
                })
                .thenApply(written -> {
                    stops.requireNotStopped(register.stored());
                    return answer(join.member().id(), true);
                });
    }

    CompletableFuture<Synced> sync(Sync sync) {
        return sync.purpose() == Purpose.LEAVE ? hear(sync) : hear(sync).thenApply(this::unlessStopped);
    }

    /** Notes that a member is told of a loss in answer to a request, unless its worker may have been gone before the loss. */
    CompletableFuture<Void> onToldOfLoss(Sync sync) {
        return sessions.has(sync.member()) && sync.recoveries() >= recoveries()
                ? register.edit(group -> group == null || sync.recoveries() < recoveries()
                        ? group
                        : uncommitted.withTold(group, sync.member()))
                : CompletableFuture.completedFuture(null);
    }

    private Synced unlessStopped(Synced answer) {
        stops.requireNotStopped(register.stored());
        return answer;
    }

    private int recoveries() {
        return context.catalog().recoveries().size();
    }

    private CompletableFuture<Synced> hear(Sync sync) {
        GroupRecord group = register.stored();
        if (group == null || !sessions.has(sync.member()) || sync.revision() > register.revision()) {
            return syncAfterWrite(sync, List.of());
        }
        Edits.checkReports(group, sync);
        if (sync.purpose() != Purpose.LEAVE) {
            register.requireRoomForStreams();
        }
        sessions.onHeard(sync.member());
        uncommitted.onHeard(sync.member());
        reports.hear(group, sync);
        isSettled = false;
        learnOfStreams(sync.streams(), group);
        if (sync.purpose() != Purpose.LISTEN) {
            return syncAfterWrite(
                    sync,
                    sync.reports().stream()
                            .filter(report -> Reports.isHeld(group, sync.member(), report))
                            .toList());
        }
        CompletableFuture<Synced> reply = sessions.park(sync);
        react();
        return reply;
    }

    /** Makes every worker report now. */
    void askForReports() {
        sessions.answerParked(sync -> true);
    }

    /** Counts a tick, and returns whether {@link #writeIfChanged} is due. A group without reports is not decoded for it. */
    boolean tick() {
        GroupRecord outline = register.outline();
        if (outline == null) {
            return false;
        }
        sessions.tick();
        kafkaWatch.tick();
        uncommitted.tick(register);
        return register.wasRefused()
                || sessions.isAnyOverdue()
                || kafkaWatch.isOverdue(outline)
                || (++ticksSinceWrite >= CHECKPOINT_TICKS && !reports.isEmpty() && needsCheckpoint());
    }

    /** A write that is under way may not have the last reports, but its end unsettles the group again. */
    private boolean needsCheckpoint() {
        boolean hasNews = !isSettled;
        isSettled = true;
        return hasNews && isWorthACheckpoint();
    }

    void onCatalogChanged() {
        isSettled = false;
        GroupRecord group = register.stored();
        if (group != null && !group.equals(share(emptiedIfStopped(group)))) {
            write();
        }
        sessions.answerParked(sync -> sync.recoveries() < recoveries());
    }

    boolean isIdle() {
        boolean honoursTickets = register.endsWithNotes() && ticksSinceWrite < TICKET_TICKS;
        return sessions.isEmpty() && !register.isWriting() && !uncommitted.isBusy() && !honoursTickets;
    }

    void stop() {
        stopped = true;
        register.close();
        sessions.refuseParked(moved());
    }

    /** Answers once the reports are durable. A write also shows whether a member is truly unknown. */
    private CompletableFuture<Synced> syncAfterWrite(Sync sync, List<Report> taken) {
        boolean leaving = sync.purpose() == Purpose.LEAVE;
        return register.edit(group -> group == null ? null : editedFor(sync, group))
                .thenApply(written -> {
                    GroupRecord group = register.stored();
                    if (sync.purpose() == Purpose.READ) {
                        stops.requireNotStopped(group);
                    }
                    // Only a forced recovery can put a worker ahead of the register.
                    boolean ahead = sync.revision() > register.revision();
                    if (group == null || ahead || (!leaving && group.member(sync.member()) == null)) {
                        throw expelled();
                    }
                    return answer(
                            sync.member(),
                            sync.reports().stream()
                                    .allMatch(report -> Replies.isSaved(group, report, taken.contains(report))));
                });
    }

    /** A worker that reads by pages keeps no cursor: it may leave, or ask for the next, with one in hand. */
    private GroupRecord editedFor(Sync sync, GroupRecord group) {
        return switch (sync.purpose()) {
            case LEAVE -> without(sync.member(), group);
            case READ -> stops.isStopped(group) ? group : stops.withOtherReaders(group);
            case LISTEN, COMMIT -> group;
        };
    }

    /** A late copy of its join must not bring the member back. */
    private GroupRecord without(long member, GroupRecord group) {
        passes.revoke(name);
        return Edits.remove(withReports(group), member);
    }

    /** Brings a draft up to date with the reports, the silent members and the feed. */
    private @Nullable GroupRecord tidy(@Nullable GroupRecord draft) {
        if (draft == null || draft.kind() == Kind.KAFKA) {
            return draft == null ? null : emptiedIfStopped(kafkaWatch.removeIfOverdue(draft));
        }
        GroupRecord group = withReports(draft);
        for (long silent : sessions.expiredIn(group)) {
            group = Edits.remove(uncommitted.abandonedBy(group, silent), silent);
        }
        return share(emptiedIfStopped(withChosenStreamsFreed(share(group))));
    }

    /**
     * A stream moves only when its holder releases it or its session ends, since the holder may still be processing a batch. With own
     * cursors the workers' database fences that, so a worker that has chosen a stream gets it at once.
     */
    private static GroupRecord withChosenStreamsFreed(GroupRecord group) {
        return group.kind() != Kind.OWN_CURSORS
                ? group
                : group.withSeats(group.seats().stream()
                        .map(seat -> isChosenByAnother(group, seat) ? seat.vacated() : seat)
                        .toList());
    }

    private static boolean isChosenByAnother(GroupRecord group, Seat seat) {
        Member heir = seat.isRevoked() ? group.member(seat.heir()) : null;
        return heir != null && !heir.choice().isAutomatic();
    }

    /** Members are checked first, while they still hold the streams that they release. */
    private GroupRecord withReports(GroupRecord draft) {
        GroupRecord group = uncommitted.withMembersChecked(draft, reports);
        for (long member : reports.releasingUnfinished(group)) {
            group = uncommitted.abandonedBy(group, member);
        }
        return reports.applyTo(group);
    }

    /** Its workers are fenced, and hear why when they join anew. So none of them keeps an operator from moving the group. */
    private GroupRecord emptiedIfStopped(GroupRecord group) {
        if (group.kind() == Kind.KAFKA) {
            return KafkaWatch.hasMembers(group) && stops.isStopped(group) ? KafkaWatch.emptied(group) : group;
        }
        return stops.isStopped(group)
                ? group.withMembers(List.of())
                        .withSeats(group.seats().stream().map(Seat::vacated).toList())
                : group;
    }

    private GroupRecord share(GroupRecord group) {
        Feed feed = context.catalog().feed(group.feed().id());
        return feed == null || group.kind() == Kind.KAFKA
                ? group
                : assignor.apply(group, feed, group.epochAt(shard.nextStamp() - 1));
    }

    /**
     * A checkpoint moves its shard's stamp, and so other groups' cursors: saving those would keep an idle cluster busy
     * for ever. But a prefix feed's cursor must move past other keys' changes, or it would expire with them, and
     * any cursor past a move, or it would expire with the old layout.
     */
    private boolean isWorthACheckpoint() {
        GroupRecord group = Edits.existing(register.stored(), name);
        Feed feed = context.catalog().feed(group.feed().id());
        return reports.areOfChangesAfter(group)
                || !group.uncommitted()
                        .equals(uncommitted.withMembersChecked(group, reports).uncommitted())
                || (feed != null && (!feed.prefixes().isEmpty() || reports.areInALaterLayout(group, feed)));
    }

    void writeIfChanged() {
        GroupRecord group = register.stored();
        if (group != null && !register.isWriting() && !group.equals(tidy(group))) {
            write();
        }
    }

    private void write() {
        Futures.whenDone(context.loop(), register.edit(group -> group), written -> {}, deposed -> {});
    }

    private void onWritten() {
        isSettled = false;
        ticksSinceWrite = 0;
        if (!stopped) {
            onStored.accept(this);
            matchStored();
            react();
        }
    }

    private void matchStored() {
        sessions.match(register.stored(), this::expelled);
        uncommitted.onStored(register.stored(), sessions);
    }

    /** Answers those for whom there is news, and writes what somebody waits for. After a refusal, a tick does that. */
    private void react() {
        GroupRecord group = register.stored();
        if (group == null) {
            return;
        }
        long revisionWanted = reports.revisionWanted(group);
        sessions.answerParked(sync -> sync.revision() < revisionWanted
                || sync.recoveries() < recoveries()
                || Replies.hasNews(group, reports, sync));
        if (!register.isWriting() && !register.wasRefused() && reports.areUrgent(group)) {
            write();
        }
    }

    private Synced answer(long member, boolean committed) {
        GroupRecord group = register.stored();
        if (stopped || group == null) {
            throw moved();
        }
        return Replies.to(
                member,
                group,
                register.revision(),
                reports,
                sessions.mayInherit(group, member),
                committed,
                Losses.logEndOf(shard),
                recoveries(),
                stops.streamsInDoubt(group),
                context.catalog().dates());
    }

    /** A worker can see a resize before this node's copy of the catalog does. */
    private void learnOfStreams(int streams, GroupRecord group) {
        if (streams > group.seats().size() && !refreshing) {
            refreshing = true;
            Futures.whenDone(
                    context.loop(),
                    context.catalog().refresh(),
                    fresh -> {
                        refreshing = false;
                        onCatalogChanged();
                    },
                    behind -> refreshing = false);
        }
    }

    private BraidException moved() {
        return new BraidException(ErrorCode.NOT_LEADER, "The coordinator of group '" + name + "' has changed.", 10);
    }

    private BraidException expelled() {
        return new BraidException(
                ErrorCode.FENCED, "The worker was silent for too long, and is no longer in group '" + name + "'.");
    }
}
