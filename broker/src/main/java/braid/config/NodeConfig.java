package braid.config;

import braid.model.ClusterSettings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's settings.
 *
 * @param advertise the address at which clients and other nodes reach it
 * @param founders the advertised addresses of nodes 0, 1 and 2, which hold the catalog at first
 * @param clusterSize how many nodes a new cluster waits for before it places its shards
 * @param shards how many shards a new cluster gets; 0 for two a node, and at least 12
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
     * Whether shards may split, merge and move. Only the catalog's leader looks at it, when a move is to be planned.
     *
     * @param endedStayMicros how long an ended shard stays at least. Only it can tell a writer whether it has saved a batch
     * @param balancing how the shards follow the load, or null if the cluster keeps their number
     */
    public record Moves(
            boolean areOn, long endedStayMicros, @Nullable Balancing balancing) {
        /**
         * The default. With moves, a cluster grows past its founding shards, a new node takes writes without copying history,
         * and one busy log shortens the wait of a small cluster. They are off because random runs of a move together with a loss of data were still finding faults, about one in 400.
         * Turn them on for a cluster that grows, or whose load is uneven. See journal/seeds-with-moves.md and journal/balancing.md.
         */
        public static final Moves OFF = new Moves(false, 600_000_000);

        public static final Moves ON = new Moves(true, OFF.endedStayMicros);

        public Moves(boolean areOn, long endedStayMicros) {
            this(areOn, endedStayMicros, null);
        }

        public Moves following(Balancing load) {
            return new Moves(true, endedStayMicros, load);
        }

        public boolean followLoad() {
            return balancing != null;
        }
    }

    /**
     * The scales on which the balancer works. Other ones let a short simulation with few writes meet all its rules.
     *
     * @param speed how many seconds a second counts as
     * @param weight how many bytes a written byte counts as
     * @param endedShardsANode how many may be kept before only the moves are made that cannot wait. Each costs a log until its history has expired.
     */
    public record Balancing(int speed, long weight, int endedShardsANode) {
        public static final Balancing DEFAULT = new Balancing(1, 1, 64);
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
     * @param moves whether shards may split, merge and move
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
            Moves moves) {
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
                    Moves.OFF);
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
                    moves);
        }

        /** One more relay in a zone is one more copy of its streams that crosses into it. */
        public int readersTogetherInAZone() {
            return Math.min(4 * readersTogether, 2 * DEFAULT.readersTogether);
        }

        /** Returns how many subscriptions a node serves itself rather than through relays. Each has only one stream's bytes. */
        public int readersAtAMerger() {
            return Math.min(2 * readersTogether, DEFAULT.readersTogether);
        }

        public Tuning withReadersTogether(int readers) {
            return new Tuning(
                    tickMicros,
                    windowBytes,
                    windowsPerFile,
                    pageBytes,
                    ringBytes,
                    historyBytesPerSecond,
                    readers,
                    headStartMicros,
                    catalogBytesBeforePruning,
                    keptFromBytesPerSecond,
                    fanOut,
                    moves);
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
                    moves);
        }

        public Tuning withMoves(Moves others) {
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
                    others);
        }
    }
}
