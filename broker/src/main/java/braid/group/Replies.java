package braid.group;

import static braid.group.GroupRecord.NOBODY;

import braid.group.GroupRecord.Seat;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.HandOff;
import braid.protocol.GroupProtocol.Grant;
import braid.protocol.GroupProtocol.LogEnd;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.Synced;
import braid.protocol.GroupProtocol.Tenure;
import java.util.ArrayList;
import java.util.List;

/** What a worker is told. Each method takes the durable record, so no reply rests on what could still be lost. */
final class Replies {
    private Replies() {}

    /** Returns a member's streams, and the hand-offs that they may pass. */
    static Synced to(
            long member,
            GroupRecord stored,
            long revision,
            Reports reports,
            boolean mayInherit,
            boolean committed,
            LogEnd logEnd,
            int recoveries,
            int streamsInDoubt,
            Dates dates) {
        List<Grant> grants = new ArrayList<>();
        boolean moreToCome = mayInherit;
        for (int stream = 0; stream < stored.seats().size(); stream++) {
            Seat seat = stored.seats().get(stream);
            if (seat.holder() == member && member != NOBODY) {
                long mayPass = reports.mayPass(stored, stream);
                grants.add(new Grant(
                        seat.epoch(), stored.resumePoint(stream), seat.isRevoked(), mayPass, stream < streamsInDoubt));
            }
            moreToCome |= seat.heir() == member && seat.isRevoked();
        }
        Member joined = stored.member(member);
        return new Synced(
                revision,
                grants,
                stored.seats().size(),
                moreToCome,
                committed,
                logEnd,
                recoveries,
                joined == null ? 0 : joined.sessionMillis(),
                List.of(),
                stored.trimmedThroughMillis(dates),
                Skips.changesToLeaveOut(stored));
    }

    /** Returns whether a reply would tell a worker something that its request shows it does not know. */
    static boolean hasNews(GroupRecord stored, Reports reports, Sync sync) {
        long held = stored.seats().stream()
                .filter(seat -> seat.holder() == sync.member())
                .count();
        return held != sync.reports().size()
                || sync.reports().stream().anyMatch(report -> isOutdated(stored, reports, sync.member(), report));
    }

    /** A release may be repeated after it has taken effect. Any other report counts only if it came from the holder. */
    static boolean isSaved(GroupRecord stored, Report report, boolean taken) {
        Cursor done = report.done();
        return done == null
                || ((taken || report.tenure() == Tenure.RELEASED)
                        && report.stream() >= 0
                        && report.stream() < stored.seats().size()
                        && stored.checkpoint(report.stream()).compareTo(done) >= 0);
    }

    private static boolean isOutdated(GroupRecord stored, Reports reports, long member, Report report) {
        HandOff waitingAt = report.waitingAt();
        return !Reports.isHeld(stored, member, report)
                || (report.tenure() == Tenure.HELD
                        && stored.seats().get(report.stream()).isRevoked())
                || (waitingAt != null && waitingAt.stamp() == reports.mayPass(stored, report.stream()));
    }
}
