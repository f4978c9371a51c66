package braid.control.founding;

import static org.assertj.core.api.Assertions.assertThat;

import braid.control.TestCluster;
import braid.metadata.ControlProtocol.StartCatalog;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.FoundingProtocol.Founded;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the operator's command founds a cluster, and it founds no second one. */
class InitTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void emptyNodesWaitForTheCommandAndSaySo(int size) {
        TestCluster cluster = started(size);
        cluster.runFor(60_000);

        assertNoCluster(cluster, size);
        for (int node = 0; node < size; node++) {
            assertThat(cluster.await(cluster.connect(node).admin().status()).problems())
                    .singleElement()
                    .asString()
                    .contains("braid cluster init");
        }

        Founded founded = cluster.await(cluster.connect(size - 1).admin().initCluster());

        assertThat(founded).isEqualTo(new Founded(cluster.awaitReady().cluster(), true));
    }

    @Test
    void aRepeatChangesNothingAlsoWhileFoundersAreDownOrEmpty() {
        TestCluster cluster = TestCluster.of(4);
        Founded existing = new Founded(cluster.status().cluster(), false);
        assertThat(cluster.init()).isEqualTo(existing);
        cluster.runFor(1000);

        IntStream.range(0, 3).forEach(cluster::wipe);
        assertThat(cluster.init()).isEqualTo(existing);

        IntStream.range(0, 3).forEach(cluster::start);
        assertThat(cluster.await(cluster.connect(0).admin().initCluster())).isEqualTo(existing);
    }

    @Test
    void commandsAtTheSameTimeFoundOneCluster() {
        TestCluster cluster = started(4);
        List<CompletableFuture<Founded>> commands = IntStream.range(0, 4)
                .mapToObj(node -> cluster.connect(node).admin().initCluster())
                .toList();

        assertThat(commands.stream().map(cluster::await).map(Founded::cluster))
                .containsOnly(cluster.awaitReady().cluster());
    }

    @Test
    void emptyFoundersRefuseItWhileAnotherNodeIsDownAndJoinThatNodeLater() {
        TestCluster cluster = TestCluster.of(4);
        long id = cluster.status().cluster();
        cluster.runFor(1000);
        cluster.kill(3);
        IntStream.range(0, 3).forEach(cluster::wipe);
        IntStream.range(0, 3).forEach(cluster::start);

        assertThat(cluster.refusal(cluster.connect(0).admin().initCluster()))
                .hasMessageContaining("Only 3 of the 4 nodes");
        assertNoCluster(cluster, 3);

        cluster.start(3);
        cluster.runFor(10_000);
        assertThat(IntStream.range(0, 4)).allMatch(node -> cluster.copy(node).cluster() == id);
    }

    @Test
    void itIsRefusedOnceANodeWithDataButNoCatalogHasCalled() {
        TestCluster cluster = TestCluster.of(3);
        cluster.start(3);
        long id = cluster.awaitStatus(now -> now.healthy() && now.nodes().size() == 4)
                .cluster();
        cluster.runFor(1000);
        cluster.kill(3);
        cluster.host(3).disk().delete("catalog");
        IntStream.range(0, 3).forEach(cluster::wipe);
        IntStream.range(0, 4).forEach(cluster::start);

        BraidException refusal = cluster.refusal(cluster.connect(0).admin().initCluster());

        assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(refusal).hasMessageContaining("Node 3 has data of cluster %x", id);
        assertNoCluster(cluster, 4);
    }

    @Test
    void aRefusedCommandHasNoEffectLater() {
        TestCluster cluster = TestCluster.unstarted(3);
        cluster.start(0);
        cluster.start(1);

        assertThat(cluster.refusal(cluster.connect(0).admin().initCluster()))
                .hasMessageContaining("no answer from the founders at [db2:7400]");

        cluster.start(2);
        cluster.runFor(30_000);
        assertNoCluster(cluster, 3);
    }

    @Test
    void foundersThatListDifferentFoundersRefuseIt() {
        TestCluster cluster = TestCluster.unstarted(3);
        cluster.start(cluster.config(0, "db0:7400", List.of("db0:7400")));
        cluster.start(1);
        cluster.start(2);

        assertThat(cluster.refusal(cluster.connect(1).admin().initCluster()))
                .hasMessageContaining("Node 0 has the founders [db0:7400]");
        assertNoCluster(cluster, 3);
    }

    @Test
    void itOutlastsAFounderThatLosesPowerInTheMidst() {
        TestCluster cluster = started(3);
        List<?> orders = cluster.record(message -> message instanceof StartCatalog start && !start.preview());
        CompletableFuture<Founded> command = cluster.connect(0).admin().initCluster();
        cluster.world.runUntil(() -> !orders.isEmpty());

        cluster.host(2).crash();
        cluster.runFor(1000);
        cluster.start(2);

        assertThat(cluster.await(command))
                .isEqualTo(new Founded(cluster.awaitReady().cluster(), true));
    }

    private static TestCluster started(int size) {
        TestCluster cluster = TestCluster.unstarted(size);
        IntStream.range(0, size).forEach(cluster::start);
        return cluster;
    }

    private static void assertNoCluster(TestCluster cluster, int nodes) {
        assertThat(IntStream.range(0, nodes))
                .allMatch(node -> cluster.copy(node).cluster() == 0);
    }
}
