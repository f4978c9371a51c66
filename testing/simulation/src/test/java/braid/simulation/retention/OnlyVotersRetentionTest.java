package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard with one voter, in a cluster that has more nodes. The writes stay out of the checked history. */
class OnlyVotersRetentionTest extends Story {
    private static final Duration RETENTION = Duration.ofSeconds(40);
    private static final int SHARDS = 8;

    @Test
    void aSurvivorTrimsThoughTheDeadNodesAreNotRemoved() {
        startWithHistory(3);
        List<String> files = disk().list("history.");
        node(1).destroy();
        node(2).destroy();
        pass(4);
        var admin = cluster.operator.admin();
        world.await(ForcedRecovery.ofAll(admin));
        world.await(admin.previewSettings(RETENTION, null, null).thenCompose(admin::changeSettings));

        await(() -> disk().list("history.").stream().noneMatch(files::contains));
    }

    @Test
    void damagedOnlyCopiesHoldUpNoOtherShardAndGrowOnceTheDamageIsTrimmed() throws IOException {
        startWithHistory(1);
        for (int shard = 0; shard < SHARDS - 1; shard++) {
            disk().flipBit(disk().list("history." + shard + ".").get(0), 3_000);
        }
        cluster.addNode();
        cluster.addNode();
        node(0).listFounders(3);
        node(0).restart();

        pass(25);
        assertThat(cluster.votersOf(0)).hasSize(1);
        assertThat(cluster.votersOf(SHARDS - 1)).hasSize(3);
        await(() -> cluster.isHealthy()
                && IntStream.range(0, SHARDS)
                        .allMatch(shard -> cluster.votersOf(shard).size() == 3));
        await(() -> node(0).counter("history_damaged_shards") == 0);
    }

    private void startWithHistory(int nodes) {
        start(new Plan(nodes, SHARDS, keeping(RETENTION), SMALL), 40, 1);
        for (int i = 0; i < 6 * SHARDS; i++) {
            world.await(cluster.operator.writer().put("orders", keyIn(i % SHARDS), world.noise(5_000)));
        }
        pass(1);
        assertThat(disk().list("history.")).hasSizeGreaterThan(SHARDS);
    }

    private SimDisk disk() {
        return node(0).host.disk();
    }
}
