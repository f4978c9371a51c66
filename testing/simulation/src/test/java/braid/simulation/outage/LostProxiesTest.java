package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimWriter;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every proxy and every standby is a third replica, so all can be lost while each shard has its majority. */
final class LostProxiesTest extends Story {
    private static final int NODES = 99;

    @Test
    void writesGoOnWhenAllThirdReplicasFallSilent() {
        start(new Plan(NODES, NODES, Policy.DEFAULT, SMALL).inZones(3), 5_000, 12);
        List<SimWriter> writers =
                Stream.generate(() -> new SimWriter(cluster)).limit(8).toList();
        for (int second = 0; second < 25; second++) { // Until unused links have closed.
            writeAll(writers);
            pass(1);
        }

        network.splitOff(IntStream.range(0, NODES)
                .mapToObj(shard -> cluster.replicasOf(shard).get(2).name())
                .distinct()
                .toList());

        assertThat(writeAll(writers)).isLessThan(Duration.ofSeconds(3));
    }

    private Duration writeAll(List<SimWriter> writers) {
        writers.forEach(each -> IntStream.range(0, 5)
                .forEach(i -> each.write(orders, "key" + world.random().nextInt(999), "value")));
        return await(() -> writers.stream().allMatch(SimWriter::isDone));
    }
}
