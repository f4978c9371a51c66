package braid.host;

/**
 * What a node spends its heap on. Each use is sure of its floor, and gets up to its ceiling while the {@link NodeMemory} has room.
 * Both are in 256ths of the heap, so they are MiB on a node with 256.
 */
public enum MemoryUse {
    /** Requests that have not started, and replies that are unsent. */
    CONNECTIONS(16, 64),
    /** Kafka's write requests, from their start to their answer. */
    REQUESTS(6, 32),
    /** The changes that Kafka and HTTP requests have been unpacked to, until they are saved. */
    WRITES(8, 44),
    /** Batches that wait for their turn at their leader. */
    QUEUED_WRITES(6, 32),
    /** The log after each replica's checkpoint. At the ceiling checkpoints come sooner, and at twice that leaders are held back. */
    LOG(8, 32),
    /** The log that leaders keep for followers that are behind. */
    KEPT_LOG(4, 64),
    /** The indexes of the windows in memory, and the ends of their partitions. */
    WINDOWS(8, 64),
    /** The credit that mergers have given their shards. */
    MERGERS(8, 44),
    /** Log entries that are larger than that credit. */
    LARGE_ENTRIES(4, 16),
    /** Pages in rings. */
    PAGES(6, 64),
    /** What is read ahead from history files. It counts as its floor. */
    HISTORY_READS(4, 16),
    /** What each subscription takes as long as it is open. */
    SUBSCRIPTIONS(0, 32),
    /** The groups of the node's replicas. */
    GROUPS(0, 64),
    /** The catalog, which is refused further definitions at the ceiling. It counts as its floor. */
    CATALOG(4, 52),
    /** The jobs that make and read latest values. Only a few run at a time, each in a fixed part of this. */
    LATEST_VALUES(16, 16),
    /** Decoded groups, and what is remembered or being found out about their lag. Each has a fixed part of this. */
    CACHES(16, 16);

    private final int floor;
    private final int ceiling;

    MemoryUse(int floor, int ceiling) {
        this.floor = floor;
        this.ceiling = ceiling;
    }

    long floorIn(long heapBytes) {
        return heapBytes / 256 * floor;
    }

    long ceilingIn(long heapBytes) {
        return heapBytes / 256 * ceiling;
    }
}
