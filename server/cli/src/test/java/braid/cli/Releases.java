package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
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
import java.util.List;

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

    /** With {@code moves}, lets the shards follow the load, and waits until the old shards have become one. */
    static LocalCluster start(Path folder, boolean moves) throws IOException, InterruptedException {
        for (int node = 0; moves && node < 3; node++) {
            Path settings = folder.resolve("cluster/node" + node + "/braid.conf");
            Files.writeString(
                    settings,
                    Files.readString(settings).replaceAll("(?m)^cluster\\.shards.*$", "cluster.shards = auto"));
        }
        LocalCluster cluster = start(folder);
        try (BraidClient client = BraidClient.builder()
                .servers(cluster.servers())
                .credentials(cluster.credentials())
                .build()) {
            while (moves
                    && client.await(client.admin().status()).shards().stream()
                                    .filter(shard -> shard.open())
                                    .count()
                            > 1) {
                Thread.sleep(100);
            }
        } catch (InterruptedException | RuntimeException failure) {
            cluster.close();
            throw failure;
        }
        return cluster;
    }

    private static LocalCluster start(Path folder) throws InterruptedException {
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
