package braid.control.founding;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.control.TestCluster;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.testing.SimDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A founder with an empty disk, or with another cluster's, does not become a second cluster beside a living one. */
class SecondClusterTest {
    @Test
    void onlyFounderOfAClusterThatHasGrownRejoinsItOnAnEmptyDisk() {
        TestCluster cluster = TestCluster.of(1);
        cluster.await(cluster.admin.createTable("orders", 100));
        List<String> keys = cluster.write("orders", "k", 200);
        cluster.growToThree();
        long id = cluster.awaitStatus(now -> now.healthy()
                        && now.shards().stream()
                                .allMatch(shard -> shard.replicas().size() == 3))
                .cluster();

        cluster.host(0).crash();
        cluster.host(0).disk().wipe();
        cluster.runFor(30_000);
        cluster.start(0);
        cluster.runFor(5000);

        assertThat(cluster.copy(0).cluster()).isEqualTo(id);
        assertThat(cluster.awaitReady().nodes()).hasSize(3);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void allFoundersOnEmptyDisksJoinTheNodesThatAreLeft() {
        TestCluster cluster = TestCluster.of(6);
        cluster.await(cluster.admin.createTable("orders", 100));
        long id = cluster.status().cluster();
        cluster.runFor(1000);

        IntStream.range(0, 3).forEach(cluster::wipe);
        cluster.runFor(30_000);
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.runFor(10_000);

        assertThat(cluster.refusals).isEmpty();
        assertThat(IntStream.range(0, 6)).allMatch(node -> cluster.copy(node).cluster() == id);
        assertThat(cluster.copy(0).feed("orders")).isNotNull();
    }

    @Test
    void foundersThatHoldNothingAreStillCalledOnEmptyDisks() {
        TestCluster cluster = TestCluster.of(6);
        long id = cluster.status().cluster();
        for (int node = 0; node < 3; node++) {
            int founder = node;
            cluster.await(cluster.admin.drain(founder));
            cluster.awaitStatus(now -> now.healthy()
                    && now.shards().stream().noneMatch(shard -> shard.replicas().contains(founder)));
        }
        IntStream.range(0, 3).forEach(cluster::wipe);
        cluster.runFor(600_000);

        IntStream.range(0, 3).forEach(cluster::start);
        cluster.runFor(10_000);

        assertThat(IntStream.range(0, 6)).allMatch(node -> cluster.copy(node).cluster() == id);
    }

    @Test
    void foundersThatWereGivenUpAreStillCalledOnEmptyDisks() {
        TestCluster cluster = TestCluster.of(6);
        long id = cluster.status().cluster();
        for (int node = 0; node < 3; node++) {
            int founder = node;
            cluster.wipe(founder);
            cluster.runFor(400_000);
            assertThat(cluster.copy(5).holdings())
                    .noneMatch(holding -> holding.nodes().contains(founder));
        }

        IntStream.range(0, 3).forEach(cluster::start);
        cluster.runFor(10_000);

        assertThat(IntStream.range(0, 6)).allMatch(node -> cluster.copy(node).cluster() == id);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesThatHaveLostTheirCopiesJoinNoNewCluster(boolean foundersFirst) {
        TestCluster cluster = TestCluster.of(6);
        long id = cluster.status().cluster();
        cluster.runFor(1000);
        IntStream.range(0, 3).forEach(cluster::wipe);
        cluster.kill(3, 4, 5);
        IntStream.range(3, 6).forEach(node -> cluster.host(node).disk().delete("catalog"));

        IntStream.range(0, 3).forEach(cluster::start);
        cluster.runFor(foundersFirst ? 4000 : 500);
        IntStream.range(3, 6).forEach(cluster::start);
        cluster.runFor(20_000);

        assertThat(cluster.refusals).isEmpty();
        assertThat(IntStream.range(0, 6).mapToLong(node -> cluster.copy(node).cluster()))
                .isSubsetOf(0L, id);
    }

    @Test
    void emptyFounderFindsItsClusterThoughTheOtherFoundersAreRemoved() {
        TestCluster cluster = TestCluster.of(6);
        long id = cluster.status().cluster();
        for (int node : List.of(1, 2)) {
            cluster.await(cluster.admin.remove(node));
            cluster.kill(node);
        }
        cluster.awaitReady();

        cluster.wipe(0);
        cluster.start(0);

        assertThat(cluster.awaitStatus(ClusterStatus::healthy).cluster()).isEqualTo(id);
        assertThat(cluster.copy(0).cluster()).isEqualTo(id);
    }

    @Test
    void folderOfAClusterOfOneServesNobodyAndStopsOnceTheFoundersAnswer() {
        TestCluster trial = TestCluster.of(1);
        trial.await(trial.admin.createTable("orders", 100));
        trial.runFor(1000);
        trial.kill(0);
        SimDisk.Image folder = trial.host(0).disk().copy();
        TestCluster cluster = TestCluster.of(3);
        cluster.runFor(1000);
        cluster.host(0).crash();
        cluster.host(0).disk().restore(folder);
        List.of("db1", "db2").forEach(other -> cluster.world.network().cut("db0", other));

        cluster.start(0);
        CompletableFuture<?> write = cluster.connect(0).writer().put("orders", "k", "v");
        cluster.runFor(10_000);
        assertThat(write).isNotDone();
        assertThat(cluster.await(cluster.node(0).monitor().readiness()).reasons())
                .anyMatch(reason -> reason.contains("cluster.founders"));
        cluster.world.network().heal();
        cluster.runFor(3000);

        assertThat(cluster.refusals).containsOnlyKeys("db0");
        assertThat(requireNonNull(cluster.refusals.get("db0")).code()).isEqualTo(ErrorCode.WRONG_CLUSTER);
    }

    @Test
    void clusterOfOneMayRestartWithTheFoundersThatItIsAboutToGet() {
        TestCluster cluster = TestCluster.of(1);
        cluster.await(cluster.admin.createTable("orders", 100));
        List<String> keys = cluster.write("orders", "k", 200);
        cluster.runFor(1000);
        cluster.kill(0);

        List<String> founders =
                IntStream.range(0, 3).mapToObj(TestCluster::address).toList();
        IntStream.range(0, 3).forEach(node -> cluster.start(cluster.config(node, founders.get(node), founders)));

        cluster.awaitStatus(now -> now.healthy() && now.nodes().size() == 3);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }
}
