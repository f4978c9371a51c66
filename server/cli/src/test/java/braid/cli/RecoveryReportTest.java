package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Stamps;
import braid.protocol.AdminProtocol.OtherSurvivor;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.Stalled;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryReportTest {
    @Test
    void shardsWithOneStoryShareTheirLinesAndTheWorstFigures() {
        String report = RecoveryReport.of(
                List.of(
                        step(0, 9, new OtherSurvivor(2, true, 0)),
                        step(1, 7, new OtherSurvivor(2, true, 4)),
                        step(2, 9, new OtherSurvivor(2, false, 1)),
                        step(3, 9, null)),
                false);

        assertThat(report)
                .containsSubsequence(
                        "shards 0-1 from node 1, whose log is certain up to 1970-01-01T00:00:07Z at least",
                        "agree: node 2's log only lacks the last 4 entries at most",
                        "shard 2 from node 1",
                        "may differ",
                        "shard 3 from node 1",
                        "no second log",
                        "orders 0-3",
                        "Nothing was changed");
    }

    @Test
    void aShardWithNoLogIsSaidToLoseItsGroups() {
        Recovered empty =
                new Recovered(7, 1, 0, List.of(3, 4, 5), List.of(), 0, 0, List.of(1), null, 0, List.of(), 0, false);

        assertThat(RecoveryReport.of(List.of(step(0, 9, null), empty), false))
                .contains("No log is left of shard 7, so the groups that were kept there are lost");
        assertThat(RecoveryReport.of(List.of(step(0, 9, null)), false)).doesNotContain("groups");
    }

    @Test
    void aLogWithNoChangesIsNotDated() {
        assertThat(RecoveryReport.of(List.of(step(0, 0, null)), false)).contains("whose log has no changes");
    }

    @Test
    void aSurvivorThatLacksFilesIsNamed() {
        assertThat(RecoveryReport.of(List.of(step(0, 9, null), step(1, 9, null).lackingFiles()), false))
                .contains("The survivor of shard 1 is still copying");
    }

    private static Recovered step(int shard, int second, OtherSurvivor other) {
        long stamp = Stamps.ofMillis(second * 1_000L);
        List<Stalled> streams = List.of(new Stalled("orders", List.of(shard)));
        return new Recovered(
                shard,
                1,
                stamp,
                List.of(0),
                streams,
                1,
                stamp,
                List.of(1),
                other,
                0,
                List.of(),
                Stamps.toMillis(stamp),
                false);
    }
}
