package braid.model;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.StageTrace.Stage;
import braid.model.StageTrace.Summary;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class StageTraceTest {
    private static final long MILLIS = 1_800_000_000_000L;

    private final StageTrace leader = new StageTrace(2);

    @Test
    void stageBetweenProcessesIsTheDifferenceOfTheirWeightedMeans() {
        StageTrace relay = new StageTrace(2);
        record(leader, Stage.MERGED, 0, 1, -500);
        record(relay, Stage.SENT, 0, 3, 100);
        record(relay, Stage.SENT, 0, 1, 500);

        leader.add(relay.export());

        assertThat(leader.summarize()).containsOnlyKeys(Stage.SENT).containsValue(new Summary(1, 700, 700, 700));
        assertThat(leader.summarize(Stage.DELIVERED)).isEmpty();
    }

    @Test
    void copyCountsARoundOnceAndOutlastsTheOriginal() {
        StageTrace copy = new StageTrace(10);
        for (int round = 0; round < 3; round++) {
            record(leader, Stage.ARRIVED, round, 1, 0);
            record(leader, Stage.GATHERED, round, 1, 100);
            copy.update(leader.export());
            record(leader, Stage.GATHERED, round, 1, 100 + 200 * round);
            copy.update(leader.export());
        }

        assertThat(copy.summarize().get(Stage.GATHERED)).isEqualTo(new Summary(3, 200, 200, 300));
        assertThat(leader.summarize().get(Stage.GATHERED)).isEqualTo(new Summary(2, 250, 300, 300));
    }

    @Test
    void anEighthOfTheRoundsIsSampledAtAnyTick() {
        for (long tick = 1; tick <= 160; tick++) {
            long step = tick;
            long sampled = LongStream.range(0, 4000)
                    .filter(round -> StageTrace.samples(Stamps.ofMillis(MILLIS + round * step)))
                    .count();
            assertThat(sampled).isBetween(400L, 600L);
        }
    }

    private static void record(StageTrace trace, Stage stage, int round, int weight, long micros) {
        trace.record(stage, Stamps.ofMillis(MILLIS + round), weight, (MILLIS + round) * 1000 + micros);
    }
}
