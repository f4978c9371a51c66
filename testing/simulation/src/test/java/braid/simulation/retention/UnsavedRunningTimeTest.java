package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Nodes start without a saved reading of the clock that ages their files, as after power cuts in their first moments. */
final class UnsavedRunningTimeTest extends Story {
    @Test
    void filesThatEndedWhileTheWallClocksWereBehindAreNotTrimmedEarly() {
        start(new Plan(3, 2, keeping(Duration.ofDays(1)), SMALL), 20, 1);
        int saved = writeUntilAFileEnds(0);
        restartWithoutTheReading(Duration.ofDays(-9));
        saved += writeUntilAFileEnds(1);

        restartWithoutTheReading(Duration.ZERO);
        pass(30);

        assertThat(read(ReadOptions.feed("changes").from(Start.earliest()).untilNow()))
                .hasSize(saved);
    }

    private int writeUntilAFileEnds(int shard) {
        int saved = 0;
        while (!cluster.nodes.stream()
                .allMatch(
                        node -> SimCluster.shardOn(node, shard).logs().history().hasEndedFiles())) {
            world.await(cluster.operator.writer().put("orders", keyIn(shard), world.noise(4_000)));
            saved++;
        }
        pass(1);
        return saved;
    }

    private void restartWithoutTheReading(Duration clockOffset) {
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            node.host.disk().delete("clock");
            node.setClockOffset(clockOffset);
        }
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
    }
}
