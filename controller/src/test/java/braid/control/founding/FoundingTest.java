package braid.control.founding;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.catalog.Edition;
import braid.catalog.Fact;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.metadata.ControlProtocol.Poll;
import braid.metadata.ControlProtocol.Reports;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.wire.Bytes;
import braid.wire.Envelope;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 30})
    void clusterOfAnySizeFormsAndCarriesChanges(int size) {
        TestCluster cluster = TestCluster.of(size);
        cluster.await(cluster.admin.createTable("orders", 100));
        List<String> keys = cluster.write("orders", "k", 200);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void shardsArePlacedAndTablesMadeOnlyOnceEveryNodeHasJoined() {
        TestCluster cluster = TestCluster.unstarted(6);
        foundWithOnly(cluster, 5, 6);
        CompletableFuture<Feed> table = cluster.admin.createTable("orders", 10);
        cluster.runFor(5000);

        assertThat(table).isNotDone();
        assertThat(cluster.status().problems()).contains("The cluster is waiting for its nodes: 5 of 6 have joined.");
        cluster.start(5);
        assertThat(cluster.await(table).shards()).isEqualTo(12);
    }

    @Test
    void nodesThatJoinOutOfOrderDoNotGoFromParentToParent() {
        TestCluster cluster = TestCluster.unstarted(90);
        Map<String, Set<String>> polled = new TreeMap<>();
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Poll
                    && !List.of("db0", "db1", "db2").contains(to)) {
                polled.computeIfAbsent(from, key -> new TreeSet<>()).add(to);
            }
            forward.accept(envelope, 0);
        });
        foundWithOnly(cluster, 3, 90);
        for (int i = 1; i <= 87; i++) {
            cluster.start(3 + i * 37 % 87);
            cluster.runFor(50);
        }
        cluster.awaitReady();

        assertThat(polled).hasSize(63);
        assertThat(polled.values()).allMatch(parents -> parents.size() <= 3);
    }

    @Test
    void clusterFormsThoughNoSurveyFindsEveryNode() {
        TestCluster cluster = TestCluster.unstarted(6);
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            long late = cluster.world.nowMicros() / 1_000_000 % 2;
            if (envelope.message() instanceof Reports all) {
                Reports some = new Reports(all.reports().stream()
                        .filter(report -> report.node() % 2 != late)
                        .toList());
                forward.accept(new Envelope(envelope.call(), some), 0);
            } else {
                forward.accept(envelope, 0);
            }
        });
        IntStream.range(0, 6).forEach(cluster::start);
        cluster.init();

        assertThat(cluster.await(cluster.admin.createTable("orders", 10)).shards())
                .isEqualTo(12);
    }

    @Test
    void wholeClusterReturnsFromAPowerCutThoughAFounderLostItsDisk() {
        TestCluster cluster = TestCluster.of(6);
        cluster.await(cluster.admin.createTable("orders", 100));
        List<String> keys = cluster.write("orders", "k", 200);
        long id = cluster.status().cluster();

        IntStream.range(0, 6).forEach(node -> cluster.host(node).crash());
        cluster.host(0).disk().wipe();
        IntStream.range(0, 6).forEach(cluster::start);

        assertThat(cluster.awaitReady().cluster()).isEqualTo(id);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void clusterWhoseFoundersAreAllGoneIsRecoveredAndTakesNewNodesThroughOthers() {
        TestCluster cluster = TestCluster.of(6);
        cluster.await(cluster.admin.createTable("orders", 100));
        cluster.runFor(1000);
        cluster.kill(0, 1, 2);

        IntStream.range(Catalog.SHARD, 6).forEach(shard -> cluster.await(ForcedRecovery.ofShard(cluster.admin, shard)));
        IntStream.range(0, 3).forEach(node -> cluster.await(cluster.admin.remove(node)));
        cluster.start(cluster.host(6), cluster.config(6, "db6:7400", List.of("db3:7400", "db4:7400", "db5:7400")));

        cluster.awaitStatus(now ->
                now.healthy() && now.nodes().size() == 4 && now.nodes().get(3).replicas() > 0);
        List<String> keys = cluster.write("orders", "k", 200);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void twoFoundersWithEmptyDisksWaitForTheOperatorAndFoundNothing() {
        TestCluster cluster = TestCluster.of(3);
        long id = cluster.status().cluster();
        cluster.runFor(1000);
        cluster.kill(2);
        cluster.wipe(0);
        cluster.wipe(1);
        cluster.start(0);
        cluster.start(1);
        cluster.runFor(3000);
        cluster.start(2);
        cluster.runFor(10_000);

        ClusterStatus status = cluster.status();
        assertThat(status.cluster()).isEqualTo(id);
        assertThat(status.shards()).hasSize(13).allMatch(shard -> shard.leader() == -1);
    }

    @Test
    void copyFromBeforeTheFirstElectionDoesNotStartASecondHistory() {
        TestCluster cluster = TestCluster.unstarted(6);
        IntStream.range(0, 6).forEach(cluster::start);
        var unused = cluster.admin.initCluster();
        cluster.world.runUntil(() -> cluster.copy(0).foundingShards() > 0);
        List<Fact> unformed = cluster.copy(0).factsAfter(Edition.NONE);
        cluster.await(cluster.admin.createTable("orders", 100));
        cluster.write("orders", "k", 200);

        cluster.kill(0, 1, 2);
        for (int node : List.of(3, 4, 5)) {
            cluster.wipe(node);
            cluster.plantCopy(node, unformed);
        }
        IntStream.of(3, 4, 5).forEach(cluster::start);
        cluster.runFor(5000);
        IntStream.of(0, 1, 2).forEach(cluster::start);
        cluster.runFor(5000);

        assertThat(cluster.status().shards())
                .filteredOn(shard -> shard.shard() >= 6)
                .hasSize(6)
                .allMatch(shard -> shard.leader() == -1);
    }

    @Test
    void secondLiveNodeWithTheSameIdIsRefusedAndHarmsNothing() {
        TestCluster cluster = TestCluster.of(4);
        cluster.start(cluster.world.host("twin"), cluster.config(1, "twin:7400", cluster.founders()));

        cluster.world.runUntil(() -> !cluster.refusals.isEmpty());
        assertThat(cluster.refusals).containsOnlyKeys("twin");
        assertThat(cluster.refusals.get("twin")).hasMessageContaining("Node 1 is already running at db1:7400");
        assertThat(cluster.status().healthy()).isTrue();
    }

    @Test
    void diskOfAnotherNodeIsRefused() {
        TestCluster cluster = TestCluster.of(4);
        cluster.kill(3);

        assertThatThrownBy(() -> cluster.start(cluster.host(3), cluster.config(7, "db3:7400", cluster.founders())))
                .hasMessageContaining("belongs to node 3, not to node 7");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void diskOfAnotherClusterIsRefused(int node) {
        TestCluster cluster = TestCluster.of(4, 1);
        cluster.wipe(node);
        cluster.plantCopy(node, TestCluster.of(4, 2).copy(0).factsAfter(Edition.NONE));
        cluster.start(node);
        cluster.runFor(10_000);

        assertThat(cluster.refusals).containsOnlyKeys("db" + node);
        assertThat(requireNonNull(cluster.refusals.get("db" + node)).code()).isEqualTo(ErrorCode.WRONG_CLUSTER);
    }

    @Test
    void damagedCopyIsFetchedAgain() {
        TestCluster cluster = TestCluster.of(4);
        cluster.await(cluster.admin.createTable("orders", 100));
        cluster.runFor(1000);
        cluster.kill(3);
        byte[] file = cluster.readFile(3, "catalog").copy();
        file[file.length / 2] ^= 1;
        cluster.writeFile(3, "catalog", Bytes.of(file));
        cluster.start(3);

        assertThat(cluster.copy(3).cluster()).isZero();
        cluster.awaitReady();
        assertThat(cluster.copy(3).feed("orders")).isNotNull();
    }

    /** The other nodes stop once they have called the founders, and before they can join. */
    private static void foundWithOnly(TestCluster cluster, int running, int size) {
        IntStream.range(0, size).forEach(cluster::start);
        cluster.runFor(5000);
        IntStream.range(running, size).forEach(cluster::kill);
        cluster.init();
    }
}
