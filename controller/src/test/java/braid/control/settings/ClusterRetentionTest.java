package braid.control.settings;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.control.TestCluster;
import braid.protocol.AdminProtocol.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No node's own file takes from the cluster what it has promised to keep. */
public class ClusterRetentionTest {
    static final Duration MINUTES = Duration.ofMinutes(5);
    static final Policy WEEK = new Policy(Duration.ofDays(7), 0, MINUTES);
    static final Policy BRIEF = new Policy(Duration.ofSeconds(10), 0, MINUTES);
    static final Policy SMALL = new Policy(Duration.ofDays(7), 1_000, MINUTES);

    private final TestCluster cluster = TestCluster.unstarted(3);

    static Stream<Policy> stingyFiles() {
        return Stream.of(BRIEF, SMALL);
    }

    @ParameterizedTest
    @MethodSource("stingyFiles")
    void nodesThatJoinKeepAllThatTheClusterKeeps(Policy file) {
        List<String> keys = form(cluster, WEEK, WEEK, WEEK);

        IntStream.range(3, 6).forEach(node -> start(cluster, node, file));
        cluster.awaitStatus(status -> status.healthy()
                && status.nodes().stream().filter(node -> node.replicas() == 6).count() == 6);
        cluster.runFor(30_000);

        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @ParameterizedTest
    @MethodSource("stingyFiles")
    void nodesThatRestartWithOtherFilesKeepAllThatTheClusterKeeps(Policy file) {
        List<String> keys = form(cluster, WEEK, WEEK, WEEK);

        cluster.kill(0, 1, 2);
        IntStream.range(0, 3).forEach(node -> start(cluster, node, file));
        cluster.runFor(30_000);

        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @ParameterizedTest
    @MethodSource("stingyFiles")
    void foundersWhoseFilesDifferKeepTheMostThatAnyAsksFor(Policy file) {
        List<String> keys = form(cluster, file, file, WEEK);

        cluster.runFor(30_000);

        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void theFirstNodesToStartWithRaisedFilesKeepAllUntilTheOthersHaveStarted() {
        Policy minute = new Policy(Duration.ofMinutes(1), 0, MINUTES);
        List<String> keys = form(cluster, minute, minute, minute);

        cluster.kill(0, 1);
        IntStream.range(0, 2).forEach(node -> start(cluster, node, WEEK));
        cluster.awaitStatus(status -> status.healthy());
        cluster.kill(2);
        cluster.runFor(90_000);
        start(cluster, 2, WEEK);
        cluster.runFor(10_000);

        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void butOneRunningNodeWithTheOldFileLetsTheTrimsGoOn() {
        Policy minute = new Policy(Duration.ofMinutes(1), 0, MINUTES);
        form(cluster, minute, minute, minute);

        cluster.kill(0, 1);
        IntStream.range(0, 2).forEach(node -> start(cluster, node, WEEK));
        cluster.runFor(90_000);

        assertThat(cluster.readAll("orders")).isEmpty();
    }

    @Test
    void anImpatientFileDoesNotGetAnotherNodeReplaced() {
        form(cluster, WEEK, WEEK, WEEK);
        start(cluster, 3, new Policy(WEEK.retention(), 0, Duration.ofSeconds(1)));
        cluster.awaitStatus(status -> status.healthy()
                && status.nodes().size() == 4
                && status.nodes().get(3).replicas() > 0);

        cluster.kill(1);
        cluster.runFor(20_000);

        assertThat(cluster.status().nodes()).noneMatch(NodeStatus::lost);
    }

    @Test
    void aNodeThatLeavesOutItsZoneCannotJoinAClusterOfZones() {
        form(cluster, WEEK, WEEK, WEEK);
        String address = TestCluster.address(3);

        cluster.start(
                cluster.host(3),
                new NodeConfig(3, address, address, "", cluster.founders(), 3, 0, "", "", WEEK, Tuning.DEFAULT));
        cluster.runFor(10_000);

        assertThat(cluster.refusals.get("db3")).hasMessageContainingAll("no zone", "[z0, z1, z2]");
        assertThat(cluster.status().nodes()).hasSize(3);
    }

    /** Starts a node for each file, and returns the keys that it then writes to the table {@code orders}. */
    public static List<String> form(TestCluster cluster, Policy... files) {
        IntStream.range(0, files.length).forEach(node -> start(cluster, node, files[node]));
        cluster.init();
        cluster.awaitReady();
        cluster.await(cluster.admin.createTable("orders", 48));
        return IntStream.range(0, 4)
                .mapToObj(round -> cluster.writeNoise("orders", 300))
                .flatMap(List::stream)
                .toList();
    }

    /** Starts a node whose history files are small. */
    static void start(TestCluster cluster, int node, Policy file) {
        String address = TestCluster.address(node);
        Tuning tuning = new Tuning(0, 4 << 10, 2, 16 << 10, 1 << 20, 400 << 20, 32, 0, 1 << 20);
        cluster.start(
                new NodeConfig(node, address, address, "z" + node % 3, cluster.founders(), 3, 0, "", "", file, tuning));
    }
}
