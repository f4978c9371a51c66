package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.control.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All three nodes have copies for folders, and one is late for the restore. */
class LatecomersTest {
    private final TestCluster cluster = TestCluster.of(3);

    LatecomersTest() {
        cluster.await(cluster.admin.createTable("orders", 48, "", 1));
    }

    @Test
    void anAnnouncementIsRefusedUntilTheOnlyFounderRuns() {
        cluster.kill(0);
        cluster.runFor(13_000);
        copyFolders();
        startWithOneFounder(1, 2);

        assertThat(cluster.refusal(cluster.admin.recordRestore())).hasMessageContainingAll("[0]", "cluster.founders");
        assertThat(cluster.copy(1).recoveries()).isEmpty();

        startWithOneFounder(0);
        assertAnAnnouncementKeepsAll();
    }

    @Test
    void aFounderWithoutReplicasThatMissedTheAnnouncementStopsOnlyItself() {
        cluster.start(3);
        cluster.awaitStatus(status -> status.nodes().size() == 4 && status.healthy());
        cluster.await(cluster.admin.drain(0));
        cluster.world.runUntil(() -> cluster.node(0).shards().all().isEmpty());
        cluster.runFor(2_000);
        cluster.kill(3);
        copyFolders();
        cluster.host(3).disk().copyIn(cluster.host(3).disk().copy());
        startWithOneFounder(1, 2, 3);
        cluster.await(cluster.admin.recordRestore());
        List<String> written = cluster.write("orders", "new", 10);

        startWithOneFounder(0);

        assertThat(cluster.refusals).containsOnlyKeys("db0");
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(written);
    }

    @Test
    void anAnnouncementIsRefusedWhileADiskHangs() {
        copyFolders();
        start(0, 1, 2);
        cluster.host(2).disk().setStalled(true);
        cluster.runFor(12_000);

        assertThat(cluster.refusal(cluster.connect(0).admin().recordRestore())).hasMessageContainingAll("[2]", "disks");
        assertThat(cluster.copy(0).recoveries()).isEmpty();

        cluster.host(2).disk().setStalled(false);
        assertAnAnnouncementKeepsAll();
    }

    @Test
    void aReaderWaitsForTheServerThatItWasGiven() {
        Reader reader = cluster.await(
                cluster.connect(0).openReader(ReadOptions.feed("orders").from(Start.earliest())));
        cluster.runFor(1_000);
        copyFolders();
        cluster.nameRestore("monday", 0, 1, 2);
        start(1, 2);
        cluster.runFor(40_000);
        start(0);
        List<String> written = cluster.write("orders", "new", 10);

        List<String> read = new ArrayList<>();
        cluster.world.runUntil(() -> {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                batch.forEach(change -> read.add(change.keyText()));
            }
            return read.size() >= written.size();
        });
        assertThat(read).containsExactlyInAnyOrderElementsOf(written);
    }

    @Test
    void aBackupThatIsNamedAgainStopsAndAsksForAnEmptyFolder() {
        copyFolders();
        var backup = cluster.host(2).disk().copy();
        cluster.nameRestore("monday", 0, 1, 2);
        start(0, 1, 2);
        cluster.write("orders", "new", 10);
        cluster.kill(2);
        cluster.host(2).disk().copyIn(backup);
        cluster.nameRestore("monday", 2);
        start(2);

        assertThat(cluster.refusals).containsOnlyKeys("db2");
        assertThat(cluster.refusals.get("db2")).hasMessageContaining("start on an empty one");
    }

    private void copyFolders() {
        for (int node = 0; node < 3; node++) {
            cluster.kill(node);
            cluster.host(node).disk().copyIn(cluster.host(node).disk().copy());
        }
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(10_000);
    }

    private void startWithOneFounder(int... nodes) {
        List<String> addresses = cluster.founders();
        for (int node : nodes) {
            cluster.start(cluster.config(node, "db" + node + ":7400", addresses.subList(0, 1)));
        }
        cluster.runFor(10_000);
    }

    private void assertAnAnnouncementKeepsAll() {
        cluster.await(cluster.admin.recordRestore());
        cluster.runFor(10_000);
        assertThat(cluster.refusals).isEmpty();
        cluster.awaitReady();
    }
}
