package braid.audit.check;

import static braid.audit.record.Event.Stream.WHOLE;

import braid.audit.check.TestingRecord.Change;
import braid.audit.record.Event.Finished;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Health;
import braid.audit.record.Event.Retained;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Stream;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants faults in the record of a cluster that keeps 20 s. The reads come when two of four changes are older. */
final class TrimmingTest {
    private static final String EXPIRED = "CURSOR_EXPIRED";
    private static final long NOW = 40_000;

    private static final Change OLDEST = new Change(0, 1, 1_000, 0);
    private static final Change OLD = new Change(1, 2, 19_000, 1);
    private static final Change KEPT = new Change(2, 3, 21_000, 2);
    private static final Change NEWEST = new Change(3, 4, 39_000, 3);

    private final TestingRecord record = new TestingRecord();

    @BeforeEach
    void soundRecord() {
        record.events.addAll(List.of(new Retained(20_000), new Health(0, 0, true), new Health(60_000, 60_000, true)));
        record.write("native", OLDEST, OLD, KEPT, NEWEST);
        record.keep(0, OLDEST, OLD, KEPT, NEWEST);
    }

    @Test
    void aCursorBeforeAnOldChangeMayExpire() {
        expire(Role.RESUMED, OLDEST.cursor());
        record.assertBreaks();
    }

    @Test
    void aCursorAfterTheLastOldChangeExpires() {
        expire(Role.RESUMED, OLD.cursor());
        record.assertBreaks(Promise.EXPIRY);
    }

    @Test
    void aStreamsCursorExpiresForAnotherStreamsChange() {
        Stream own = Stream.ofFeed(0);
        record.events.removeIf(event -> event instanceof Got got
                && got.stream().equals(own)
                && got.content().equals(OLD.content()));
        record.open(0, "reference of the other", Role.REFERENCE, "");
        record.deliver("reference of the other", Stream.ofFeed(1), OLD);
        record.assertBreaks();

        record.open(NOW, "reader", Role.RESUMED, OLDEST.cursor());
        record.stop(NOW, "reader", own, EXPIRED);
        record.assertBreaks(Promise.EXPIRY);
    }

    @Test
    void aCursorExpiresThoughNothingPassesRetention() {
        record.events.removeIf(Retained.class::isInstance);
        expire(Role.RESUMED, OLDEST.cursor());
        record.assertBreaks(Promise.NO_TROUBLE);
    }

    @Test
    void anExpiredCursorGetsTheRest() {
        read(Role.RESUMED, OLDEST.cursor(), KEPT);
        record.assertBreaks(Promise.RESUME);
    }

    @Test
    void aTimeBeforeRetentionGetsTheRest() {
        read(Role.TIMED, "0", KEPT);
        record.assertBreaks(Promise.BY_TIME);
    }

    @Test
    void aTimeWithinRetentionExpires() {
        expire(Role.TIMED, "20000");
        record.assertBreaks(Promise.EXPIRY);
    }

    @Test
    void earliestMayPassOverOldChanges() {
        read(Role.EARLIEST, "", KEPT, NEWEST);
        record.assertBreaks();
    }

    @Test
    void earliestPassesOverAKeptChange() {
        read(Role.EARLIEST, "", NEWEST);
        record.assertBreaks(Promise.EARLIEST);
    }

    @Test
    void earliestLeavesAHoleInAPartitionsOldChanges() {
        read(Role.EARLIEST, "", OLDEST, KEPT, NEWEST);
        record.assertBreaks(Promise.EARLIEST);
    }

    @Test
    void earliestEndsWithNothing() {
        read(Role.EARLIEST, "");
        record.events.add(new Finished("reader", WHOLE));
        record.assertBreaks(Promise.UNTIL_NOW);
    }

    @Test
    void earliestExpiresAtOnce() {
        expire(Role.EARLIEST, "");
        record.assertBreaks(Promise.EXPIRY);
    }

    private void read(Role role, String from, Change... changes) {
        record.open(NOW, "reader", role, from);
        record.deliver("reader", WHOLE, changes);
    }

    private void expire(Role role, String from) {
        read(role, from);
        record.stop(NOW, "reader", WHOLE, EXPIRED);
    }
}
