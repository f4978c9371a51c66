package braid.audit.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;

/** Brings back a node that a forced recovery has left out. */
final class LeftOutNodes {
    /** A node whose logs are only shorter than the cluster's does not discard them. */
    private static final Duration DECISION = Duration.ofSeconds(10);

    private LeftOutNodes() {}

    /** Starts a node, and returns whether it has saved changes that the cluster lacks. */
    static boolean bringBack(LocalCluster cluster, int node) {
        cluster.start(node);
        Scene.await(DECISION, () -> logOf(cluster, node).contains("Discarding shard"));
        return logOf(cluster, node).contains("braid node salvage");
    }

    private static String logOf(LocalCluster cluster, int node) {
        try {
            return Files.readString(cluster.log(node), ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
