package braid.recovery.forced;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.Schema.Holding;
import braid.client.Admin;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.model.ErrorCode;
import braid.testing.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 to 2 are restored from a backup that is older than the other nodes. */
class AddedNodeTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final Admin admin = cluster.admin;
    private final List<String> keys = new ArrayList<>();
    private final List<SimDisk.Image> backup;

    AddedNodeTest() {
        cluster.await(admin.createTable("orders", 48, "", 4));
        keys.addAll(cluster.write("orders", "old", 100));
        cluster.kill(0, 1, 2);
        backup = IntStream.range(0, 3)
                .mapToObj(node -> cluster.host(node).disk().copy())
                .toList();
        start(0, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void thoseWithLostReplicasStopAtEveryStart(int count) {
        int[] added = IntStream.range(3, 3 + count).toArray();
        add(added);
        cluster.kill(added);
        restore();

        for (int round = 0; round < 3; round++) {
            start(added);
            assertThat(cluster.refusals).hasSize(count);
            assertThat(cluster.refusals.values()).allMatch(refusal -> refusal.code() == ErrorCode.WRONG_CLUSTER);
            assertThat(cluster.refusals.get("db3")).hasMessageContainingAll("history 'first'", "'second'");
            cluster.refusals.clear();
            cluster.kill(added);
        }
        IntStream.of(added).forEach(cluster::wipe);
        start(added);
        assertSound(3 + count);
    }

    @Test
    void oneThatWasPausedStopsToo() {
        add(3);
        cluster.host(3).pause();
        restore();
        cluster.host(3).resume();
        cluster.runFor(15_000);

        assertThat(cluster.refusals.remove("db3")).hasMessageContaining("history 'first'");
        assertSound(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrainedOneStopsTooAndJoinsOnAnEmptyFolder(boolean paused) {
        add(3);
        cluster.await(admin.drain(3));
        cluster.runFor(30_000);
        if (paused) {
            cluster.host(3).pause();
            restore();
            cluster.host(3).resume();
        } else {
            cluster.kill(3);
            restore();
            start(3);
        }
        cluster.runFor(15_000);
        assertThat(cluster.refusals.remove("db3")).hasMessageContaining("history 'first'");

        cluster.wipe(3);
        start(3);

        assertSound(4);
    }

    @Test
    void oneThatJoinedAfterTheRestoreGoesOnThoughItLosesItsCatalog() throws Exception {
        restore();
        keys.addAll(add(3));
        cluster.kill(3);
        cluster.host(3).disk().delete("catalog");
        start(3);

        assertSound(4);
    }

    @Test
    void oneThatALaterRecoveryOfTheCatalogForgetsGoesOn() {
        restore();
        cluster.kill(0);
        start(3);
        cluster.runFor(60_000);
        keys.addAll(cluster.write("orders", "later", 200));
        assertThat(cluster.node(3).shards().all()).hasSizeGreaterThan(1);
        cluster.kill(1, 2, 3);
        start(0);
        cluster.await(ForcedRecovery.ofShard(admin, Catalog.SHARD));
        assertThat(cluster.copy(0).member(3)).isNull();
        start(3);
        start(1, 2);

        assertSound(4);
    }

    /** Returns the keys that are written once the nodes have replicas. */
    private List<String> add(int... nodes) {
        start(nodes);
        cluster.runFor(30_000);
        cluster.awaitReady();
        IntStream.of(nodes).forEach(node -> assertThat(shardsOn(node)).isNotEmpty());
        return cluster.write("orders", "later", 200);
    }

    private List<Integer> shardsOn(int node) {
        return cluster.copy(0).holdings().stream()
                .filter(holding ->
                        holding.shard() != Catalog.SHARD && holding.nodes().contains(node))
                .map(Holding::shard)
                .toList();
    }

    private void restore() {
        cluster.kill(0, 1, 2);
        IntStream.range(0, 3).forEach(node -> cluster.host(node).disk().copyIn(backup.get(node)));
        cluster.nameRestore("second", 0, 1, 2);
        start(0, 1, 2);
        var writer = cluster.connect(0, 1, 2).writer();
        for (int i = 0; i < 50; i++) {
            cluster.await(writer.put("orders", "new" + i, "v"));
            keys.add("new" + i);
        }
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(10_000);
    }

    private void assertSound(int nodes) {
        cluster.runFor(30_000);
        cluster.awaitReady();
        assertThat(cluster.refusals).isEmpty();
        assertThat(cluster.copy(0).nodes()).isEqualTo(nodes);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }
}
