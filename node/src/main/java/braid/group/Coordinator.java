package braid.group;

import static braid.group.GroupRecord.NOBODY;
import static java.util.Objects.requireNonNull;

import braid.group.GroupRecord.Seat;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.HandOff;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.Grant;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Purpose;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.Synced;
import braid.protocol.GroupProtocol.Tenure;
import braid.shard.Shard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one group for one term of its shard's leader. Workers are told only what is durable, so a successor carries on
 * from the register, and a deposed coordinator can do no more than repeat old news.
 *
 * <p>A stream goes from one worker to another in two writes: one names the heir, which revokes the stream; the other,
 * once the holder has released it or fallen silent, saves the checkpoint and grants it under a new epoch.
 */
final class Coordinator {
    static final int TICK_MILLIS = 500;

    /** How long progress that nobody waits for stays in memory. */
    private static final int CHECKPOINT_TICKS = 5;
    /** A worker that chooses its streams usually replaces a dead one, so it waits only briefly for a release. */
    private static final int TAKEOVER_TICKS = 3;

    final String name;
    final GroupRegister register;
    final Reports reports = new Reports();
    private final NodeContext context;
    final Shard shard;
    private final Map<Long, Session> sessions = new LinkedHashMap<>();
    private int ticksSinceWrite;
    private boolean refreshing;
    private boolean stopped;

    Coordinator(NodeContext context, Shard shard, String name) {
        this.context = context;
        this.shard = shard;
        this.name = name;
        this.register = new GroupRegister(context.loop(), shard, name, this::tidy, this::onWritten);
        matchSessions();
    }

    CompletableFuture<Synced> join(Join join, Feed feed, String caller) {
        return register.edit(group -> Edits.join(group, join, feed, caller))
                .thenApply(written -> answer(join.member().id(), true));
    }

    CompletableFuture<Synced> sync(Sync sync) {
        GroupRecord group = register.stored();
        Session session = sessions.get(sync.member());
        if (group == null || session == null || sync.revision() > register.revision()) {
            return syncAfterWrite(sync, List.of());
        }
        Edits.checkReports(group, sync);
        session.onHeard();
        answerParked(sync.member(), session);
        reports.hear(group, sync);
        learnOfStreams(sync.streams(), group);
        if (sync.purpose() != Purpose.LISTEN) {
            return syncAfterWrite(
                    sync,
                    sync.reports().stream()
                            .filter(report -> Reports.isHeld(group, sync.member(), report))
                            .toList());
        }
        CompletableFuture<Synced> reply = session.park(sync);
        react();
        return reply;
    }

    /** Makes every worker report now. */
    void askForReports() {
        sessions.forEach(this::answerParked);
    }

    void tick() {
        GroupRecord group = register.stored();
        if (group == null) {
            return;
        }
        sessions.forEach((id, session) -> {
            session.tick(group.seats().stream().anyMatch(seat -> seat.holder() == id && isContested(group, seat)));
            if (session.isHeartbeatDue()) {
                answerParked(id, session);
            }
        });
        boolean overdue = sessions.values().stream()
                .anyMatch(session -> session.isExpired() || session.contestedTicks() >= TAKEOVER_TICKS);
        if (overdue || (++ticksSinceWrite >= CHECKPOINT_TICKS && isWorthACheckpoint(group))) {
            writeIfChanged();
        }
    }

    void onCatalogChanged() {
        GroupRecord group = register.stored();
        if (group != null && !group.equals(share(group))) {
            write();
        }
    }

    boolean isIdle() {
        return sessions.isEmpty() && !register.isWriting();
    }

    void stop() {
        stopped = true;
        register.close();
        sessions.values().forEach(session -> refuseParked(session, moved()));
    }

    /** Answers once the reports are durable. A write also shows whether a member is truly unknown. */
    private CompletableFuture<Synced> syncAfterWrite(Sync sync, List<Report> taken) {
        boolean leaving = sync.purpose() == Purpose.LEAVE;
        return register.edit(
                        group -> leaving && group != null ? Edits.remove(reports.applyTo(group), sync.member()) : group)
                .thenApply(written -> {
                    GroupRecord group = register.stored();
                    // Only a forced recovery can put a worker ahead of the register.
                    boolean ahead = sync.revision() > register.revision();
                    if (group == null || ahead || (!leaving && group.member(sync.member()) == null)) {
                        throw expelled();
                    }
                    return answer(
                            sync.member(),
                            sync.reports().stream().allMatch(report -> isSaved(group, report, taken.contains(report))));
                });
    }

    /** A release may be repeated after it has taken effect. Any other report counts only if it came from the holder. */
    private static boolean isSaved(GroupRecord group, Report report, boolean taken) {
        Cursor done = report.done();
        return done == null
                || ((taken || report.tenure() == Tenure.RELEASED)
                        && report.stream() >= 0
                        && report.stream() < group.seats().size()
                        && group.checkpoint(report.stream()).compareTo(done) >= 0);
    }

    /** Brings a draft up to date with the reports, the silent members and the feed. */
    private @Nullable GroupRecord tidy(@Nullable GroupRecord draft) {
        if (draft == null || draft.kind() == Kind.KAFKA) {
            return draft;
        }
        GroupRecord group = reports.applyTo(draft);
        for (Map.Entry<Long, Session> each : sessions.entrySet()) {
            if (each.getValue().isExpired()) {
                group = Edits.remove(group, each.getKey());
            }
        }
        GroupRecord shared = share(group);
        return share(shared.withSeats(shared.seats().stream()
                .map(seat -> isOverstayed(shared, seat) ? seat.vacated() : seat)
                .toList()));
    }

    private GroupRecord share(GroupRecord group) {
        Feed feed = context.catalog().feed(group.feed().id());
        if (feed == null || group.kind() == Kind.KAFKA) {
            return group;
        }
        List<Seat> seats = group.seatsFor(feed);
        long[] heirs = Sharing.heirs(
                group.members(), seats.stream().mapToLong(Seat::heir).toArray(), feed.streams());
        for (int stream = 0; stream < heirs.length; stream++) {
            seats.set(stream, seats.get(stream).leftTo(heirs[stream], shard.closedStamp()));
        }
        return group.withSeats(seats);
    }

    private static boolean isContested(GroupRecord group, Seat seat) {
        Member heir = seat.isRevoked() ? group.member(seat.heir()) : null;
        return heir != null && !heir.choice().isAutomatic();
    }

    /** With own cursors there is nothing to wait for: the workers' database fences the old holder. */
    private boolean isOverstayed(GroupRecord group, Seat seat) {
        Session holder = sessions.get(seat.holder());
        return isContested(group, seat)
                && (group.kind() == Kind.OWN_CURSORS || (holder != null && holder.contestedTicks() >= TAKEOVER_TICKS));
    }

    /**
     * A checkpoint moves its shard's stamp, and so other groups' cursors: saving those would keep an idle cluster busy
     * for ever. But a prefix feed's cursor must move past other keys' changes, or it would expire with them.
     */
    private boolean isWorthACheckpoint(GroupRecord group) {
        Feed feed = context.catalog().feed(group.feed().id());
        return reports.areOfChangesAfter(group)
                || (feed != null && !feed.prefixes().isEmpty());
    }

    private void writeIfChanged() {
        GroupRecord group = register.stored();
        if (group != null && !register.isWriting() && !group.equals(tidy(group))) {
            write();
        }
    }

    private void write() {
        Futures.whenDone(context.loop(), register.edit(group -> group), written -> {}, deposed -> {});
    }

    private void onWritten() {
        ticksSinceWrite = 0;
        if (!stopped) {
            matchSessions();
            react();
        }
    }

    private void matchSessions() {
        GroupRecord group = register.stored();
        for (long id : List.copyOf(sessions.keySet())) {
            if (group == null || group.member(id) == null) {
                refuseParked(requireNonNull(sessions.remove(id)), expelled());
            }
        }
        if (group != null) {
            group.members().forEach(member -> sessions.putIfAbsent(member.id(), new Session(member.sessionMillis())));
        }
    }

    /** Answers those for whom there is news, and writes what somebody is waiting for. */
    private void react() {
        GroupRecord group = register.stored();
        if (group == null) {
            return;
        }
        long revisionWanted = reports.revisionWanted(group);
        sessions.forEach((id, session) -> {
            Session.Parked parked = session.parked();
            if (parked != null && (parked.sync().revision() < revisionWanted || hasNews(group, parked.sync()))) {
                answerParked(id, session);
            }
        });
        if (!register.isWriting() && reports.areUrgent(group)) {
            write();
        }
    }

    private boolean hasNews(GroupRecord group, Sync sync) {
        long held = group.seats().stream()
                .filter(seat -> seat.holder() == sync.member())
                .count();
        return held != sync.reports().size()
                || sync.reports().stream()
                        .anyMatch(report -> !Reports.isHeld(group, sync.member(), report)
                                || (report.tenure() == Tenure.HELD
                                        && group.seats().get(report.stream()).isRevoked())
                                || (report.waitingAt() != null
                                        && report.waitingAt().stamp() == mayPass(group, report.stream())));
    }

    private long mayPass(GroupRecord group, int stream) {
        HandOff handOff = reports.waitingAt(group, stream);
        return handOff != null && reports.missingAt(group, handOff).isEmpty() ? handOff.stamp() : 0;
    }

    private Synced answer(long member, boolean committed) {
        GroupRecord group = register.stored();
        if (stopped || group == null) {
            throw moved();
        }
        List<Grant> grants = new ArrayList<>();
        boolean moreToCome = false;
        for (int stream = 0; stream < group.seats().size(); stream++) {
            Seat seat = group.seats().get(stream);
            if (seat.holder() == member && member != NOBODY) {
                grants.add(
                        new Grant(seat.epoch(), group.resumePoint(stream), seat.isRevoked(), mayPass(group, stream)));
            }
            moreToCome |= seat.heir() == member && seat.isRevoked();
        }
        return new Synced(register.revision(), grants, group.seats().size(), moreToCome, committed);
    }

    private void answerParked(long member, Session session) {
        Session.Parked parked = session.unpark();
        if (parked != null) {
            parked.reply().complete(answer(member, true));
        }
    }

    private static void refuseParked(Session session, BraidException why) {
        Session.Parked parked = session.unpark();
        if (parked != null) {
            parked.reply().completeExceptionally(why);
        }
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
