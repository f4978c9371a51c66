package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.model.Stamps;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 was recovered alone, and nodes 0 and 1 went on beside it. The operator then turns to their history. */
class WayBackTest {
    private TestCluster cluster;

    @Test
    void theirLogsRuleOutNoLoss() {
        fork(false);

        restart(0, 1);

        assertThat(cluster.await(admin(0).previewRecovery()))
                .isNotEmpty()
                .allMatch(step -> step.lastTerm() != 0 && step.other() == null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryOfTheCatalogDeletesNoTableOfTheirs(boolean goingBack) throws IOException {
        fork(true);
        if (goingBack) {
            leaveFile("go-back", 0, 1);
        }
        restart(0, 1);

        assertThat(cluster.refusal(admin(0).recover(Catalog.SHARD)))
                .hasMessageContainingAll("payments", "Two histories");

        goBackWholly();
        assertThat(cluster.readAll("payments")).containsExactly("paid");
    }

    @Test
    void unlessTheOperatorGivesItUp() {
        fork(true);
        leaveFile("accept-recovery", 0, 1);
        restart(0, 1);

        cluster.await(admin(0).recoverAll());

        assertThat(cluster.readAll("orders")).hasSize(101);
    }

    @Test
    void theWayBackForAWholeClusterIsRecordedAsARestore() throws IOException {
        fork(false);

        goBackWholly();

        assertThat(cluster.readAll("orders")).hasSize(101).contains("late");
        assertThat(cluster.copy(0).recoveries()).singleElement().matches(Catalog.Recovery::isRestore);
    }

    @Test
    void theirChangesDoNotPassForThoseOfATableThatAnEarlierReleaseHasMadeSince() throws IOException {
        cluster = TestCluster.unstarted(3);
        cluster.loadDisks("0.4.0-recovered-with-table");
        restart(0, 1, 2);
        cluster.world.runUntil(() -> cluster.refusals.size() == 2);
        cluster.kill(0);
        leaveFile("go-back", 1, 2);
        restart(1, 2);

        assertThat(cluster.refusal(admin(1).recover(0))).hasMessageContaining("newer tables");
        cluster.await(admin(1).recover(Catalog.SHARD));
        assertThat(cluster.refusal(admin(1).recover(0))).hasMessageContaining("newer tables");
    }

    @Test
    void aSurvivorThatWentDownInItsTakeoverMayHaveServed() {
        cluster = TestCluster.of(6);
        int shard = cluster.node(5).shards().replicas().shards().get(0);
        cluster.await(cluster.admin.createTable("orders", 48));
        cluster.write("orders", "early", 100);
        cluster.kill(3, 4);
        cluster.runFor(4_000);
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof RecoveryProtocol.TakenOver)) {
                forward.accept(envelope, 0);
            }
        });
        var unfinished = admin(0).recover(shard);
        cluster.world.runUntil(
                () -> cluster.node(5).shards().replicas().status(shard).inTouch());
        cluster.kill(5);
        cluster.world.runUntil(unfinished::isDone);
        restart(3, 4);

        var step = cluster.await(admin(0).previewRecovery(shard));

        assertThat(step.other()).isNull();
        assertThat(step.stamp())
                .isGreaterThan(Stamps.NONE)
                .isLessThanOrEqualTo(cluster.copy(0).recoveries().get(0).stamp());
    }

    /** Ends with all nodes down, after 0 and 1 have stopped for the other history. */
    private void fork(boolean withTable) {
        cluster = TestCluster.of(3);
        cluster.await(cluster.admin.createTable("orders", 48));
        cluster.write("orders", "early", 100);
        cluster.kill(2);
        cluster.runFor(11_000);
        cluster.kill(0, 1);
        restart(2);
        cluster.await(admin(2).recoverAll());
        cluster.await(cluster.connect(2).writer().put("orders", "since", "v"));
        cluster.kill(2);
        restart(0, 1);
        if (withTable) {
            cluster.await(admin(0).createTable("payments", 48));
            cluster.await(cluster.connect(0).writer().put("payments", "paid", "v"));
        }
        cluster.await(cluster.connect(0).writer().put("orders", "late", "v"));
        cluster.start(2);
        cluster.world.runUntil(() -> cluster.refusals.size() == 2);
        cluster.kill(2);
    }

    /** The manual's way. */
    private void goBackWholly() throws IOException {
        cluster.kill(0, 1);
        cluster.wipe(2);
        leaveFile("restored", 0, 1);
        for (int node : new int[] {0, 1}) {
            cluster.host(node).disk().delete("catalog");
        }
        restart(0, 1);
        restart(2);
        cluster.awaitStatus(ClusterStatus::healthy);
    }

    private void leaveFile(String name, int... nodes) {
        for (int node : nodes) {
            cluster.host(node).restart();
            cluster.writeFile(node, name, Bytes.EMPTY);
        }
    }

    private void restart(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(5_000);
    }

    private Admin admin(int node) {
        return cluster.connect(node).admin();
    }
}
