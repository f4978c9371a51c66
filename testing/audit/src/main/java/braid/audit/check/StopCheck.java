package braid.audit.check;

import braid.audit.check.RecordedHistory.Log;
import braid.audit.record.Event;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Spared;
import braid.audit.record.Event.Stopped;
import braid.audit.record.Event.Stream;
import java.util.Map;

/** Checks that a reader's final error has the cause that it names. */
record StopCheck(RecordedHistory history, Verdict verdict) {
    private static final long HEAD_START_MILLIS = 5_000;
    /** A group that resumes does so from its checkpoints, which may be this far behind what it has got. */
    private static final long CHECKPOINT_MILLIS = 5_000;

    /** A reader has made its group this soon. */
    private static final long MAKING_MILLIS = 10_000;

    /** Takes the reader's place in each of its streams. */
    void check(Stopped stopped, Map<Stream, Place> places) {
        Opened opened = history.opened(stopped.reader());
        boolean kafka = stopped.code().equals(Event.KAFKA_REFUSAL);
        if (history.givenUp.happened() && stopped.code().equals(Event.JOIN_REFUSAL)) {
            // A join shows no position, so the group is told whatever it has read.
            verdict.expect(Promise.OLDER_CURSORS, isGroupAcrossTheLoss(opened, stopped), () -> stopped + "; " + opened);
        } else if (history.givenUp.happened() && (kafka || stopped.code().equals("CURSOR_UNSAFE"))) {
            verdict.expect(
                    Promise.OLDER_CURSORS,
                    !places.values().stream().allMatch(Place::isSafe)
                            || mayBeStopped(opened, stopped)
                            || (!kafka && mayHaveLostItsGroup(opened, stopped)),
                    () -> stopped + " at " + places + "; " + opened);
        } else if (history.retentionMillis.isPresent()
                && (kafka || stopped.code().equals("CURSOR_EXPIRED"))) {
            verdict.expect(
                    Promise.EXPIRY,
                    places.entrySet().stream()
                            .anyMatch(walk -> mayExpire(opened, walk.getKey(), walk.getValue(), stopped.at())),
                    () -> stopped + " at " + places + ", with nothing later past retention; " + opened);
        } else {
            verdict.expect(Promise.NO_TROUBLE, false, () -> stopped + "; " + opened);
        }
    }

    private boolean isGroupAcrossTheLoss(Opened opened, Stopped stopped) {
        return opened.role() == Role.GROUP
                && opened.askedAt() <= history.givenUp.until()
                && stopped.at() >= history.givenUp.until();
    }

    /** A group cannot show what its departed readers were given, so it stops unless the loss is known to have spared every partition. */
    private boolean mayBeStopped(Opened opened, Stopped stopped) {
        return isGroupAcrossTheLoss(opened, stopped)
                && (history.givenUp.restore()
                        || history.all(Spared.class).stream().anyMatch(this::leavesOutAPartition));
    }

    private boolean leavesOutAPartition(Spared spared) {
        return history.log(Stream.WHOLE).changes.stream()
                .anyMatch(got -> got.content().table().equals(spared.table())
                        && !spared.partitions().contains(got.partition()));
    }

    /** Only a group that was made in the lost span can be gone. It is made before it gets its first change. */
    private boolean mayHaveLostItsGroup(Opened opened, Stopped stopped) {
        return isGroupAcrossTheLoss(opened, stopped)
                && opened.askedAt() + MAKING_MILLIS >= history.givenUp.from()
                && history.all(Got.class).stream()
                        .noneMatch(got -> got.reader().equals(opened.reader()) && got.at() < history.givenUp.from());
    }

    private boolean mayExpire(Opened opened, Stream stream, Place place, long at) {
        if (!place.isStarted()) {
            return opened.role() == Role.EARLIEST
                    && (at - opened.askedAt() > HEAD_START_MILLIS || !history.wasHealthy(opened.askedAt(), at));
        }
        Log log = history.log(stream);
        int next = place.next();
        if (opened.role() == Role.TIMED && next == history.countShownBefore(stream, Long.parseLong(opened.from()))) {
            // A search fails if anything that was saved from then on is gone, whatever timestamp it showed.
            next = log.countSavedBefore(Long.parseLong(opened.from()));
        }
        return next < log.size()
                && history.mayHaveExpired(log.idAt(next), at + (opened.role() == Role.GROUP ? CHECKPOINT_MILLIS : 0));
    }
}
