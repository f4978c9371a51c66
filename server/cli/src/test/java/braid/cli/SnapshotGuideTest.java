package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code docs/snapshots.md} on three real nodes, with a retention so short that each recipe runs after it. */
@Timeout(180)
final class SnapshotGuideTest {
    @TempDir
    Path folder;

    @Test
    void aTeamIsAddedACopyRebuiltAndACustomerErased() throws Exception {
        List<String> steps = Pattern.compile("(?s)```sh\n(.*?)```")
                .matcher(Files.readString(Path.of("../../docs/snapshots.md")))
                .results()
                .map(block -> block.group(1))
                .toList();
        try (LocalCluster cluster =
                LocalCluster.up(folder, ClusterPlan.of(3).withSettings(Map.of("retention", "8s")))) {
            Shell shell = new Shell(cluster.servers());
            assertThat(run(shell, steps.get(0))).containsExactlyInAnyOrder("ada  Turin", "bob  Paris");
            Shell.Result earliest;
            do {
                Thread.sleep(200);
                earliest = shell.run("tail", "customers", "--until-now");
            } while (!earliest.succeeded().isEmpty());

            assertThat(run(shell, steps.get(1))).containsExactlyInAnyOrder("ada  Turin", "bob  Paris");
            shell.run("put", "customers", "bob", "Lisbon").succeeded();
            assertThat(run(shell, steps.get(1))).containsExactly("bob  Lisbon");
            assertThat(run(shell, steps.get(2))).containsExactlyInAnyOrder("ada  Turin", "bob  Lisbon");

            assertThat(isOnADisk("Turin")).isTrue();
            run(shell, steps.get(3));
            while (isOnADisk("Turin") || isOnADisk("London")) {
                Thread.sleep(500);
            }
            Shell.Result left = shell.run("tail", "customers", "--from", "snapshot", "--until-now", "--json");
            assertThat(left.succeeded()).hasLineCount(1).contains("Lisbon", "\"snapshot\":true");
            assertThat(left.err()).contains("The snapshot is complete");

            shell.run("table", "set", "customers", "--keep", "all").failedWith(ErrorCode.INVALID_ARGUMENT, "'latest'");
            assertThat(shell.run("table", "set", "customers", "--keep", "changes")
                            .exitCode())
                    .isNotZero();
            assertThat(shell.run("table", "show", "customers").succeeded()).contains("latest");
            shell.run("table", "set", "customers", "--keep", "changes", "--force")
                    .succeeded();
            shell.run("tail", "customers", "--from", "snapshot", "--until-now")
                    .failedWith(ErrorCode.CONFLICT, "--keep latest");
        }
    }

    /** Returns the keys and values that the last command printed. */
    private static List<String> run(Shell shell, String script) {
        String out = "";
        for (String line : script.lines().toList()) {
            out = shell.run((Object[]) line.substring("braid ".length()).split(" "))
                    .succeeded();
        }
        return out.lines().map(line -> line.replaceFirst(".*  put  ", "")).toList();
    }

    /** So few bytes are stored as they are. */
    private boolean isOnADisk(String value) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path file : all.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(value)) {
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException | UncheckedIOException deletedMeanwhile) {
            return isOnADisk(value);
        }
    }
}
