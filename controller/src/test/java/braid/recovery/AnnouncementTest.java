package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog.Recovery;
import braid.control.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One replica set of two starts from copies, while the other runs on. */
class AnnouncementTest {
    private final TestCluster cluster = TestCluster.of(6);

    AnnouncementTest() {
        cluster.await(cluster.admin.createTable("orders", 48));
        cluster.write("orders", "key", 200);
        cluster.kill(3, 4, 5);
        for (int node : List.of(3, 4, 5)) {
            cluster.host(node).disk().copyIn(cluster.host(node).disk().copy());
            cluster.start(node);
        }
        cluster.runFor(5_000);
    }

    @Test
    void thePreviewShowsHowFarBackTheRecordGoes() {
        long previewed = cluster.await(cluster.admin.previewRestore()).stamp();
        cluster.await(cluster.admin.recordRestore());

        assertThat(cluster.copy(0).recoveries()).map(Recovery::stamp).containsExactly(previewed);
    }
}
