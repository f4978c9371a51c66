package braid.group;

import braid.group.GroupRecord.Seat;
import braid.model.Cursor;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Position;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.Tenure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the holders of a group's streams have last said, and so who may pass a hand-off. Kept in memory only: a new
 * coordinator hears it all again.
 *
 * <p>A giver has arrived once its progress to the hand-off cannot be taken back. A checkpoint cannot, once durable. A
 * cursor in the workers' database can, if that is restored, and the only sign is that a stream is opened again. So
 * every grant voids all reports of own cursors: one counts only if its worker had heard of the group's last grant.
 * Nor does one count whose history the cluster has lost.
 */
final class Reports {
    private record Heard(long member, long revision, Report report) {}

    private final ArrivalCheck arrivals;
    private final Map<Integer, Heard> byStream = new TreeMap<>();
    private List<Seat> searchedSeats = List.of();
    private long lastEpoch;

    Reports(ArrivalCheck arrivals) {
        this.arrivals = arrivals;
    }

    /** Takes a worker's reports on the streams that it holds. */
    void hear(GroupRecord group, Sync sync) {
        for (Report report : sync.reports()) {
            if (isHeld(group, sync.member(), report)) {
                Heard heard = new Heard(sync.member(), sync.revision(), report);
                byStream.merge(report.stream(), heard, (old, fresh) -> isStale(fresh, old) ? old : fresh);
            }
        }
    }

    boolean isEmpty() {
        return byStream.isEmpty();
    }

    static boolean isHeld(GroupRecord group, long member, Report report) {
        return group.seats().get(report.stream()).isHeldBy(member, report.epoch());
    }

    /** Returns the group with its checkpoints at the reported progress, and released streams vacant. */
    GroupRecord applyTo(GroupRecord group) {
        List<Seat> seats = new ArrayList<>(group.seats());
        byStream.forEach((stream, heard) -> {
            if (stream < seats.size() && isHeld(group, heard.member, heard.report)) {
                Seat seat = seats.get(stream);
                Cursor done = heard.report.done();
                if (done != null
                        && (group.kind() == Kind.OWN_CURSORS || seat.position().isBefore(done.position()))) {
                    seat = seat.advancedTo(done);
                }
                seats.set(stream, heard.report.tenure() == Tenure.RELEASED ? seat.vacated() : seat);
            }
        });
        return group.withSeats(seats);
    }

    /** Returns the members that release a stream although they were given changes of it which they do not call done. */
    List<Long> releasingUnfinished(GroupRecord group) {
        return byStream.values().stream()
                .filter(heard -> heard.report.tenure() == Tenure.RELEASED
                        && heard.report.done() != null
                        && heard.report.done().position().completeStamp() < heard.report.busyThrough()
                        && heard.report.stream() < group.seats().size()
                        && isHeld(group, heard.member, heard.report))
                .map(Heard::member)
                .distinct()
                .toList();
    }

    /** Returns the members that hold a stream for which they have reported no cursor from after so many recoveries. */
    Set<Long> holdersNotReadAfter(int recoveries, GroupRecord group) {
        Set<Long> holders = new HashSet<>();
        for (int stream = 0; stream < group.seats().size(); stream++) {
            Heard heard = byStream.get(stream);
            Cursor done = heard != null && isHeld(group, heard.member, heard.report) ? heard.report.done() : null;
            if (done == null || done.recoveries() != recoveries) {
                holders.add(group.seats().get(stream).holder());
            }
        }
        return holders;
    }

    /** Returns the hand-off at which a stream's present holder waits. */
    @Nullable
    HandOff waitingAt(GroupRecord group, int stream) {
        Heard heard = byStream.get(stream);
        return heard != null && isHeld(group, heard.member, heard.report) ? heard.report.waitingAt() : null;
    }

    /** Returns the givers that have not arrived at a hand-off, judged by the durable record. */
    List<Integer> missingAt(GroupRecord stored, HandOff handOff) {
        return missingAt(stored, handOff, lastGrant(stored));
    }

    private List<Integer> missingAt(GroupRecord group, HandOff handOff, long lastGrant) {
        return handOff.givers().stream()
                .filter(giver -> !hasArrived(group, giver, Position.endOf(handOff.stamp()), lastGrant))
                .toList();
    }

    /** Returns the stamp of the hand-off at which a stream waits, once all its givers have arrived; otherwise 0. */
    long mayPass(GroupRecord stored, int stream) {
        HandOff handOff = waitingAt(stored, stream);
        return handOff != null && missingAt(stored, handOff).isEmpty() ? handOff.stamp() : 0;
    }

    /** Returns whether a release, or a stream that waits, needs the reports to be made durable now. */
    boolean areUrgent(GroupRecord stored) {
        GroupRecord reported = applyTo(stored);
        long lastReportedGrant = lastGrant(reported);
        for (int stream = 0; stream < stored.seats().size(); stream++) {
            HandOff handOff = waitingAt(stored, stream);
            if (reported.seats().get(stream).holder()
                            != stored.seats().get(stream).holder()
                    || (handOff != null
                            && missingAt(reported, handOff, lastReportedGrant).isEmpty()
                            && !missingAt(stored, handOff).isEmpty())) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a checkpoint may lie before a change that has been delivered. */
    boolean areOfChangesAfter(GroupRecord stored) {
        return byStream.values().stream()
                .anyMatch(heard -> heard.report.stream() < stored.seats().size()
                        && isHeld(stored, heard.member, heard.report)
                        && stored.seats().get(heard.report.stream()).position().stamp() <= heard.report.busyThrough());
    }

    /** Returns whether a stream has come to a later layout than its checkpoint is in. */
    boolean areInALaterLayout(GroupRecord stored, Feed feed) {
        List<Seat> reported = applyTo(stored).seats();
        return IntStream.range(0, reported.size())
                .anyMatch(stream -> layoutAfter(reported.get(stream), feed)
                        > layoutAfter(stored.seats().get(stream), feed));
    }

    /** Returns the revision below which workers must report again now, or 0 if nobody waits for that. */
    long revisionWanted(GroupRecord stored) {
        boolean someoneWaits = stored.kind() == Kind.OWN_CURSORS
                && byStream.values().stream().anyMatch(heard -> heard.report.waitingAt() != null);
        return someoneWaits ? lastGrant(stored) + 1 : 0;
    }

    private boolean hasArrived(GroupRecord group, int giver, Position arrival, long lastGrant) {
        if (giver < 0 || giver >= group.seats().size()) {
            return false;
        }
        Seat seat = group.seats().get(giver);
        if (group.kind() == Kind.CHECKPOINTS) {
            return !seat.position().isBefore(arrival);
        }
        Heard heard = byStream.get(giver);
        return heard != null
                && heard.revision > lastGrant
                && heard.report.epoch() == seat.epoch()
                && heard.report.done() != null
                && !heard.report.done().position().isBefore(arrival)
                && arrivals.hasSurvived(heard.report.done());
    }

    private static long layoutAfter(Seat seat, Feed feed) {
        return feed.layoutAt(seat.position().completeStamp() + 1).version();
    }

    /** Asked for each waiting stream, so it is worked out once for each record. */
    @SuppressWarnings("ReferenceEquality") // Comparing the seats would cost as much as searching them.
    private long lastGrant(GroupRecord group) {
        if (group.seats() != searchedSeats) {
            searchedSeats = group.seats();
            lastEpoch = searchedSeats.stream().mapToLong(Seat::epoch).max().orElse(0);
        }
        return group.stampOfGrant(lastEpoch);
    }

    /** Requests take different ways, so they can overtake each other. */
    private static boolean isStale(Heard fresh, Heard old) {
        if (fresh.report.epoch() != old.report.epoch()) {
            return false;
        }
        Cursor before = old.report.done();
        Cursor now = fresh.report.done();
        return fresh.revision < old.revision
                || old.report.tenure() == Tenure.RELEASED
                || (before != null && (now == null || now.compareTo(before) < 0));
    }
}
