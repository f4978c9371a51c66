package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import org.junit.jupiter.api.Test;

/** Links that carry far less than is sent. */
final class NarrowLinksTest extends Story {
    @Test
    void aSmallWriteIsSavedBesideAFloodThatFillsTheLinksBetweenNodes() {
        start(new Plan(3, 2, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        cluster.createTable("quiet", 20, "");
        cluster.nodes.forEach(node -> network.hinder(node.name(), 0, 3_000_000));
        String value = world.noise(100_000);
        for (int i = 0; i < 100; i++) {
            var flood = cluster.client(cluster.newHost("flood")).writer();
            for (int write = 0; write < 4; write++) {
                var unused = flood.put("orders", keyIn(write % 2), value);
            }
        }
        pass(5);

        var small = cluster.operator.writer().put("quiet", "key", "value");
        pass(20);

        assertThat(small).isCompleted();
    }
}
