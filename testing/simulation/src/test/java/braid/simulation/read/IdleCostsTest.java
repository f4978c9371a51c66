package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A checkpoint here is several times the size of a window, so saving one with each would multiply the bytes written. */
class IdleCostsTest extends Story {
    private long bytesWithNothingIdle;

    @BeforeEach
    void measureWithNothingIdle() {
        start(new Plan(3, 1, Policy.DEFAULT, tuning(4_096, 64, 1_024, 64 << 10)), 100_000, 1);
        bytesWithNothingIdle = bytesWrittenForALoad();
    }

    @Test
    void idlePartitionsAddLittleToTheBytesWritten() {
        save(3_000, i -> "idle" + i);

        assertThat(bytesWrittenForALoad()).isLessThan(bytesWithNothingIdle * 5 / 4);
    }

    @Test
    void idleGroupsAddLittleToTheBytesWritten() {
        for (int group = 0; group < 300; group++) {
            world.await(cluster.operator.groups().checkpoints("idle" + group, changes.name(), Start.earliest()));
        }

        assertThat(bytesWrittenForALoad()).isLessThan(bytesWithNothingIdle * 5 / 4);
    }

    @Test
    void windowsThatNoCheckpointCoversSurviveAPowerCut() {
        save(3_000, i -> "idle" + i);
        for (int cut = 0; cut < 5; cut++) {
            load(30);
            cluster.nodes.forEach(SimNode::restart);
            awaitHealth();
        }

        assertThat(readToEnd(reader(0)).changes).hasSameSizeAs(cluster.history.writes());
    }

    /** The first load lets the journal grow to its size. */
    private long bytesWrittenForALoad() {
        load(300);
        long before = sum(node -> node.host.disk().bytesWritten());
        load(600);
        return sum(node -> node.host.disk().bytesWritten()) - before;
    }

    private void load(int rounds) {
        for (int round = 0; round < rounds; round++) {
            IntStream.range(0, 4).forEach(key -> writer.write(orders, "busy" + key, world.noise(500)));
            world.runUntil(writer::isDone);
        }
        pass(1);
    }
}
