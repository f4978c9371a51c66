package braid.host;

/**
 * Every share of a node's heap. While the heap has room, each may take an ample part, since few are full at once. As it fills,
 * with whatever, they shrink to their least parts, which add up to less than the heap.
 *
 * <p>So a holder asks each time, and gives back or stops taking when it has too much. One unit of its work must always fit.
 * A share that cannot give back, or whose shrinking would cause a final error, has one size.
 */
public enum HeapShare {
    /** The weight of all groups, after resizes. New groups get less. */
    GROUPS(3, 3),
    DECODED_GROUPS(32, 256),
    /** Streams whose lag is being measured for requests. */
    LAG_FOR_REQUESTS(4, 32),
    LAG_FOR_MONITORING(8, 32),
    /** The counts that one round of monitoring hands on. */
    SETTLED_COUNTS(64, 512),
    OLDEST_CHANGES(64, 512),
    VERDICTS_ON_CHECKPOINTS(64, 64),

    /** Unfinished requests, unsaved writes, unsent replies and the Kafka cache. */
    CONNECTIONS(4, 8),
    SUBSCRIPTIONS(8, 8),
    /** What Kafka consumers are known to have been sent. */
    DELIVERIES(64, 64),

    /** Pages that somebody has taken. */
    RINGS(10, 256),
    /** What has been fetched ahead by flows whose subscribers can take nothing just now. */
    WAITING_FLOWS(8, 256),
    MERGERS(5, 128),
    LARGE_ENTRIES(16, 256),
    /** Reads of history files that the loop has not taken yet. */
    HISTORY_READS(8, 128),
    HISTORY_READ_AHEAD(8, 256),
    /** The windows that are loaded side by side for a reader that is far behind. */
    HISTORY_PREFETCHED(32, 512),
    /** Files' headers and summaries. */
    HISTORY_INDEXES(16, 128),
    /** Each of these: the changes that are being compacted, the keys that workers compare, and the places of snapshots' readers. */
    LATEST_VALUES(16, 256),

    /** What all sources have read from their databases, and not saved yet. */
    SOURCES(4, 1024),

    INTAKE(32, 256),
    PINNED_INTAKES(32, 256),
    /** Batches that a proxy holds for a full link. */
    HELD_WRITES(16, 512),
    WAITING_WRITES(8, 256),
    WRITES_UNDER_WAY(4, 256),
    /** The copies that a leader makes of outsize batches. As much again may wait for history, on all replicas. */
    OUTSIZE_WRITES(16, 4096),

    /** The indexes of all replicas' open windows, those of their last durable ones, and their writers' receipts. */
    REPLICAS(16 / 3.0, 16 / 3.0),
    /** The writers that all replicas remember. It shrinks, though a forgotten writer gets a final error: only idle ones go. */
    WRITERS(4, 32),
    /** The indexes of windows that are on their way to the disk. */
    WAITING_INDEXES(8, 256),
    LOGS_AFTER_CHECKPOINTS(8, 256),
    /** The log that waits for this node's own checkpoints. */
    OVERDUE_LOGS(8, 128),
    /** The log that replicas keep before their checkpoints, for others that are or may be behind. */
    KEPT_LOGS(4, 64);

    /** Shares begin to shrink when this much of the heap is in use. */
    private static final double CROWDED = 0.6;

    private static final double FULL = 0.9;

    private final double amplePart;
    private final double leastPart;

    /** Takes the numbers by which the heap is divided. */
    HeapShare(double amplePart, double leastPart) {
        this.amplePart = amplePart;
        this.leastPart = leastPart;
    }

    /** Returns the bytes that it has now. */
    public long of(Heap heap) {
        return of(heap, ampleOf(heap));
    }

    /** The same, for a holder that has this many bytes while the heap has room. */
    public long of(Heap heap, long ample) {
        long least = Math.min(ample, (long) (heap.heapBytes() / leastPart));
        double crowding = Math.max(0, Math.min(1, (heap.partInUse() - CROWDED) / (FULL - CROWDED)));
        return ample - Math.round((ample - least) * crowding);
    }

    /** Returns the bytes that it has while the heap has room. */
    public long ampleOf(Heap heap) {
        return (long) (heap.heapBytes() / amplePart);
    }
}
