package braid.audit.check;

import static braid.audit.check.TestingRecord.TOPIC;
import static braid.audit.record.Event.KAFKA_REFUSAL;
import static braid.audit.record.Event.Stream.WHOLE;
import static braid.audit.record.Event.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import braid.audit.check.TestingRecord.Change;
import braid.audit.record.Event;
import braid.audit.record.Event.Acknowledged;
import braid.audit.record.Event.Failed;
import braid.audit.record.Event.Loss;
import braid.audit.record.Event.Reached;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Sent;
import braid.audit.record.Event.Spared;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants faults in the record of a loss, which spans the seconds from 10 to 20 and is over at 30. */
final class LossTest {
    private static final String UNSAFE = "CURSOR_UNSAFE";
    private static final long JUMP = 1_000_000_000_000_000L;
    private static final long AFTERWARDS = 50_000;

    private static final Change FIRST = new Change(0, 1, 1_000, 0);
    private static final Change SECOND = new Change(1, 2, 2_000, 1);
    /** It is within the span, but was kept. */
    private static final Change SPARED = new Change(2, 3, 11_000, 2);

    private static final Change LOST = new Change(3, 4, 15_000, 3);
    private static final Change REFUSED = new Change(4, 0, 19_000, 0);
    private static final Change NEW = new Change(5, 4, 40_000, JUMP + 3);

    private final TestingRecord record = new TestingRecord();

    @BeforeEach
    void soundRecord() {
        record.write("native", FIRST, SECOND, SPARED, LOST, NEW);
        fail("native", REFUSED, 25_000, "WRITER_FORGOTTEN");
        record.open(0, "follower", Role.FOLLOWER, "");
        record.deliver("follower", WHOLE, FIRST, SECOND, SPARED, LOST);
        record.stop(25_000, "follower", WHOLE, UNSAFE);
        record.open(0, "kafka", Role.FOLLOWER, "");
        record.deliver("kafka", TOPIC, FIRST, SECOND, SPARED, LOST);
        record.stop(25_000, "kafka", WHOLE, KAFKA_REFUSAL);
        record.events.add(new Loss(false, 10_000, 10_000, 20_000, 24_000, 26_000, 30_000));
    }

    @Test
    void aSoundRecordKeepsAndTestsThePromisesOnLosses() {
        resume(SECOND, SPARED, NEW);
        assertBreaks();
        assertThat(Checker.check(record.events).unchecked())
                .doesNotContain(Promise.LOSS_IS_TOLD, Promise.OLDER_CURSORS, Promise.STAYS_LOST);
    }

    @Test
    void withoutALossNothingIsExcused() {
        record.events.removeIf(Loss.class::isInstance);
        assertBreaks(Promise.SAVED_ONCE, Promise.NO_GAP, Promise.NO_TROUBLE);
    }

    @Test
    void aWriteFromBeforeTheSpanIsLost() {
        record.write("other", new Change(9, 3, 9_000, 2));
        assertBreaks(Promise.SAVED_ONCE);
    }

    @Test
    void aWriteFromAfterTheSpanIsLost() {
        record.write("other", new Change(9, 4, 21_000, 3));
        assertBreaks(Promise.SAVED_ONCE);
    }

    @Test
    void aLostWriteMayBeAcknowledgedUntilItsShardIsRecovered() {
        record.events.add(new Sent(19_000, "kafka", new Change(9, 0, 0, 0).content(), 0));
        record.events.add(new Acknowledged(24_000, 9, UNKNOWN, UNKNOWN));
        fail("kafka", new Change(10, 0, 24_500, 0), 25_000, "INVALID_PRODUCER_EPOCH");
        assertBreaks();
        record.events.add(new Acknowledged(24_001, 9, UNKNOWN, UNKNOWN));
        record.assertBreaks(Promise.SAVED_ONCE);
    }

    @Test
    void theLibraryAcknowledgesALostWriteLate() {
        record.events.add(new Sent(19_000, "native", new Change(9, 0, 0, 0).content(), 0));
        record.events.add(new Acknowledged(24_000, 9, 7, 5));
        assertBreaks(Promise.SAVED_ONCE);
    }

    @Test
    void aShardThatWasNotRecoveredLosesAWrite() {
        record.events.add(new Spared(LOST.content().table(), Set.of(7)));
        assertBreaks(Promise.SAVED_ONCE);
    }

    @Test
    void aLostWriteIsSavedAgain() {
        record.keep(AFTERWARDS, FIRST, SECOND, SPARED, NEW, new Change(LOST.id(), 5, 41_000, JUMP + 4));
        record.assertBreaks(Promise.STAYS_LOST, Promise.KEY_ORDER, Promise.TIMES);
    }

    @Test
    void aRestoreSavesAKafkaWriteAgainThatItsBackupHeld() {
        Change held = new Change(9, 4, 22_000, JUMP + 3);
        record.events.add(new Sent(9_000, "kafka", held.content(), 0));
        record.events.add(new Acknowledged(15_000, held.id(), UNKNOWN, UNKNOWN));
        record.events.removeIf(event -> event instanceof Acknowledged answer && answer.id() == NEW.id());
        record.events.add(new Acknowledged(NEW.time(), NEW.id(), UNKNOWN, UNKNOWN));
        record.events.replaceAll(event ->
                event instanceof Loss ? new Loss(true, 10_000, 10_000, 20_000, 20_000, 20_000, 30_000) : event);
        List<Event> sound = List.copyOf(record.events);

        record.keep(AFTERWARDS, FIRST, SECOND, SPARED, held, new Change(NEW.id(), 5, NEW.time(), JUMP + 4));
        record.assertBreaks(Promise.STAYS_LOST, Promise.TIMES);

        record.events.clear();
        record.events.addAll(sound);
        record.keep(AFTERWARDS, FIRST, SECOND, SPARED, NEW, new Change(held.id(), 5, 41_000, JUMP + 4));
        record.assertBreaks(Promise.STAYS_LOST, Promise.KEY_ORDER, Promise.TIMES);
    }

    @Test
    void aForcedRecoverySavesAKafkaWriteAgain() {
        Change again = new Change(9, 4, 22_000, JUMP + 3);
        record.events.add(new Sent(9_000, "kafka", again.content(), 0));
        record.events.add(new Acknowledged(15_000, again.id(), UNKNOWN, UNKNOWN));
        record.events.add(new Acknowledged(NEW.time(), NEW.id(), UNKNOWN, UNKNOWN));
        record.keep(AFTERWARDS, FIRST, SECOND, SPARED, again, new Change(NEW.id(), 5, NEW.time(), JUMP + 4));
        record.assertBreaks(Promise.STAYS_LOST, Promise.TIMES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"native-2", "http", "kafka"})
    void aWriterIsNotTold(String writer) {
        record.write(writer, new Change(9, 5, 16_000, 4));
        assertBreaks(Promise.STAYS_LOST);
    }

    @Test
    void aWriterIsToldOnlyAfterItsNextAcknowledgement() {
        record.events.removeIf(Failed.class::isInstance);
        record.events.add(new Failed(NEW.time() + 11, REFUSED.id(), "WRITER_FORGOTTEN"));
        assertBreaks(Promise.STAYS_LOST);
    }

    @Test
    void aProducerGetsAnotherError() {
        fail("kafka", new Change(9, 0, 19_000, 0), 25_000, "OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertBreaks(Promise.NO_TROUBLE);
    }

    @Test
    void aProducerHangs() {
        record.events.add(new Sent(19_000, "kafka", new Change(9, 0, 0, 0).content(), 0));
        assertBreaks(Promise.NO_TROUBLE);
    }

    @Test
    void aProducerStillFailsAfterwards() {
        fail("kafka", new Change(9, 0, 31_000, 0), 32_000, "INVALID_PRODUCER_EPOCH");
        assertBreaks(Promise.NO_TROUBLE);
    }

    @Test
    void aWriterGetsAnotherError() {
        fail("http", new Change(9, 0, 19_000, 0), 25_000, "INTERNAL");
        assertBreaks(Promise.NO_TROUBLE);
    }

    @Test
    void aFollowerOfLostChangesIsNeverTold() {
        record.open(0, "waiting", Role.EXACT, "");
        record.deliver("waiting", WHOLE, FIRST, SECOND, SPARED, LOST);
        assertBreaks(Promise.LOSS_IS_TOLD);
    }

    @Test
    void aFollowerIsToldTooLate() {
        record.open(0, "late", Role.EXACT, "");
        record.deliver("late", WHOLE, FIRST, SECOND, SPARED, LOST, NEW);
        record.stop(AFTERWARDS, "late", WHOLE, UNSAFE);
        assertBreaks(Promise.LOSS_IS_TOLD);
    }

    @Test
    void aFollowerGetsANewChangeOfAPartitionThatLostSome() {
        Change early = new Change(9, 4, 22_000, JUMP + 3);
        Change later = new Change(10, 5, 40_000, JUMP + 4);
        record.events.removeIf(event -> event.toString().contains("id=" + NEW.id()));
        record.write("other", early, later);
        record.open(0, "late", Role.EXACT, "");
        record.deliver("late", WHOLE, FIRST, SECOND, SPARED, LOST, early);
        record.stop(25_000, "late", WHOLE, UNSAFE);
        record.keep(AFTERWARDS, FIRST, SECOND, SPARED, early, later);
        record.assertBreaks(Promise.LOSS_IS_TOLD);
    }

    @ParameterizedTest
    @CsvSource({"25000, false", "27000, true"})
    void aFollowerGetsAChangeOfASoundPartitionOnlyUntilTheRecoveryIsDone(long time, boolean isTooLate) {
        Change sound = new Change(9, 4, time, JUMP + 3);
        record.events.removeIf(event -> event.toString().contains("id=" + NEW.id()));
        record.events.replaceAll(event -> event instanceof Acknowledged answer && answer.id() == LOST.id()
                ? new Acknowledged(answer.at(), answer.id(), 8, 1)
                : event);
        record.write("other", sound);
        record.open(0, "late", Role.EXACT, "");
        record.deliver("late", WHOLE, FIRST, SECOND, SPARED, LOST, sound);
        record.stop(28_000, "late", WHOLE, UNSAFE);
        record.keep(AFTERWARDS, FIRST, SECOND, SPARED, sound);
        record.assertBreaks(isTooLate ? new Promise[] {Promise.LOSS_IS_TOLD} : new Promise[0]);
    }

    @Test
    void aCursorOfALostChangeResumes() {
        resume(LOST, NEW);
        assertBreaks(Promise.LOSS_IS_TOLD);
    }

    @Test
    void aCursorOfALostChangeGetsAnEmptyPage() {
        record.events.add(new Reached(resume(LOST), WHOLE, NEW.cursor()));
        assertBreaks(Promise.LOSS_IS_TOLD);
    }

    @Test
    void anOffsetAfterALostRecordResumes() {
        record.open(AFTERWARDS, "again", Role.RESUMED, LOST.nextOffset());
        record.deliver("again", TOPIC, NEW);
        assertBreaks(Promise.LOSS_IS_TOLD);
    }

    @Test
    void anOffsetNamesAnotherRecord() {
        record.open(AFTERWARDS, "again", Role.RESUMED, SPARED.nextOffset());
        record.deliver("again", TOPIC, new Change(NEW.id(), NEW.sequence(), NEW.time(), LOST.offset()));
        assertBreaks(Promise.OFFSETS);
    }

    @Test
    void aDeposedLeadersChangeAppearsBehindACursorThatStillResumes() {
        Change uncommitted = new Change(9, 3, 10_500, 2);
        Change spared = new Change(2, 4, 11_000, 3);
        Change next = new Change(5, 5, 40_000, JUMP + 4);
        TestingRecord other = new TestingRecord();
        other.events.add(new Loss(false, 10_000, 10_000, 20_000, 24_000, 26_000, 30_000));
        other.write("kafka", FIRST, SECOND, next);
        other.write("http-1", uncommitted);
        other.write("http-2", spared);
        other.open(0, "follower", Role.FOLLOWER, "");
        other.deliver("follower", WHOLE, FIRST, SECOND, spared);
        other.stop(25_000, "follower", WHOLE, UNSAFE);
        other.open(AFTERWARDS, "again", Role.RESUMED, spared.cursor());
        other.deliver("again", WHOLE, next);
        other.keep(AFTERWARDS, FIRST, SECOND, uncommitted, spared, next);
        other.assertBreaks(Promise.LOSS_IS_TOLD);
    }

    @Test
    void aCursorWithinTheSpanMayFailThoughItsChangeWasKept() {
        record.stop(AFTERWARDS, resume(SPARED), WHOLE, UNSAFE);
        assertBreaks();
    }

    @Test
    void anOlderCursorFails() {
        record.stop(AFTERWARDS, resume(SECOND), WHOLE, UNSAFE);
        assertBreaks(Promise.OLDER_CURSORS);
    }

    @Test
    void aReaderThatStartsAfterwardsFails() {
        record.open(AFTERWARDS, "again", Role.EXACT, "");
        record.deliver("again", WHOLE, FIRST, SECOND, SPARED);
        record.stop(AFTERWARDS, "again", WHOLE, UNSAFE);
        assertBreaks(Promise.OLDER_CURSORS);
    }

    @Test
    void aReaderThatStartsAfterwardsSkipsWithinTheSpan() {
        resume(SECOND, NEW);
        assertBreaks(Promise.RESUME);
    }

    @Test
    void aFollowerSkipsAnOlderChange() {
        record.open(0, "skipping", Role.EXACT, "");
        record.deliver("skipping", WHOLE, FIRST, SPARED);
        record.stop(25_000, "skipping", WHOLE, UNSAFE);
        assertBreaks(Promise.NO_GAP);
    }

    @Test
    void aGroupGoesOnFromALostChangeWithNoError() {
        record.open(0, "group", Role.GROUP, "");
        record.deliver("group", WHOLE, FIRST, SECOND, SPARED, LOST, SECOND, SPARED, NEW);
        assertBreaks(Promise.LOSS_IS_TOLD);
    }

    @Test
    void aGroupMayBeStoppedIfAPartitionWasNotSpared() {
        record.events.add(new Spared(LOST.content().table(), Set.of()));
        record.open(0, "group", Role.GROUP, "");
        record.deliver("group", WHOLE, FIRST);
        record.stop(25_000, "group", WHOLE, UNSAFE);
        assertBreaks();
    }

    @Test
    void aKafkaGroupGoesOnFromALostChangeWithNoError() {
        record.open(0, "group", Role.GROUP, "");
        record.deliver("group", TOPIC, FIRST, SECOND, SPARED, LOST, SECOND, SPARED, NEW);
        assertBreaks(Promise.LOSS_IS_TOLD);
    }

    @Test
    void aGroupIsToldOfTheLossAtAJoinThoughItHasReadNothingLost() {
        record.open(0, "group", Role.GROUP, "");
        record.deliver("group", TOPIC, FIRST);
        record.stop(25_000, "group", WHOLE, Event.JOIN_REFUSAL);
        assertBreaks();
    }

    @Test
    void aGroupThatHasReadNothingLostIsRefusedItsOffset() {
        record.open(0, "group", Role.GROUP, "");
        record.deliver("group", TOPIC, FIRST);
        record.stop(25_000, "group", WHOLE, KAFKA_REFUSAL);
        assertBreaks(Promise.OLDER_CURSORS);
    }

    @Test
    void aGroupFromAfterTheLossIsRefusedAJoin() {
        record.open(AFTERWARDS, "group", Role.GROUP, "");
        record.stop(AFTERWARDS + 1, "group", WHOLE, Event.JOIN_REFUSAL);
        assertBreaks(Promise.OLDER_CURSORS);
    }

    @Test
    void aGroupThatHadGotNothingBeforeTheSpanMayBeLostWithIt() {
        record.open(0, "group", Role.GROUP, "");
        record.stop(25_000, "group", WHOLE, UNSAFE);
        assertBreaks();
    }

    @Test
    void aGroupFromLongBeforeTheSpanIsGoneBecauseItHadGotNothing() {
        record.open(-1, "group", Role.GROUP, "");
        record.stop(25_000, "group", WHOLE, UNSAFE);
        assertBreaks(Promise.OLDER_CURSORS);
    }

    @Test
    void anOffsetIsALittleOffItsJump() {
        record.open(AFTERWARDS, "sound", Role.RESUMED, SPARED.nextOffset());
        record.deliver("sound", TOPIC, NEW);
        record.open(AFTERWARDS, "again", Role.RESUMED, SPARED.nextOffset());
        record.deliver("again", TOPIC, new Change(NEW.id(), NEW.sequence(), NEW.time(), NEW.offset() + 10_000_000));
        assertBreaks(Promise.OFFSETS);
    }

    @Test
    void aGroupFromBeforeTheSpanIsRefusedItsCheckpoint() {
        record.open(0, "group", Role.GROUP, "");
        record.deliver("group", WHOLE, FIRST);
        record.stop(25_000, "group", WHOLE, UNSAFE);
        assertBreaks(Promise.OLDER_CURSORS);
    }

    @Test
    void aGroupSkipsAChangeThatWasKept() {
        record.open(0, "group", Role.GROUP, "");
        record.deliver("group", WHOLE, FIRST, SECOND, LOST, NEW);
        assertBreaks(Promise.NO_GAP, Promise.LOSS_IS_TOLD);
    }

    private void fail(String writer, Change change, long at, String code) {
        record.events.add(new Sent(change.time(), writer, change.content(), 0));
        record.events.add(new Failed(at, change.id(), code));
    }

    private String resume(Change after, Change... changes) {
        record.open(AFTERWARDS, "resumed", Role.RESUMED, after.cursor());
        record.deliver("resumed", WHOLE, changes);
        return "resumed";
    }

    private void assertBreaks(Promise... promises) {
        record.keep(AFTERWARDS, FIRST, SECOND, SPARED, NEW);
        record.assertBreaks(promises);
    }
}
