package braid.audit.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.local.LocalCluster;
import braid.model.BraidException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;

/** Does what an operator must to bring back a node that a forced recovery has left out. */
final class LeftOutNodes {
    private static final String CONSENT = "accept-recovery";

    /** A node whose logs are only shorter than the cluster's neither stops nor discards them. */
    private static final Duration DECISION = Duration.ofSeconds(10);

    private LeftOutNodes() {}

    /** Starts a node, and if it stops to keep changes that the cluster lacks, gives those up. Returns whether it did. */
    static boolean bringBack(LocalCluster cluster, int node) {
        try {
            cluster.start(node);
        } catch (BraidException ended) {
            if (!logOf(cluster, node).contains(CONSENT)) {
                throw ended;
            }
        }
        Scene.await(
                DECISION,
                () -> cluster.pid(node).isEmpty() || logOf(cluster, node).contains("Discarding shard"));
        if (!logOf(cluster, node).contains(CONSENT)) {
            return false;
        }
        try {
            Files.createFile(cluster.dataDir(node).resolve(CONSENT));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        cluster.start(node);
        return true;
    }

    private static String logOf(LocalCluster cluster, int node) {
        try {
            return Files.readString(cluster.log(node), ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
