package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.control.settings.ClusterRetentionTest;
import braid.protocol.AdminProtocol.NodeStatus;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullClusterTest {
    private static final Policy WEEK = new Policy(Duration.ofDays(7), 0, Policy.DEFAULT.replaceAfter());

    private final TestCluster cluster = TestCluster.unstarted(3);

    /** The writer's backlog is many times the room that a trim makes, and must not take the room for the next trim. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3_000, 15_000, 80_000})
    void aShorterRetentionFreesDisksThatAreAllFull(int freeBytes) {
        ClusterRetentionTest.form(cluster, WEEK, WEEK, WEEK);
        cluster.runFor(2_000);
        IntStream.range(0, 3).forEach(node -> cluster.host(node).disk().fill(freeBytes));
        byte[] noise = new byte[100];
        for (int write = 0; write < 10_000; write++) {
            cluster.world.random().nextBytes(noise);
            var unused = cluster.client
                    .writer()
                    .put("orders", "key" + write, HexFormat.of().formatHex(noise));
            if (write % 100 == 0) {
                cluster.runFor(50);
            }
        }
        cluster.awaitStatus(status -> status.nodes().stream().anyMatch(NodeStatus::diskFull));
        List<String> files = cluster.host(0).disk().list("history.");

        cluster.await(cluster.admin.changeSettings(
                cluster.await(cluster.admin.previewSettings(Duration.ofSeconds(2), null, null))));
        cluster.runFor(10_000);

        assertThat(cluster.host(0).disk().list("history.")).doesNotContainAnyElementsOf(files);
    }
}
