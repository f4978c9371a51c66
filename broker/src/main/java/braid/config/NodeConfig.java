package braid.config;

import braid.model.ClusterSettings;
import java.time.Duration;
import java.util.List;

/**
 * A node's settings.
 *
 * @param advertise the address at which clients and other nodes reach it
 * @param founders the advertised addresses of nodes 0, 1 and 2, which hold the catalog at first
 * @param clusterSize how many nodes a new cluster waits for before it places its shards
 * @param shards how many shards a new cluster gets for good; 0 for two a node, and at least 12; or {@link #FOLLOW_LOAD}
 * @param http the advertised address of the HTTP frontend, or empty
 * @param kafka the advertised address of the Kafka frontend, or empty
 */
public record NodeConfig(
        int id,
        String listen,
        String advertise,
        String zone,
        List<String> founders,
        int clusterSize,
        int shards,
        String http,
        String kafka,
        Policy policy,
        Tuning tuning) {
    /** In the place of a number of shards: each replica set has one, and they split, merge and move as the nodes and the load change.
     * That shortens a small cluster's tick, and lets any cluster grow. It is off by default, and only for trials, until the checks in
     * journal/balancing.md have passed.
     */
    public static final int FOLLOW_LOAD = -1;

    public boolean followsLoad() {
        return shards == FOLLOW_LOAD;
    }

    /**
     * What this node's file asks for as the {@link ClusterSettings}. Every node follows those of the catalog instead.
     *
     * @param retentionBytes the most history that a node keeps, over all its shards; 0 for no limit
     * @param replaceAfter how long a node may be dead before its replicas are rebuilt elsewhere
     */
    public record Policy(Duration retention, long retentionBytes, Duration replaceAfter) {
        public static final Policy DEFAULT = new Policy(Duration.ofHours(24), 0, Duration.ofMinutes(5));

        public ClusterSettings asSettings() {
            return new ClusterSettings(retention.toMillis(), retentionBytes, replaceAfter.toMillis());
        }
    }

    /**
     * Sizes that users need not touch.
     *
     * @param tickMicros how long busy senders batch; 0 to let the load decide
     * @param windowBytes the log bytes of a window; the same on every node, like {@code windowsPerFile}
     * @param ringBytes the memory for pages that wait for slower subscribers
     * @param historyBytesPerSecond how fast all readers together read history on this node at first. It then follows the live readers' wait
     * @param readersTogether how many readers of the same streams share a relay while another relay is idle
     * @param headStartMicros how long trimming waits for a reader that has asked where history begins
     * @param catalogBytesBeforePruning the size above which the catalog drops the layouts whose changes are gone
     * @param keptFromBytesPerSecond the rate of compressed pieces from which the journal keeps its segments as history
     * @param fanOut the most nodes that a proxy sends to; at least 2, and the same on every node
     * @param endedStayMicros how long an ended shard stays at least. Only it can tell a writer whether it has saved a batch
     */
    public record Tuning(
            long tickMicros,
            int windowBytes,
            int windowsPerFile,
            int pageBytes,
            long ringBytes,
            long historyBytesPerSecond,
            int readersTogether,
            long headStartMicros,
            long catalogBytesBeforePruning,
            long keptFromBytesPerSecond,
            int fanOut,
            long endedStayMicros) {
        public static final Tuning DEFAULT =
                new Tuning(0, 1 << 20, 64, 256 << 10, 96 << 20, 400 << 20, 32, 5_000_000, 1 << 20);

        public Tuning(
                long tickMicros,
                int windowBytes,
                int windowsPerFile,
                int pageBytes,
                long ringBytes,
                long historyBytesPerSecond,
                int readersTogether,
                long headStartMicros,
                long catalogBytesBeforePruning) {
            this(
                    tickMicros,
                    windowBytes,
                    windowsPerFile,
                    pageBytes,
                    ringBytes,
                    historyBytesPerSecond,
                    readersTogether,
                    headStartMicros,
                    catalogBytesBeforePruning,
                    48 << 20,
                    32,
                    600_000_000);
        }

        public Tuning keepingFrom(long bytesPerSecond) {
            return new Tuning(
                    tickMicros,
                    windowBytes,
                    windowsPerFile,
                    pageBytes,
                    ringBytes,
                    historyBytesPerSecond,
                    readersTogether,
                    headStartMicros,
                    catalogBytesBeforePruning,
                    bytesPerSecond,
                    fanOut,
                    endedStayMicros);
        }

        public Tuning withFanOut(int most) {
            return new Tuning(
                    tickMicros,
                    windowBytes,
                    windowsPerFile,
                    pageBytes,
                    ringBytes,
                    historyBytesPerSecond,
                    readersTogether,
                    headStartMicros,
                    catalogBytesBeforePruning,
                    keptFromBytesPerSecond,
                    most,
                    endedStayMicros);
        }

        public Tuning retiringAfter(long micros) {
            return new Tuning(
                    tickMicros,
                    windowBytes,
                    windowsPerFile,
                    pageBytes,
                    ringBytes,
                    historyBytesPerSecond,
                    readersTogether,
                    headStartMicros,
                    catalogBytesBeforePruning,
                    keptFromBytesPerSecond,
                    fanOut,
                    micros);
        }
    }
}
