package braid.recovery.forced;

import static org.assertj.core.api.Assertions.assertThat;

import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes return on folders that the cluster has left behind. Those who know better can be reached, but answer later than a client. */
class SlowSurvivorTest {
    private static final Duration DELAY = Duration.ofMillis(150);

    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGivenUpMajorityAcknowledgesNothingThatTheFeedLacks(boolean networkComesLater) {
        found(3);
        cluster.kill(2);
        cluster.runFor(13_000);
        cluster.kill(0, 1);
        cluster.start(2);
        recover();

        if (networkComesLater) {
            List.of("db0", "db1").forEach(cluster.world.network()::isolate);
        }
        IntStream.of(0, 1).forEach(cluster::start);
        if (networkComesLater) {
            cluster.runFor(5_000);
            cluster.world.network().heal();
        }
        slowDown(2);

        assertNoWriteIsLostThrough(0, 1);
    }

    @Test
    void norDoesAWholeReplicaSetWhileTheCatalogIsDown() {
        found(9);
        cluster.kill(3, 4, 5);
        recover();
        cluster.kill(0, 1, 2);

        slowDown(6, 7, 8);
        IntStream.of(3, 4, 5).forEach(cluster::start);
        cluster.runFor(5_000);

        assertThat(List.of(3, 4, 5))
                .allMatch(node -> cluster.node(node).shards().replicas().electionsWon() == 0);
    }

    @Test
    void norDoNodesThatWerePaused() {
        found(3);
        IntStream.of(0, 1).forEach(node -> cluster.host(node).pause());
        recover();

        slowDown(2);
        IntStream.of(0, 1).forEach(node -> cluster.host(node).resume());

        // Their leaders may still log a write, and then stop to keep it.
        assertThat(writeThrough(0, 1)).isSubsetOf(cluster.readAll("orders"));
    }

    @Test
    void norDoesAnOnlyVoterThatWasPaused() {
        leaveOnlyNodeZero();

        assertItLosesNoWriteAfterAPause();
    }

    /** Before the second pause node 2 was down, and node 1 had yet to be found silent. */
    @Test
    void evenIfThePauseCameWhileItWasAskingAround() {
        leaveOnlyNodeZero();
        cluster.world.network().isolate("db1");
        cluster.host(0).pause();
        cluster.runFor(3_000);
        cluster.host(0).resume();
        cluster.runFor(500);

        assertItLosesNoWriteAfterAPause();
    }

    private void leaveOnlyNodeZero() {
        found(3);
        cluster.kill(1, 2);
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.runFor(3_000);
    }

    private void assertItLosesNoWriteAfterAPause() {
        cluster.host(0).pause();
        cluster.start(2);
        recover();

        slowDown(2);
        cluster.host(0).resume();

        assertThat(writeThrough(0)).isSubsetOf(cluster.readAll("orders"));
    }

    @Test
    void norDoNodesThatWereCutFromEachOtherToo() {
        found(3);
        List.of("db0", "db1").forEach(cluster.world.network()::isolate);
        recover();

        cluster.world.network().heal();
        slowDown(2);

        assertNoWriteIsLostThrough(0, 1);
    }

    @Test
    void aFolderFromWhenItsNodeWasAloneLosesNoWrite() {
        found(1);
        var early = cluster.host(0).disk().copy();
        cluster.growToThree();
        cluster.awaitStatus(status -> status.nodes().size() == 3 && status.healthy());
        cluster.kill(0);
        cluster.runFor(3_000);
        cluster.host(0).disk().restore(early);

        cluster.start(0);

        assertNoWriteIsLostThrough(0);
    }

    private void found(int nodes) {
        cluster = TestCluster.of(nodes);
        cluster.await(cluster.admin.createTable("orders", 48, "", 1));
        cluster.runFor(1_000);
    }

    private void recover() {
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(2).admin()));
        cluster.runFor(1_000);
    }

    private void slowDown(int... nodes) {
        IntStream.of(nodes).forEach(node -> cluster.world.network().delay("db" + node, DELAY));
    }

    private void assertNoWriteIsLostThrough(int... nodes) {
        List<String> acknowledged = writeThrough(nodes);

        assertThat(cluster.refusals).isEmpty();
        cluster.awaitReady();
        assertThat(acknowledged).isNotEmpty().isSubsetOf(cluster.readAll("orders"));
    }

    private List<String> writeThrough(int... nodes) {
        List<String> acknowledged = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            String key = "late" + i;
            var unused = cluster.connect(nodes).writer().put("orders", key, "v").thenRun(() -> acknowledged.add(key));
            cluster.runFor(20);
        }
        cluster.runFor(4_000);
        cluster.world.network().heal();
        cluster.runFor(20_000);
        return acknowledged;
    }
}
