package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The longest wait when a node that stays alive is hard to reach. The first node of a replica set leads. Of three nodes the second
 * serves the readers, and of twelve the last is the writers' proxy.
 */
final class FaultWaitsTest extends Story {
    enum Fault {
        NARROW_LINK,
        VERY_NARROW_LINK,
        DELAY,
        CUT_FROM_PEERS
    }

    private Stopwatch stopwatch;

    @ParameterizedTest
    @CsvSource(textBlock = """
            NARROW_LINK, 3, 0
            NARROW_LINK, 3, 1
            NARROW_LINK, 12, 0
            NARROW_LINK, 12, 2
            VERY_NARROW_LINK, 3, 0
            VERY_NARROW_LINK, 12, 0
            VERY_NARROW_LINK, 12, 2
            DELAY, 3, 0
            DELAY, 3, 1
            DELAY, 12, 2
            CUT_FROM_PEERS, 12, 2
            """)
    void nobodyWaitsHalfASecondNorForItsReturn(Fault fault, int nodes, int place) {
        startUnderLoad(nodes);
        var catalog = node(0).node().context().catalog();
        var shards = catalog.shardMap().now().shards();
        SimNode node = node(catalog.replicasOf(shards.get(shards.size() - 1)).get(place));
        stopwatch.enlargeValuesBy(3_000);
        pass(1);

        switch (fault) {
            case NARROW_LINK -> network.hinder(node.name(), 0, 500_000);
            case VERY_NARROW_LINK -> network.hinder(node.name(), 0, 50_000);
            case DELAY -> network.delay(node.name(), Duration.ofMillis(100));
            case CUT_FROM_PEERS -> cutFromPeers(node);
        }

        assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(8))).isLessThan(Duration.ofMillis(500));
        network.heal();
        assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(6))).isLessThan(Duration.ofMillis(100));
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 600, 3_000})
    void aHiccupThatAllNodesShareStartsNoElection(int millis) {
        startUnderLoad(6);
        long elections = sum(node -> node.counter("elections_total"));

        for (SimNode node : cluster.nodes) {
            world.schedule(world.random().nextLong(30_000), node.host::pause);
            world.schedule(millis * 1_000L + world.random().nextLong(120_000), node.host::resume);
        }

        assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(7))).isLessThan(Duration.ofMillis(millis + 500));
        assertThat(sum(node -> node.counter("elections_total"))).isEqualTo(elections);
    }

    private void startUnderLoad(int nodes) {
        start(new Plan(nodes, 12, Policy.DEFAULT, Tuning.DEFAULT).inZones(3).followingLoad(), 2_000, 8);
        pass(3);
        stopwatch = new Stopwatch(this, 4, 3);
        pass(8);
    }
}
