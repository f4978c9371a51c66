package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another program fills all disks, and what would free them needs room itself. */
class ReserveTest extends Story {
    private Admin admin;

    @BeforeEach
    void startWithTwoMoreTables() {
        start(new Plan(3, 2, Policy.DEFAULT, tuning(4_096, 64, 1_024, 64 << 10)), 20, 1);
        admin = cluster.operator.admin();
        world.await(admin.createTable("clicks", 20, "", 1));
        world.await(admin.createTable("customers", 20, "", 1));
    }

    @Test
    void aDropFreesTheDisksThoughItsFilesHaveOtherTablesToo() {
        put("customers", 40, 1_000);
        put("clicks", 300, 1_000);
        fillAll();

        world.await(admin.previewDropTable("clicks").thenCompose(admin::dropTable));

        awaitRoom();
        assertThat(read(ReadOptions.feed("customers").from(Start.earliest()).untilNow()))
                .hasSize(41);
    }

    @Test
    void aShorterRetentionFreesTheDisksThoughValuesAreYetToBeFlushed() {
        world.await(admin.keepLatest("customers"));
        put("customers", 40, 10);
        put("clicks", 300, 1_000);
        fillAll();

        world.await(admin.previewSettings(Duration.ofSeconds(10), null, null).thenCompose(admin::changeSettings));

        awaitRoom();
        assertThat(read(ReadOptions.feed("customers").from(Start.snapshot()).untilNow()))
                .hasSize(40);
    }

    @Test
    void aSnapshotIsServedThoughItsValuesAreYetToBeFlushed() {
        world.await(admin.keepLatest("customers"));
        put("customers", 40, 10);
        fillAll();

        assertThat(read(ReadOptions.feed("customers").from(Start.snapshot()).untilNow()))
                .hasSize(40);
        assertThat(areAllFull()).as("writes get none of the reserve").isTrue();
    }

    private void put(String table, int keys, int bytes) {
        IntStream.range(0, keys)
                .forEach(key -> world.await(cluster.operator.writer().put(table, "key" + key, world.noise(bytes))));
    }

    private void fillAll() {
        pass(3);
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        await(this::areAllFull);
        pass(1);
    }

    private boolean areAllFull() {
        return cluster.nodes.stream()
                .allMatch(node -> node.node().shards().replicas().isDiskFull());
    }

    private void awaitRoom() {
        await(() -> cluster.nodes.stream()
                .noneMatch(node -> node.node().shards().replicas().isDiskFull()));
        world.await(cluster.operator.writer().put("customers", "key0", "new"));
    }
}
