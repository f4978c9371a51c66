package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers send far more than the links between nodes carry. */
final class NarrowLinksTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {2_000_000, 3_000_000})
    void aSmallWriteIsSavedBesideAFloodThatFillsTheLinksBetweenNodes(int bytesPerSecond) {
        start(new Plan(3, 2, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        cluster.createTable("quiet", 20, "");
        cluster.nodes.forEach(node -> network.hinder(node.name(), 0, bytesPerSecond));
        String value = world.noise(100_000);
        List<CompletableFuture<?>> large = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            var flood = cluster.client(cluster.newHost("flood")).writer();
            for (int write = 0; write < 4; write++) {
                large.add(flood.put("orders", keyIn(write % 2), value));
            }
        }
        pass(5);

        var small = cluster.operator.writer().put("quiet", "key", "value");
        pass(20);

        assertThat(small).isCompleted();
        pass(35);
        assertThat(CompletableFuture.allOf(large.toArray(CompletableFuture[]::new)))
                .isCompleted();
    }
}
