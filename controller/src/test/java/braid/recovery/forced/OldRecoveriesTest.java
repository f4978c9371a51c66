package braid.recovery.forced;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.recovery.ReturningNodes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that have been down since a forced recovery of 0.4.0 return after the upgrade. {@code src/test/releases/record.py} tells how. */
class OldRecoveriesTest {
    private TestCluster cluster;

    @Test
    void theSurvivorOfAnEarlierRecoveryStopsAtEveryStartAndTheClusterKeepsAll() throws IOException {
        load("twice", 3);
        start(0, 2);
        cluster.write("orders", "upgraded", 100);

        for (int round = 0; round < 3; round++) {
            cluster.refusals.clear();
            start(1);
            CompletableFuture<?> write = cluster.connect(1).writer().put("orders", "astray", "v");
            cluster.runFor(10_000);

            assertStopped(1);
            assertThat(write).isNotCompleted();
            cluster.world.runUntil(write::isDone);
        }
        assertSecondRecoveryHolds(300);

        cluster.wipe(1);
        start(1);
        cluster.awaitStatus(ClusterStatus::healthy);
        assertSecondRecoveryHolds(300);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 10_000})
    void theSurvivorOfAnEarlierRecoveryStopsThoughItStartsFirst(int millisEarlier) throws IOException {
        load("twice", 3);

        start(1);
        cluster.runFor(millisEarlier);
        start(0, 2);
        cluster.runFor(20_000);

        assertStopped(1);
        assertSecondRecoveryHolds(200);
    }

    @Test
    void itsHistoryCanBeChosenInstead() throws IOException {
        load("twice", 3);
        start(0, 1, 2);
        cluster.runFor(10_000);

        cluster.wipe(0);
        cluster.wipe(2);
        start(1, 0, 2);
        cluster.awaitStatus(ClusterStatus::healthy);

        assertThat(cluster.readAll("orders")).hasSize(200).contains("abandoned0");
    }

    /** It then takes the cluster's catalog, and only its shards are of another history. */
    @Test
    void theSurvivorOfAnEarlierRecoverySavesItsChangesIfTheCatalogHasBeenRecoveredSince() throws IOException {
        load("twice", 3);
        start(0, 2);
        cluster.write("orders", "upgraded", 100);
        cluster.runFor(2_000);
        cluster.kill(2);
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofShard(cluster.connect(0).admin(), Catalog.SHARD));
        start(2);
        cluster.runFor(10_000);

        start(1);

        assertSavedOn(List.of("abandoned0"), 1);
        assertSecondRecoveryHolds(300);
    }

    @Test
    void givenUpNodesSaveWhatTheyTookBeforeTheyHeardOfTheRecovery() throws IOException {
        load("once", 3);
        start(1, 2);
        cluster.runFor(2_000);
        List<String> later = writeThrough(1);

        start(0);

        assertSavedOn(later, 1, 2);
        cluster.awaitStatus(ClusterStatus::healthy);
        assertThat(cluster.readAll("orders")).hasSize(200).contains("recovered0");
    }

    @Test
    void aReplicaSetWhoseShardsAreNowElsewhereLosesNoWrite() throws IOException {
        load("founders", 6);
        start(0, 1, 2);
        cluster.runFor(8_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        List<String> later = writeThrough(0);

        start(3, 4, 5);
        cluster.runFor(20_000);

        ReturningNodes.await(cluster, 0, 1, 2);
        List<String> found = new ArrayList<>(cluster.readAll("orders"));
        found.addAll(savedOn(0));
        assertThat(found).containsAll(later);
    }

    private void load(String story, int nodes) throws IOException {
        cluster = TestCluster.unstarted(nodes);
        cluster.loadDisks("0.4.0-recovered-" + story);
    }

    private List<String> writeThrough(int node) {
        var writer = cluster.connect(node).writer();
        List<String> keys = IntStream.range(0, 50).mapToObj(i -> "later" + i).toList();
        keys.forEach(key -> cluster.await(writer.put("orders", key, "v")));
        return keys;
    }

    private void assertSavedOn(List<String> keys, int... nodes) {
        ReturningNodes.await(cluster, nodes);
        IntStream.of(nodes).forEach(node -> assertThat(savedOn(node)).containsAll(keys));
    }

    private List<String> savedOn(int node) {
        return ReturningNodes.salvage(cluster, node).keys().values().stream()
                .flatMap(List::stream)
                .toList();
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
    }

    private void assertStopped(int... nodes) {
        assertThat(cluster.refusals)
                .containsOnlyKeys(
                        IntStream.of(nodes).mapToObj(node -> "db" + node).toList());
        assertThat(cluster.refusals.values())
                .allSatisfy(why -> assertThat(why).hasMessageContaining("this node's is kept"));
    }

    private void assertSecondRecoveryHolds(int orders) {
        assertThat(cluster.readAll("orders")).hasSize(orders).contains("first0", "recovered0");
        assertThat(cluster.readAll("newer")).hasSize(100);
        assertThat(cluster.copy(0).feed("abandoned0")).isNull();
    }
}
