package braid.control.founding;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.control.TestCluster;
import braid.protocol.AdminProtocol.ClusterStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All of the catalog's nodes stop, and one returns with an empty disk. The others need its vote. */
class EmptyReturnTest {
    private final TestCluster cluster = TestCluster.of(6);
    private final List<String> keys;

    EmptyReturnTest() {
        cluster.await(cluster.admin.createTable("orders", 48));
        keys = cluster.write("orders", "key", 100);
        cluster.runFor(1_000);
    }

    @Test
    void itMayHaveANewAddress() {
        cluster.kill(0, 1);
        cluster.wipe(2);
        List<String> founders = List.of("db0:7400", "db1:7400", "db2:7421");

        for (int node = 0; node < 3; node++) {
            cluster.start(cluster.config(node, founders.get(node), founders));
            cluster.runFor(3_000);
        }

        assertResumes();
    }

    @Test
    void allFoundersMayBeGone() {
        IntStream.range(0, 3).forEach(node -> cluster.await(cluster.admin.drain(node)));
        cluster.awaitStatus(ClusterStatus::healthy);
        assertThat(cluster.copy(3).replicasOf(Catalog.SHARD)).containsExactlyInAnyOrder(3, 4, 5);
        cluster.runFor(1_000);
        cluster.kill(0, 1, 2, 3, 4);
        cluster.wipe(5);

        IntStream.of(3, 4, 5).forEach(cluster::start);

        assertResumes();
    }

    private void assertResumes() {
        cluster.runFor(10_000);
        assertThat(cluster.status().available()).isTrue();
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }
}
