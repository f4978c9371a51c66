package braid.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.local.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Builds the last release from the commit in {@code src/test/releases/last-commit.txt}, and starts it on today's folder. */
@Timeout(900)
final class LastReleaseIT {
    private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

    @TempDir
    Path folder;

    @Test
    void theLastReleaseRefusesTodaysFolderAndChangesNothing() throws IOException, InterruptedException {
        assumeTrue(Tools.has("git") && Files.exists(ROOT.resolve(".git")), "The last release is built from git.");
        assumeTrue(PinnedFormatsTest.isVersionNew(), "The last release stores the same records.");
        String commit =
                Files.readString(Path.of("src/test/releases/last-commit.txt")).strip();
        assertThat(bash(600, "git -C \"$ROOT\" archive %s | tar -x && ./braid --version".formatted(commit)))
                .containsPattern("(?m)^braid \\d");
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(1))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "orders", "--partitions", 48).succeeded();
            shell.run("put", "orders", "order-17", "placed").succeeded();
        }
        Map<Path, Integer> before = Releases.checksumsIn(folder.resolve("cluster/node0/data"));

        assertThat(bash(120, "exec ./braid node run --config cluster/node0/braid.conf"))
                .contains("UNSUPPORTED_VERSION");
        assertThat(Releases.checksumsIn(folder.resolve("cluster/node0/data")))
                .isNotEmpty()
                .isEqualTo(before);
    }

    /** Returns the output of a script, which must end by itself. */
    private String bash(int seconds, String script) throws IOException, InterruptedException {
        Path output = folder.resolve("output");
        ProcessBuilder bash = new ProcessBuilder("bash", "-o", "pipefail", "-c", script)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        bash.environment().put("ROOT", ROOT.toString());
        Process process = bash.start();
        try {
            assertThat(process.waitFor(seconds, SECONDS))
                    .as("The end of a script that printed: %s", Files.readString(output))
                    .isTrue();
            return Files.readString(output);
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
    }
}
