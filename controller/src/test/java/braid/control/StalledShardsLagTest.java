package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.group.GroupRouter;
import braid.protocol.GroupProtocol.GroupStatus;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The lag of a group that is measured in many steps, while half the shards have no majority. */
class StalledShardsLagTest {
    @Test
    void theOtherShardsStreamsAreShownInTime() {
        TestCluster cluster = TestCluster.of(6);
        cluster.await(cluster.admin.createTable("wide", 8192, "", 8));
        cluster.await(cluster.admin.resize("wide", 4096));
        var catalog = cluster.copy(0);
        String group = IntStream.range(0, 100)
                .mapToObj(i -> "team" + i)
                .filter(name -> catalog.replicasOf(GroupRouter.shardOf(name, catalog.foundingShards()))
                        .contains(0))
                .findFirst()
                .orElseThrow();
        var groups = cluster.connect(0).groups();
        cluster.await(groups.checkpoints(group, "wide", Start.latest()));
        cluster.kill(4, 5);
        cluster.runFor(10_000);

        GroupStatus status = cluster.await(groups.show(group));

        assertThat(status.streams())
                .hasSize(4096)
                .anyMatch(stream -> stream.lag().problem().isEmpty())
                .anyMatch(stream -> !stream.lag().problem().isEmpty());
    }
}
