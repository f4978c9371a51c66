package braid.readiness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    private final Visits visits = new Visits();
    private final ReadinessSet readiness = new ReadinessSet(visits);
    private final LiveLogs logs = new LiveLogs(List.of(), visits, readiness);
    private final PlainLogs twin = new PlainLogs();

    @Test
    void aReadVisitsOnlyThePartitionsThatChanged() {
        for (long partition = 0; partition < 40_000; partition++) {
            append(1, partition);
        }
        append(2, 17);
        append(3, 39_000);
        append(4, 17);

        assertThat(read(Position.endOf(1))).extracting(Run::partition).containsExactly(17L, 39_000L, 17L);
        assertThat(read(Position.endOf(4))).isEmpty();
        assertThat(visits.total()).isEqualTo(2);
        assertThat(visits.examined())
                .as("those two, and one to end each search")
                .isEqualTo(4);
        assertThat(visits.empty()).isZero();
    }

    @Test
    void aReaderInTheMiddleOfAStampDoesNotVisitWhatItHasPassed() {
        append(5, 1);
        append(5, 2);
        append(5, 3);

        assertThat(read(new Position(5, 2, 2))).extracting(Run::partition).containsExactly(3L);
        assertThat(visits.total()).isEqualTo(1);
        assertThat(read(new Position(5, 2, 1))).extracting(Run::partition).containsExactly(2L, 3L);
        assertThat(visits.empty()).isZero();
    }

    @Test
    void changesAreLostIfReadinessOmitsTheirPartition() {
        append(1, 7);
        append(2, 8);
        List<Run> all = twin.read(PartitionSet.ALL, Position.START, 2);
        assertThat(read(Position.START)).isEqualTo(all);

        readiness.logOf(7).lastStamp = 0;

        assertThat(read(Position.START)).isNotEqualTo(all).noneMatch(run -> run.partition() == 7);
    }

    @Test
    void aVisitIsCountedAsEmptyIfReadinessNamesAPartitionWithNoNews() {
        append(1, 7);
        readiness.readyAfter(Position.START, PartitionSet.ALL).get(0).lastStamp = 9;

        assertThat(read(Position.endOf(5))).isEmpty();
        assertThat(visits.empty()).isEqualTo(1);
    }

    @Test
    void anIdlePartitionNeedsNoHistoryHoweverOldItsReaderIs() {
        append(1, 7);
        append(2, 8);
        logs.forgetThrough(2);

        assertThat(logs.covers(PartitionSet.of(7), Position.endOf(1))).isTrue();
        assertThat(logs.covers(PartitionSet.of(8), Position.endOf(1))).isFalse();
    }

    @Test
    void askingWhetherMemoryHasAReadersNewsExaminesNoIdlePartition() {
        for (long partition = 0; partition < 40_000; partition++) {
            append(1, partition);
        }
        append(2, 17);
        logs.forgetThrough(2);

        assertThat(logs.covers(PartitionSet.of(5), Position.endOf(1))).isTrue();
        assertThat(visits.examined()).isZero();
    }

    @Test
    void aCountThatEntersEveryBranchIsCountedAsEmpty() {
        for (long partition = 0; partition < 1_000; partition++) {
            append(1, partition);
        }
        Subtree root = readiness.logOf(0);
        while (root.parent != null) {
            root = root.parent;
        }

        new Walk(Position.START, PartitionSet.ALL, branch -> false, found -> true).run(root, visits, finds -> 0);

        assertThat(visits.empty()).isGreaterThan(900);
    }

    @Test
    void runsOutOfStreamOrderAreABug() {
        append(2, 8);

        assertThatThrownBy(() -> append(2, 7)).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> append(1, 9)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void theCountOfBoundsFollowsWatchersThatComeAndGo() {
        Watchers watchers = new Watchers();
        watchers.add(PartitionSet.range(3, 10), () -> {});
        Runnable second = watchers.add(PartitionSet.of(5, 20), () -> {});
        assertThat(watchers.mostBounds()).isEqualTo(6);
        assertThat(watchers.bounds()).containsExactly(3, 5, 6, 10, 20, 21);

        second.run();
        second.run();

        assertThat(watchers.mostBounds()).isEqualTo(2);
        assertThat(watchers.bounds()).containsExactly(3, 10);
    }

    @Test
    void aWatcherWakesForItsOwnPartitionsUntilItIsCancelled() {
        Watchers watchers = new Watchers();
        List<String> woken = new ArrayList<>();
        AtomicReference<Runnable> cancelSecond = new AtomicReference<>(() -> {});
        watchers.add(PartitionSet.range(0, 10), () -> {
            woken.add("first");
            cancelSecond.get().run();
        });
        watchers.wake(5);
        Runnable second = watchers.add(PartitionSet.of(5, 20), () -> woken.add("second"));
        watchers.wake(5);
        watchers.wake(15);
        cancelSecond.set(second);
        watchers.wake(5);
        watchers.wake(20);

        assertThat(woken).containsExactly("first", "first", "second", "first");
    }

    private void append(long stamp, long partition) {
        Bytes changes = Bytes.utf8(stamp + "/" + partition);
        assertThat(logs.append(stamp, PlainLogs.unnumbered(partition, 2, changes))
                        .end()
                        .sequence())
                .isEqualTo(twin.append(stamp, partition, 2, changes) + 1);
    }

    private List<Run> read(Position after) {
        RunCollector collector = new RunCollector(Long.MAX_VALUE, Long.MAX_VALUE);
        logs.read(PartitionSet.ALL, after, collector);
        return Piece.runsOf(collector.pieces());
    }
}
