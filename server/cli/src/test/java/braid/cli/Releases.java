package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.MovedFolder;
import braid.shard.Anchor;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The clusters that earlier releases left in {@code src/test/releases}. */
final class Releases {
    private Releases() {}

    static void unpack(String name, Path folder) throws IOException, InterruptedException {
        Process tar = new ProcessBuilder("tar", "-xzf", "src/test/releases/" + name + ".tar.gz", "-C", "" + folder)
                .inheritIO()
                .start();
        assertThat(tar.waitFor()).isZero();
        for (int node = 0; node < 3; node++) {
            // Unpacked folders are copies, and would count as a restore.
            Path data = folder.resolve("cluster/node" + node + "/data");
            if (Files.exists(data.resolve(Anchor.FILE))) {
                MovedFolder.accept(data);
            }
        }
    }

    static Map<Path, Integer> checksumsIn(Path data) throws IOException {
        Map<Path, Integer> checksums = new TreeMap<>();
        try (Stream<Path> files = Files.walk(data)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                checksums.put(file, Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return checksums;
    }

    static LocalCluster start(Path folder) throws InterruptedException {
        while (true) {
            try {
                return LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(3));
            } catch (BraidException refusal) {
                // The nodes' ports are in their catalog, so another run of the test may hold them for a moment.
                if (refusal.code() != ErrorCode.PORT_IN_USE) {
                    throw refusal;
                }
                Thread.sleep(1000);
            }
        }
    }

    /** Returns what every release must print alike. A cursor's text may change, so cursors are tested by resuming. */
    static List<JsonNode> contents(List<JsonNode> changes) {
        return changes.stream()
                .<JsonNode>map(change -> change.<ObjectNode>deepCopy()
                        .retain("table", "partition", "sequence", "stream", "op", "key", "value", "headers", "time"))
                .toList();
    }
}
