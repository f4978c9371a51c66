package braid.recovery.restore;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog.Recovery;
import braid.control.TestCluster;
import braid.wire.Bytes;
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

    @Test
    void shardsThatHaveRunSinceTheFoundingAreSpared() {
        cluster.await(cluster.admin.recordRestore());

        Recovery restore = cluster.copy(0).recoveries().get(0);
        for (int shard = 0; shard < cluster.copy(0).foundingShards(); shard++) {
            assertThat(restore.concerns(shard))
                    .isEqualTo(cluster.copy(0).replicasOf(shard).contains(3));
        }
    }

    @Test
    void anOperatorsFileIsNotTakenForAnOldAnchor() {
        List<String> names = List.of("anchor.bak", "anchor.3.txt", "anchor.4.txt");
        names.forEach(name -> cluster.writeFile(0, name, Bytes.utf8("mine")));

        for (int start = 0; start < 3; start++) {
            cluster.kill(0);
            cluster.start(0);
            cluster.runFor(1_000);
        }

        assertThat(cluster.host(0).disk().list("anchor.")).containsAll(names).hasSize(names.size() + 2);
    }
}
