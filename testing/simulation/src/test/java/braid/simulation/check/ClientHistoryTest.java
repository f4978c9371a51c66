package braid.simulation.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.Cursor;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Layout;
import braid.model.Lineage;
import braid.model.Position;
import braid.model.Table;
import braid.model.View;
import braid.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Feeds the checker each kind of wrong answer. */
class ClientHistoryTest {
    private final Table table = new Table(1, "orders", 1, "", 1);
    private final Feed feed = Feed.create(1, 77, "orders", List.of(table), List.of(), 1);
    private final ClientHistory history = new ClientHistory();
    private int stampsLater;
    private final Write first = saved(1);
    private final Write second = saved(2);
    private final Reading reading = history.read("reader", View.of(feed, 0));

    @Test
    void aRightHistoryPasses() {
        reading.startsAfter(Position.START);
        deliver(first, second);
        reading.onCursor(Position.passed(99));
        reading.onEndedAtNow();
        assertThatCode(this::verify).doesNotThrowAnyException();
    }

    @Test
    void aLostChangeIsCaught() {
        reading.startsAfter(Position.START);
        deliver(second);
        assertBroken(this::verify, "skipped");
    }

    @Test
    void aRepeatedChangeIsCaught() {
        assertBroken(() -> deliver(first, first), "at or below a cursor");
    }

    @Test
    void swappedChangesAreCaught() {
        assertBroken(() -> deliver(second, first), "at or below a cursor");
    }

    @Test
    void aChangeBelowAProgressMarkIsCaught() {
        reading.onCursor(Position.passed(first.position().stamp()));
        assertBroken(() -> deliver(first), "at or below a cursor");
    }

    @Test
    void aCorruptedChangeIsCaught() {
        assertBroken(() -> history.identify(first.position(), first.key(), Bytes.utf8("0:y"), List.of()), "corrupted");
    }

    @Test
    void aWriteSavedTwiceIsCaught() {
        assertBroken(() -> history.identify(at(3), first.key(), first.value(), List.of()), "two positions");
    }

    @Test
    void aSequenceNumberGivenTwiceIsCaught() {
        saved(2);
        assertBroken(this::verify, "do not rise");
    }

    @Test
    void aGapInSequenceNumbersIsCaught() {
        saved(4);
        assertBroken(this::verify, "gap");
    }

    @Test
    void aRetryThatSwapsTwoWritesIsCaught() {
        Write third = history.send("writer", table, "key", "x");
        saved(3);
        history.acknowledged(third, 0, 4, 40);
        assertBroken(this::verify, "swapped");
    }

    @Test
    void aWriteOfUnknownOutcomeThatOnlySomeSeeIsCaught() {
        Write unknown = history.send("writer", table, "key", null);
        history.identify(at(3), unknown.key(), null, unknown.headers());
        reading.startsAfter(second.position());
        reading.onCursor(Position.passed(99));
        assertBroken(this::verify, "skipped");
    }

    @Test
    void latestThatMissesALaterWriteIsCaught() {
        reading.startsAtLatest();
        saved(3);
        reading.onCursor(Position.passed(99));
        assertBroken(this::verify, "skipped");
    }

    @Test
    void earliestThatMissesAKeptChangeIsCaught() {
        reading.startsAtEarliest(0);
        deliver(second);
        assertBroken(this::verify, "skipped");
    }

    @Test
    void untilNowThatStopsShortIsCaught() {
        reading.startsAfter(Position.START);
        deliver(first);
        reading.onEndedAtNow();
        assertBroken(this::verify, "until now");
    }

    @Test
    void anExpiryWithNothingTrimmedAfterTheCursorIsCaught() {
        reading.startsAfter(first.position());
        reading.onExpired(1, 0);
        assertBroken(this::verify, "expired");
    }

    /** Stream 1 gives up its only range and takes it back in turn, so each two hand-offs take the room of three. */
    @Test
    void anIdleCursorMayExpireOnlyBehindMoreHandOffsThanAStreamKeeps() {
        Feed moved = Feed.create(1, 77, "orders", List.of(table), List.of(), 2)
                .withLayouts(IntStream.range(0, 50)
                        .mapToObj(i -> new Layout(i, 100L * i, 2, new long[] {0}, new int[] {i % 2}))
                        .toList());
        Reading idle = history.read("idle", View.of(moved, 1));
        idle.startsAfter(second.position());

        idle.onExpired(0, 4_400);
        history.verify(id -> moved);
        idle.onExpired(0, 4_300);
        assertBroken(() -> history.verify(id -> moved), "expired");
    }

    @Test
    void aLayoutDroppedBeforeItsChangesIsCaught() {
        history.pruned(feed.id(), second.position().stamp(), 1);
        assertBroken(this::verify, "before its changes");
    }

    @Test
    void aHandOffThatNoLayoutExplainsIsCaught() {
        reading.startsAfter(second.position());
        reading.onHandOff(new HandOff(1, 50, List.of(), 1, false));
        assertBroken(this::verify, "hand-offs");
    }

    @Test
    void aTeamMayRepeatButNotRunAhead() {
        List.of(first, first, second, first).forEach(history.team("repeating", 1)::onProcessed);
        verify();
        List.of(second, first, second).forEach(history.team("hasty", 1)::onProcessed);
        assertBroken(this::verify, "too early");
    }

    @Test
    void aTeamThatStopsShortIsCaught() {
        history.team("stuck", 1).onProcessed(first);
        assertBroken(this::verify, "never got");
    }

    @Test
    void aReaderThatGoesOnFromALostChangeIsCaught() {
        readLostChange();
        deliver(saved(3));
        settleOn(first, second, history.writes().get(3));
        assertBroken(this::verify, "went on from lost changes");
    }

    @Test
    void aReaderOfALostChangeMustBeTold() {
        readLostChange();
        settleOn(first, second);
        assertBroken(this::verify, "was not told");
        reading.onUnsafe();
        verify();
    }

    @Test
    void aCursorFromBeforeTheBackupMayNotBeCalledUnsafe() {
        reading.startsAfter(Position.START);
        deliver(first, second);
        history.gave(cursorAt(second), reading);
        history.expectRestore().onHistoryEnded();
        reading.onUnsafe();
        assertBroken(this::verify, "called unsafe");
    }

    @Test
    void aWriterWhoseWriteWasLostMustBeTold() {
        Loss loss = history.expectRestore();
        saved(3);
        loss.onHistoryEnded();
        settleOn(first, second, saved(3));
        assertBroken(this::verify, "writer was not told");
    }

    @Test
    void aWriteFromAfterTheBackupThatIsSavedAgainIsCaught() {
        readLostChange();
        assertBroken(() -> settleOn(first, second, history.writes().get(2)), "saved again");
    }

    @Test
    void aWriteBeyondTheSurvivorsLogThatIsSavedAgainIsCaught() {
        Loss loss = history.expectForcedRecovery();
        loss.onHistoryEnded();
        loss.ofShard(0, at(1).stamp(), at(1).stamp());
        assertBroken(() -> settleOn(first, second), "saved again");
    }

    @Test
    void aLaterLossDoesNotExcuseAReadUntilNowThatMissedAKeptWrite() {
        Reading early = history.read("early", View.of(feed, 0));
        early.startsAfter(Position.START);
        early.onChange(first);
        early.onEndedAtNow();
        history.expectRestore().onHistoryEnded();
        assertBroken(this::verify, "until now missed");
    }

    @Test
    void anAcknowledgementWithoutAPositionStillNeedsItsChange() {
        history.acknowledged(history.send("producer", table, "key", "x"));
        assertBroken(() -> settleOn(first, second), "never delivered");
    }

    /** The reader gets a third change, which a restore then takes. Its writer is told. */
    private void readLostChange() {
        Loss loss = history.expectRestore();
        Write lost = saved(3);
        reading.startsAfter(Position.START);
        deliver(first, second, lost);
        history.gave(cursorAt(lost), reading);
        loss.onHistoryEnded();
        loss.onWriterTold(lost, "Shard 0 was restored");
        stampsLater = 5;
    }

    private Cursor cursorAt(Write write) {
        return new Cursor(feed.identity(), 0, write.position(), new Lineage(0, 1, 0));
    }

    private void settleOn(Write... kept) {
        Reading all = history.read("last", View.of(feed, 0));
        all.startsAfter(Position.START);
        List.of(kept).forEach(all::onChange);
        history.settle(all, 0);
    }

    private Write saved(long sequence) {
        Write write = history.send("writer", table, "key", "x");
        history.acknowledged(write, 0, sequence, at(sequence).stamp());
        return write;
    }

    private Position at(long sequence) {
        return new Position(10 * sequence + stampsLater, 1L << 24, sequence);
    }

    private void deliver(Write... writes) {
        for (Write write : writes) {
            reading.onChange(history.identify(write.position(), write.key(), write.value(), write.headers()));
        }
    }

    private void verify() {
        history.verify(id -> feed);
    }

    private static void assertBroken(Runnable step, String promise) {
        assertThatThrownBy(step::run).isInstanceOf(AssertionError.class).hasMessageContaining(promise);
    }
}
