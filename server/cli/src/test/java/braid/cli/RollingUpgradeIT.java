package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.link.LinkProtocol;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.local.Program;
import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the manual's upgrade and its way back, under load, with the release that {@code testing/next-release/build} makes up. That
 * has another format for entries, checkpoints and replication. The commands and clients here are those of the earlier release.
 */
final class RollingUpgradeIT {
    private static final int OLD = LinkProtocol.VERSION;
    private static final int NEW = OLD + 1;
    private static final Path PRESENT = Path.of("target/braid.jar").toAbsolutePath();
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();

    private final Map<Integer, Path> installed = new ConcurrentHashMap<>();
    private Path next;
    private LocalCluster cluster;
    private Shell shell;
    private NumberedLoad load;

    @BeforeEach
    void startALoadedCluster(@TempDir Path folder) throws Exception {
        next = folder.resolve("next.jar");
        assertThat(run("../../testing/next-release/build", PRESENT, next)).startsWith("0:");
        cluster = LocalCluster.up(
                folder.resolve("cluster"),
                ClusterPlan.of(3)
                        .withPrograms(node -> new Program(
                                installed.getOrDefault(node, PRESENT).toString(), Map.of())));
        shell = new Shell(cluster.servers());
        load = new NumberedLoad(cluster.servers());
    }

    @AfterEach
    void stop() {
        load.close();
        cluster.close();
    }

    @Test
    void aLoadedClusterGoesUpBackAndUpAgainAndThenNoNodeCanGoBack() throws Exception {
        assertThat(askWithTheNewClient()).startsWith("1:").contains("its receiver speaks up to " + OLD);
        restart(0, next);
        assertVersions(OLD, NEW, OLD, OLD);
        assertThat(shell.run("doctor", "--json").out()).contains("UPGRADE_UNFINISHED");
        shell.run("cluster", "upgrade").failedWith(ErrorCode.CONFLICT, "not spoken by nodes 1");
        restart(1, next);
        restart(2, next);
        assertThat(shell.run("cluster", "upgrade", "--dry-run").succeeded()).contains("can go from version");
        assertThat(askWithTheNewClient()).startsWith("1:").contains("See 'braid cluster upgrade'");

        killAndStart(0, PRESENT);
        restart(1, PRESENT);
        restart(2, PRESENT);
        assertVersions(OLD, OLD, OLD, OLD);

        for (int node = 0; node < 3; node++) {
            restart(node, next);
        }
        assertThat(shell.run("cluster", "upgrade").succeeded()).startsWith("Upgraded the cluster");
        assertVersions(NEW, NEW, NEW, NEW);
        assertThat(shell.run("doctor", "--json").out()).doesNotContain("UPGRADE_UNFINISHED");
        load.awaitProgress();

        assertTheEarlierReleaseLeavesAKilledNodeAsItIs(0);
        awaitHealthWith(0, next);
        assertThat(askWithTheNewClient()).matches("(?s)0:.*entries=[1-9]\\d*, messages=[1-9].*");
        load.startReader();
        load.verify();
    }

    private void restart(int node, Path release) throws Exception {
        awaitSafeToStop(node);
        cluster.stop(node);
        awaitHealthWith(node, release);
    }

    private void killAndStart(int node, Path release) throws Exception {
        awaitSafeToStop(node);
        cluster.kill(node);
        awaitHealthWith(node, release);
    }

    private void assertTheEarlierReleaseLeavesAKilledNodeAsItIs(int node) throws IOException {
        awaitSafeToStop(node);
        cluster.kill(node);
        Map<Path, Integer> before = Releases.checksumsIn(cluster.dataDir(node));
        installed.put(node, PRESENT);

        assertThatThrownBy(() -> cluster.start(node)).hasMessageContaining("data folder has been upgraded");
        assertThat(Releases.checksumsIn(cluster.dataDir(node))).isNotEmpty().isEqualTo(before);
    }

    private void awaitSafeToStop(int node) {
        shell.run("node", "safe-to-stop", node, "--wait", "5m").succeeded();
    }

    private void awaitHealthWith(int node, Path release) throws Exception {
        installed.put(node, release);
        cluster.start(node);
        cluster.awaitReady();
        load.awaitProgress();
    }

    /** On a busy machine a node may miss a survey, and then has no version. */
    private void assertVersions(int ofCluster, Integer... ofNodes) {
        JsonNode status;
        List<Integer> versions = new ArrayList<>();
        do {
            status = Shell.json(shell.run("cluster", "status", "--json").succeeded());
            versions.clear();
            status.get("nodes").forEach(node -> versions.add(node.get("version").asInt()));
        } while (versions.contains(0));
        assertThat(status.get("version").asInt()).isEqualTo(ofCluster);
        assertThat(versions).containsExactly(ofNodes);
    }

    private String askWithTheNewClient() throws IOException, InterruptedException {
        return run(JAVA, "-cp", next, "NextClient", cluster.servers());
    }

    /** Returns a program's exit code, a colon and its output. */
    private static String run(Object... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        List.of(command).stream().map(String::valueOf).toList())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return process.waitFor() + ":" + output;
    }
}
