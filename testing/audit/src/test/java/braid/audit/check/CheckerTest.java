package braid.audit.check;

import static braid.audit.record.Event.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import braid.audit.record.Event;
import braid.audit.record.Event.Acknowledged;
import braid.audit.record.Event.Clocks;
import braid.audit.record.Event.Committed;
import braid.audit.record.Event.Content;
import braid.audit.record.Event.Counters;
import braid.audit.record.Event.Finished;
import braid.audit.record.Event.Flooded;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Health;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Outage;
import braid.audit.record.Event.Paged;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Event.Reached;
import braid.audit.record.Event.Refused;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Selection;
import braid.audit.record.Event.Sent;
import braid.audit.record.Event.Stream;
import braid.audit.record.Event.Tallied;
import braid.audit.record.Event.Trouble;
import braid.audit.record.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants faults in a sound record: four writes to one key, which moves to another stream after the second. */
class CheckerTest {
    private static final Stream GIVER = Stream.ofFeed(0);
    private static final Stream GAINER = Stream.ofFeed(1);
    private static final Stream TOPIC = Stream.ofTopic(0);

    private final List<Event> events = new ArrayList<>();

    @BeforeEach
    void soundRecord() {
        events.addAll(List.of(new Health(0, 0, true), new Health(20_000, 20_000, true)));
        for (int id = 0; id < 4; id++) {
            events.addAll(List.of(sent(id), acknowledged(id)));
        }
        read("whole", Role.REFERENCE, Stream.WHOLE, 0, 1, 2, 3);
        read("gainer", Role.REFERENCE, GAINER, 2, 3);
        read("giver", Role.REFERENCE, GIVER, 0, 1);
        read("topic", Role.REFERENCE, TOPIC, 0, 1, 2, 3);
        read("native", Role.FOLLOWER, Stream.WHOLE, 0, 1, 2, 3);
        read("group", Role.GROUP, GIVER, 0, 1, 0, 1);
        deliver("group", GAINER, 2, 3);
        events.add(new Opened(sent(2).at(), sent(2).at(), "latest", Role.LATEST, ""));
        deliver("latest", Stream.WHOLE, 2, 3);
        resume("resumed", Stream.WHOLE, cursor(1), 2, 3);
        events.add(new Finished("resumed", Stream.WHOLE));
        resume("kafka", TOPIC, "3");
        events.add(byOffset("kafka", 3, 3));
        events.add(new Refused(0, "writer", "UNAVAILABLE", true, 50, ""));
        events.add(new Counters(0, true, 10, 0));
        events.add(new Probed(Subject.EXPIRY, "late", "CURSOR_EXPIRED", "CURSOR_EXPIRED"));
        events.add(new Probed(Subject.HEAD_START, "slow", "unbroken", "unbroken"));
        events.add(new Probed(Subject.OLD_LAYOUTS, "whole", "[second]", "[second]"));
        events.add(new Probed(Subject.RECOVERY, "ahead", "CURSOR_UNSAFE", "CURSOR_UNSAFE"));
        events.add(new Probed(Subject.ACCESS, "revoked", "UNAUTHENTICATED", "UNAUTHENTICATED"));
        events.add(new Probed(Subject.BAD_CURSOR, "changed", "CURSOR_DAMAGED", "CURSOR_DAMAGED"));
        events.add(new Probed(Subject.LIMITS, "longer", "TOO_LARGE", "TOO_LARGE"));
        events.add(new Probed(Subject.UPGRADE, "old", "[old, new]", "[old, new]"));
        events.add(new Probed(Subject.RECORDS, "offsets", "[]", "[]"));
        events.add(new Probed(Subject.SNAPSHOTS, "the rows", "1", "1"));
        events.add(new Probed(Subject.ABSENCE, "restart", "500 changes", "500 changes"));
        events.add(new Paged(100, 110, "first", 0, 1, cursor(0)));
        events.add(new Committed(120, 130, 0, 1, cursor(0), true));
        events.add(new Paged(200, 210, "second", 0, 2, cursor(1)));
        events.add(new Committed(220, 230, 0, 1, cursor(1), false));
        events.add(clocks(0, 0));
        events.add(new Outage(sent(0).at(), sent(3).at() + 3_000));
        read("earliest", Role.EARLIEST, Stream.WHOLE, 0, 1);
        startAt("timed", time(2), 2, 3);
        events.add(new Selection(Stream.PREFIX_FEED, "table", List.of("other", "ke")));
        read("prefixes", Role.FOLLOWER, Stream.PREFIX_FEED, 0, 1, 2, 3);
        events.addAll(List.of(new Flooded("flood", 100, 42), new Tallied("flood", "late", 100, 42)));
    }

    @Test
    void aSoundRecordKeepsAndTestsEveryPromiseButThoseOnLosses(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("record.jsonl");
        try (Recorder recorder = new Recorder(file)) {
            events.forEach(recorder::add);
        }
        Verdict verdict = Checker.check(Recorder.read(file));
        assertThat(verdict.broken()).as("%s", verdict).isEmpty();
        assertThat(verdict.unchecked())
                .containsExactly(Promise.LOSS_IS_TOLD, Promise.OLDER_CURSORS, Promise.STAYS_LOST);
    }

    @Test
    void anEmptyRecordTestsNothing() {
        assertThat(Checker.check(List.of()).unchecked()).containsExactly(Promise.values());
    }

    @Test
    void aCommitByAWorkerThatHasLostItsStream() {
        events.add(new Committed(220, 230, 0, 1, cursor(1), true));
        assertBreaks(Promise.FENCING);
    }

    @Test
    void aPageThatRepeatsWhatWasCommitted() {
        events.add(new Paged(300, 310, "second", 0, 2, cursor(0)));
        assertBreaks(Promise.NO_GAP);
    }

    @Test
    void twoWorkersWithOneEpoch() {
        events.add(new Paged(300, 310, "first", 0, 2, ""));
        assertBreaks(Promise.NO_GAP);
    }

    @Test
    void aLostWrite() {
        events.addAll(List.of(sent(4), acknowledged(4)));
        assertBreaks(Promise.SAVED_ONCE);
    }

    @Test
    void aRetrySavedTwice() {
        events.add(new Got(0, "whole", Stream.WHOLE, content(3), 7, 5, time(4), cursor(4), UNKNOWN));
        assertThat(Checker.check(events).broken()).contains(Promise.SAVED_ONCE);
    }

    @Test
    void aValueThatWasNeverSent() {
        replace(sent(1), new Sent(sent(1).at(), "native", new Content(1, "table", "key", 99), 0));
        assertBreaks(Promise.SAVED_ONCE);
    }

    @Test
    void aWrongSequenceNumberInAnAcknowledgement() {
        replace(acknowledged(1), new Acknowledged(acknowledged(1).at(), 1, 7, 3));
        assertBreaks(Promise.SAVED_ONCE);
    }

    @Test
    void aChangeInTwoStreams() {
        deliver("giver", GIVER, 2);
        assertBreaks(Promise.ONE_STREAM);
    }

    @Test
    void aChangeInNoStream() {
        events.removeIf(e -> e instanceof Got got && got.stream().equals(GAINER) && got.sequence() == 4);
        assertBreaks(Promise.ONE_STREAM, Promise.NO_GAP);
    }

    @Test
    void aWriteSavedAfterOneThatWasSentOnceItHadBeenAcknowledged() {
        replace(sent(3), new Sent(sent(2).at() - 2, "other", content(3), 0));
        replace(acknowledged(3), new Acknowledged(sent(2).at() - 1, 3, 7, 4));
        assertBreaks(Promise.KEY_ORDER);
    }

    @Test
    void aWritersCallsSavedInAnotherOrder() {
        events.addAll(List.of(sent(-1), new Acknowledged(30_000, -1, 7, 5)));
        events.add(new Got(0, "whole", Stream.WHOLE, content(-1), 7, 5, time(4), cursor(4), UNKNOWN));
        assertThat(Checker.check(events).broken()).contains(Promise.KEY_ORDER);
    }

    @Test
    void aGainingStreamThatDoesNotWaitAtAHandOff() {
        read("hasty", Role.GROUP, GIVER, 0);
        deliver("hasty", GAINER, 2, 3);
        deliver("hasty", GIVER, 1);
        assertBreaks(Promise.KEY_ORDER);
    }

    @Test
    void aGroupThatSkips() {
        read("skipping", Role.GROUP, Stream.WHOLE, 0, 2, 3);
        assertBreaks(Promise.NO_GAP);
    }

    @Test
    void aFollowerThatNeverGetsTheEnd() {
        read("stuck", Role.FOLLOWER, Stream.WHOLE, 0, 1, 2);
        assertBreaks(Promise.NO_GAP);
    }

    @Test
    void aRepeatInAGroupWithItsOwnCursors() {
        read("exact", Role.EXACT, Stream.WHOLE, 0, 1, 1, 2, 3);
        assertBreaks(Promise.NO_GAP);
    }

    @Test
    void aDeliveryThatIsLaterTakenBack() {
        deliver("native", Stream.WHOLE, 4);
        assertBreaks(Promise.NO_GAP);
    }

    @Test
    void aResumeThatSkips() {
        resume("again", Stream.WHOLE, cursor(0), 2);
        assertBreaks(Promise.RESUME);
    }

    @Test
    void aResumeThatRepeats() {
        resume("again", Stream.WHOLE, cursor(1), 1, 2);
        assertBreaks(Promise.RESUME);
    }

    @Test
    void aBatchCursorThatIsAheadOfItsReader() {
        resume("again", Stream.WHOLE, cursor(0), 1);
        events.add(new Reached("again", Stream.WHOLE, cursor(2)));
        assertBreaks(Promise.RESUME);
    }

    @Test
    void anOffsetThatChanges() {
        resume("again", TOPIC, "1");
        events.add(byOffset("again", 1, 2));
        assertBreaks(Promise.OFFSETS);
    }

    @Test
    void earliestPassesOverAChange() {
        read("again", Role.EARLIEST, Stream.WHOLE, 1, 2);
        assertBreaks(Promise.EARLIEST);
    }

    @Test
    void latestMissesAWriteSentAfterOpening() {
        events.add(new Opened(sent(2).at() - 1, 0, "late", Role.LATEST, ""));
        deliver("late", Stream.WHOLE, 3);
        assertBreaks(Promise.LATEST);
    }

    @Test
    void untilNowEndsEarly() {
        resume("again", Stream.WHOLE, cursor(1), 2);
        events.add(new Finished("again", Stream.WHOLE));
        assertBreaks(Promise.UNTIL_NOW);
    }

    @Test
    void aSlowDeliveryCountsOnlyWhenHealthy() {
        long late = acknowledged(3).at() + 1_001;
        replace(
                got("native", Stream.WHOLE, 3),
                new Got(late, "native", Stream.WHOLE, content(3), 7, 4, time(3), cursor(3), UNKNOWN));
        assertBreaks(Promise.FRESH);
        events.add(1, new Health(late, late, false));
        assertThat(Checker.check(events).broken()).isEmpty();
    }

    @Test
    void aRefusalWithoutAHint() {
        events.add(new Refused(0, "writer", "UNAVAILABLE", true, 0, ""));
        assertBreaks(Promise.RETRY_HINT);
    }

    @Test
    void anEmptyPartitionRead() {
        events.add(new Counters(1, false, 10, 1));
        assertBreaks(Promise.IDLE);
    }

    @Test
    void readsWhileNothingIsWritten() {
        events.add(new Counters(0, true, 11, 0));
        assertBreaks(Promise.IDLE);
    }

    @Test
    void aReadThatSkipsWhatExpired() {
        events.add(new Probed(Subject.EXPIRY, "late", "CURSOR_EXPIRED", "[third]"));
        assertBreaks(Promise.EXPIRY);
    }

    @Test
    void aTrimThatOvertakesAStartAtEarliest() {
        events.add(new Probed(Subject.HEAD_START, "slow", "unbroken", "CURSOR_EXPIRED"));
        assertBreaks(Promise.HEAD_START);
    }

    @Test
    void aDroppedLayoutThatExpiresALaterCursor() {
        events.add(new Probed(Subject.OLD_LAYOUTS, "whole", "[second]", "CURSOR_EXPIRED"));
        assertBreaks(Promise.OLD_LAYOUTS);
    }

    @Test
    void earliestStartsBeyondWhatOneShardKeeps() {
        events.add(new Probed(Subject.EARLIEST, "uneven", "61 kept keys", "0 kept keys"));
        assertBreaks(Promise.EARLIEST);
    }

    @Test
    void aLongCursor() {
        events.add(new Reached("native", Stream.WHOLE, cursor(3) + "0"));
        assertBreaks(Promise.CURSORS);
    }

    @Test
    void aCursorThatSortsTooEarly() {
        events.add(new Reached("native", Stream.WHOLE, "-".repeat(48)));
        assertBreaks(Promise.CURSORS);
    }

    @Test
    void aWriteThatIsNeverAnswered() {
        events.add(sent(4));
        assertBreaks(Promise.NO_TROUBLE);
    }

    @Test
    void aFinalError() {
        events.add(new Trouble(0, "native", "INTERNAL"));
        assertBreaks(Promise.NO_TROUBLE);
    }

    @Test
    void aStartByTimeThatMissesTheChangeOfThatMoment() {
        startAt("again", time(2), 3);
        assertBreaks(Promise.BY_TIME);
    }

    @Test
    void aStartByTimeThatIsTooEarly() {
        startAt("again", time(2) + 1, 2, 3);
        assertBreaks(Promise.BY_TIME);
    }

    @Test
    void aChangeWhoseTimeDiffersBetweenReaders() {
        resume("again", Stream.WHOLE, cursor(2));
        events.add(new Got(0, "again", Stream.WHOLE, content(3), 7, 4, time(3) + 1, cursor(3), UNKNOWN));
        assertBreaks(Promise.RESUME);
    }

    @Test
    void aKafkaRecordMayHaveItsProducersTimestampButNoOther() {
        replace(sent(3), new Sent(sent(3).at(), "kafka", content(3), 77));
        replace(byOffset("kafka", 3, 3), byOffset("kafka", 3, 3).withTime(77));
        assertBreaks();
        replace(byOffset("kafka", 3, 3).withTime(77), byOffset("kafka", 3, 3).withTime(78));
        assertBreaks(Promise.RESUME);
    }

    @Test
    void aKafkaSearchFindsARecordWhoseOwnTimestampIsEarlier() {
        replace(sent(3), new Sent(sent(3).at(), "kafka", content(3), 77));
        events.add(new Opened(20_000, 20_000, "search", Role.TIMED, Long.toString(time(3))));
        events.add(byOffset("search", 3, 3).withTime(77));
        assertBreaks(Promise.BY_TIME);
    }

    @Test
    void aPrefixFeedWithAnotherKey() {
        replace(
                new Selection(Stream.PREFIX_FEED, "table", List.of("other", "ke")),
                new Selection(Stream.PREFIX_FEED, "table", List.of("other")));
        assertThat(Checker.check(events).broken()).contains(Promise.SELECTION);
    }

    @Test
    void aPrefixFeedThatStopsShort() {
        read("stuck", Role.FOLLOWER, Stream.PREFIX_FEED, 0, 1, 2);
        assertBreaks(Promise.SELECTION);
    }

    @Test
    void aPartitionReaderGetsOnlyItsOwn() {
        readPartition(7);
        assertBreaks();
        readPartition(8);
        assertThat(Checker.check(events).broken()).contains(Promise.SELECTION);
    }

    @Test
    void aFloodThatLosesOrReorders() {
        events.add(new Tallied("flood", "reordered", 100, 43));
        assertBreaks(Promise.FLOOD);
        replace(new Tallied("flood", "reordered", 100, 43), new Tallied("flood", "short", 99, 42));
        assertBreaks(Promise.FLOOD);
    }

    @Test
    void aCursorThatResumesPastALoss() {
        events.add(new Probed(Subject.RECOVERY, "ahead", "CURSOR_UNSAFE", "[new]"));
        assertBreaks(Promise.RECOVERY);
    }

    @Test
    void aRevokedTokenThatReads() {
        events.add(new Probed(Subject.ACCESS, "revoked", "UNAUTHENTICATED", "[secret]"));
        assertBreaks(Promise.ACCESS);
    }

    @Test
    void aForeignCursorThatReads() {
        events.add(new Probed(Subject.BAD_CURSOR, "foreign", "CURSOR_FOREIGN", "[second]"));
        assertBreaks(Promise.BAD_CURSOR);
    }

    @Test
    void aValueOverTheLimitThatIsSaved() {
        events.add(new Probed(Subject.LIMITS, "longer", "TOO_LARGE", "saved"));
        assertBreaks(Promise.LIMITS);
    }

    @Test
    void anUpgradeThatLosesWhatWasStored() {
        events.add(new Probed(Subject.UPGRADE, "old", "[old, new]", "[new]"));
        assertBreaks(Promise.UPGRADE);
    }

    @Test
    void aDeliveryReportNamesAnOffset() {
        events.add(new Probed(Subject.RECORDS, "offsets", "[]", "[0]"));
        assertBreaks(Promise.RECORDS);
    }

    @Test
    void aTimeIsWrongOnlyBeyondTheErrorOfTheClocks() {
        for (long shift : new long[] {-5_000, 5_000}) {
            events.removeIf(Clocks.class::isInstance);
            events.add(clocks(shift, 3_900));
            assertBreaks(Promise.TIMES);
            replace(clocks(shift, 3_900), clocks(shift, 4_000));
            assertBreaks();
        }
    }

    @Test
    void aWriteThatWaitsForADeadNodeToReturn() {
        replace(acknowledged(3), new Acknowledged(sent(3).at() + 3_001, 3, 7, 4));
        assertBreaks(Promise.TAKEOVER);
    }

    @Test
    void aReaderThatWaitsForADeadNodeToReturn() {
        long late = sent(3).at() + 3_001;
        events.add(1, new Health(sent(0).at(), sent(0).at(), false));
        replace(
                got("native", Stream.WHOLE, 3),
                new Got(late, "native", Stream.WHOLE, content(3), 7, 4, time(3), cursor(3), UNKNOWN));
        assertBreaks(Promise.TAKEOVER);
    }

    private void readPartition(int number) {
        Stream partition = new Stream(Stream.Kind.PARTITION, number);
        events.add(new Selection(partition, "table", List.of("")));
        read("partition " + number, Role.FOLLOWER, partition, 0, 1, 2, 3);
    }

    private void startAt(String reader, long time, int... ids) {
        events.add(new Opened(20_000, 20_000, reader, Role.TIMED, Long.toString(time)));
        deliver(reader, Stream.WHOLE, ids);
    }

    private void assertBreaks(Promise... promises) {
        Verdict verdict = Checker.check(events);
        assertThat(verdict.broken()).as("%s", verdict).containsExactlyInAnyOrder(promises);
    }

    private void replace(Event old, Event planted) {
        events.set(events.indexOf(old), planted);
    }

    private void read(String reader, Role role, Stream stream, int... ids) {
        events.add(new Opened(0, 0, reader, role, ""));
        deliver(reader, stream, ids);
    }

    private void resume(String reader, Stream stream, String from, int... ids) {
        events.add(new Opened(20_000, 20_000, reader, Role.RESUMED, from));
        deliver(reader, stream, ids);
    }

    private void deliver(String reader, Stream stream, int... ids) {
        Arrays.stream(ids).forEach(id -> events.add(got(reader, stream, id)));
    }

    private static Got got(String reader, Stream stream, int id) {
        long at = acknowledged(id).at() + 10;
        return new Got(at, reader, stream, content(id), 7, id + 1, time(id), cursor(id), UNKNOWN);
    }

    private static Got byOffset(String reader, int id, long offset) {
        return new Got(0, reader, TOPIC, content(id), 7, id + 1, time(id), "", offset);
    }

    private static Sent sent(int id) {
        return new Sent(10_000 + 100L * id, "native", content(id), 0);
    }

    private static Acknowledged acknowledged(int id) {
        return new Acknowledged(sent(id).at() + 10, id, 7, id + 1);
    }

    /** Says that every change's time is off by the shift. */
    private static Clocks clocks(long shift, long errorMillis) {
        return new Clocks(sent(0).at(), time(0) + shift, errorMillis);
    }

    private static Content content(int id) {
        return new Content(id, "table", "key", id);
    }

    private static long time(int id) {
        return 1_000_000 + 100L * id;
    }

    private static String cursor(int id) {
        return "%048d".formatted(id);
    }
}
