package braid.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.link.Futures;
import braid.metadata.ControlProtocol.Delta;
import braid.metadata.ControlProtocol.Poll;
import braid.metadata.ControlProtocol.Survey;
import braid.model.Feed;
import braid.model.Table;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.replication.Replicas;
import braid.wire.Bytes;
import braid.wire.Message;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With 45 nodes the tree has three levels: the catalog's replicas, nodes 3 to 26, and the rest under nodes 3 to 5. */
class SpreadingTest {
    private static final int NODES = 45;

    private final TestCluster cluster = TestCluster.of(NODES);

    @Test
    void changeReachesEveryNodeWithinMillisecondsForTwoMessagesEach() {
        cluster.runFor(2000);
        List<Message> sent = cluster.record(message -> message instanceof Poll || message instanceof Delta);
        cluster.await(cluster.admin.createTable("orders", 10));

        awaitEverywhere("orders", 20);
        assertThat(sent).hasSizeBetween(NODES - 1, 2 * NODES);
    }

    @Test
    void changesGetAroundDeadAndCutOffParents() {
        cluster.kill(0, 3);
        cluster.world.network().isolate("db4");
        cluster.runFor(3000);

        cluster.await(cluster.connect(1).admin().createTable("orders", 10));

        cluster.world.runUntil(
                () -> IntStream.range(5, NODES)
                        .allMatch(node -> cluster.copy(node).feed("orders") != null),
                Duration.ofMillis(20));
        cluster.world.network().heal();
        cluster.start(0);
        cluster.start(3);
        awaitEverywhere("orders", 3000);
    }

    @Test
    void refreshesOfAllNodesMergeOnTheirWayToTheLeader() {
        cluster.runFor(2000);
        Replicas leader = cluster.node(0).shards().replicas();
        long entries = requireNonNull(leader.status(Catalog.SHARD)).lastIndex();

        cluster.await(Futures.all(IntStream.range(0, 100 * NODES)
                .mapToObj(i -> cluster.copy(i % NODES).refresh())
                .toList()));

        assertThat(requireNonNull(leader.status(Catalog.SHARD)).lastIndex() - entries)
                .isBetween(1L, 6L);
    }

    @Test
    void surveyMakesNoTwoMachinesTalkThatWereNotTalking() {
        Set<List<String>> polling = new HashSet<>();
        Set<List<String>> surveying = new HashSet<>();
        cluster.runFor(20_000);
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Poll) {
                polling.add(List.of(to, from));
            } else if (envelope.message() instanceof Survey && !from.equals(to)) {
                surveying.add(List.of(from, to));
            }
            forward.accept(envelope, 0);
        });
        cluster.runFor(11_000);

        assertThat(cluster.await(cluster.node(0).control().status()).healthy()).isTrue();
        assertThat(surveying).hasSize(NODES - 1).isSubsetOf(polling);
    }

    @Test
    void thoseWhoAskForTheStatusTogetherShareOneFreshSurvey() {
        Control control = cluster.node(40).control();
        List<Message> surveys = cluster.record(message -> message instanceof Survey);
        assertThat(cluster.await(control.status()).healthy()).isTrue();
        cluster.kill(44);

        List<ClusterStatus> later = cluster.await(Futures.all(
                IntStream.range(0, 100).mapToObj(i -> control.status()).toList()));

        assertThat(later).noneMatch(ClusterStatus::healthy);
        assertThat(surveys).hasSizeLessThanOrEqualTo(2 * NODES);
    }

    @Test
    void refreshNeverSucceedsOnTheWordOfADeposedLeader() {
        cluster.world.network().isolate("db0");
        assertThat(cluster.refusal(cluster.copy(0).refresh()).isRetryable()).isTrue();
        // Through its children it can now ask the new leader.
        cluster.world.network().heal();
        for (int node : List.of(1, 2)) {
            cluster.world.network().cut("db0", "db" + node);
        }
        cluster.await(cluster.connect(1).admin().createTable("orders", 10));

        for (int node = 0; node < NODES; node++) {
            CatalogCopy copy = cluster.copy(node);
            boolean honest = cluster.await(
                    copy.refresh().handle((fresh, refusal) -> refusal != null || copy.feed("orders") != null));
            assertThat(honest).as("node %d", node).isTrue();
        }
    }

    @Test
    void withoutTheCatalogNodesRestartWriteReadAndFailOverAndRefreshFailsWithinASecond() {
        cluster.await(cluster.admin.createTable("orders", 900));
        cluster.runFor(1000);
        cluster.kill(0, 1);
        Feed orders = requireNonNull(cluster.copy(40).feed("orders"));
        Table table = orders.tables().get(0);
        List<String> keys = IntStream.range(0, 2000)
                .mapToObj(i -> "k" + i)
                .filter(key -> orders.layout().streamOf(table.slotOf(table.partitionOf(Bytes.utf8(key)))) == 26)
                .toList();

        IntStream.of(39, 40, 41).forEach(node -> cluster.host(node).crash());
        IntStream.of(39, 40, 41).forEach(cluster::start);
        cluster.runFor(3000);
        cluster.kill(39);
        cluster.await(Futures.all(keys.stream()
                .map(key -> cluster.client.writer().put("orders", key, "v"))
                .toList()));

        assertThat(cluster.read(ReadOptions.feed("orders").streams(26).from(Start.earliest())))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(keys);
        long start = cluster.world.nowMicros();
        assertThat(cluster.refusal(cluster.copy(40).refresh()).isRetryable()).isTrue();
        assertThat(cluster.world.nowMicros() - start).isLessThan(1_100_000);
    }

    private void awaitEverywhere(String table, int millis) {
        cluster.world.runUntil(
                () -> IntStream.range(0, NODES)
                        .allMatch(node -> cluster.copy(node).feed(table) != null),
                Duration.ofMillis(millis));
    }
}
