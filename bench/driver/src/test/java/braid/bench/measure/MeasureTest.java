package braid.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Map;
import org.junit.jupiter.api.Test;

class MeasureTest {
    @Test
    void aRestartedServerKeepsWhatItHadCountedButNotWhatItHeld() {
        Totals totals = new Totals();
        totals.update("a", Map.of("reads_total", 100L, "stored", 50L));
        totals.update("b", Map.of("reads_total", 7L, "stored", 5L));
        totals.update("a", Map.of()); // It is down.
        totals.update("a", Map.of("reads_total", 3L, "stored", 20L));

        assertThat(totals.sums()).isEqualTo(Map.of("reads_total", 110L, "stored", 25L));
        assertThat(totals.maxima()).containsEntry("stored", 50L);
    }

    @Test
    void aWaitCountsInTheSecondInWhichItsWriteWasDue() {
        Timeline timeline = new Timeline();
        Timeline.Recorder recorder = timeline.recorder();
        recorder.record(-1, 999);
        recorder.record(0, 9_000_000);
        recorder.record(4_000_000, 4_002_000);
        recorder.flush();

        assertThat(timeline.between(-1, 0).getMaxValue()).isCloseTo(1000, withinPercentage(1));
        assertThat(timeline.between(0, 1).getMaxValue()).isCloseTo(9_000_000, withinPercentage(1));
        assertThat(timeline.between(4, 5).getMaxValue()).isCloseTo(2000, withinPercentage(1));
        assertThat(timeline.between(0, 5).getTotalCount()).isEqualTo(2);
    }

    @Test
    void theHistoryThatACatchUpReadIncludesEverySampleThatOverlapsIt() {
        HistoryReads reads = new HistoryReads();
        reads.add(0, 1, 100, 5_000);
        reads.add(9, 11, 130, 6_000);
        reads.add(19, 21, 170, 7_000);
        reads.add(30, 31, 180, 8_000);

        assertThat(reads.around(10, 20)).contains(new HistoryReads.Span(80, 5_000));
        assertThat(reads.around(10, 40)).isEmpty();
    }

    @Test
    void aTeamHasCaughtUpWhenItsLastStreamHasAndALaterFaultDoesNotCount() {
        CatchUps team = new CatchUps(0);
        team.begin(60_000_000);
        team.onBatch(0, 10, 0, 60_900_000, 61_000_000);
        team.onBatch(1, 10, 0, 30_000_000, 62_000_000);
        team.onBatch(1, 10, 30_000_000, 62_900_000, 63_000_000);
        team.onBatch(0, 10, 70_000_000, 70_000_000, 75_000_000);

        assertThat(team.list()).containsExactly(new CatchUps.CatchUp(0, 60_000_000, 3_000_000, 30));
    }
}
