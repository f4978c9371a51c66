package braid.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.compaction.CompactionProtocol.SnapshotRows;
import braid.host.HeapShare;
import braid.host.Host;
import braid.latest.SnapshotScan;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads a leader's files of latest values on a few workers, at the pace of other history. */
final class ValueReader {
    private static final long PATIENCE_MICROS = 500_000;
    private static final int MOST_WORKERS = 4;
    private static final int MOST_RANGES = 16_384;
    private static final int MOST_WAITING_READS = 4096;
    private static final int READS_AT_ONCE = 16;
    private static final long FORGET_MICROS = 10_000_000;

    /** The partitions of a shard that one reader goes through, named by their end. */
    private record Range(int shard, long endPartition) {}

    private final NodeContext context;
    private final Shards shards;
    private final ValueFolder folder;
    private final Compactor compactor;
    private final JobLimit reads;
    private final Map<Integer, SnapshotScan> scans = new HashMap<>();

    /** A range stays with one worker, which remembers where its last read ended. */
    private final Map<Range, Integer> lanes = new HashMap<>();

    private int waitingReads;
    private long lastReadAt;
    private long rowsRead;

    ValueReader(NodeContext context, Shards shards, ValueFolder folder, Compactor compactor) {
        this.context = context;
        this.shards = shards;
        this.folder = folder;
        this.compactor = compactor;
        this.reads = new JobLimit(context.loop(), READS_AT_ONCE);
        context.counters().add("snapshot_rows_total", () -> rowsRead);
    }

    /** Frees the memory of reads that nobody has gone on with. */
    void round() {
        if (context.loop().nowMicros() - lastReadAt > FORGET_MICROS) {
            scans.clear();
        }
        if (scans.isEmpty() || lanes.size() > MOST_RANGES) {
            lanes.clear();
        }
    }

    /** Waits for a moment at most. */
    CompletableFuture<Boolean> awaitFlush(TableValues values, long point) {
        return values.reach(point)
                ? completedFuture(true)
                : Futures.within(
                        context.loop(),
                        PATIENCE_MICROS,
                        compactor.flushThrough(values, point).thenApply(done -> true),
                        false);
    }

    /** A read must choose its files in its turn, since those that are replaced are soon deleted. */
    <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> read) {
        if (waitingReads == MOST_WAITING_READS) {
            return Futures.refused(ErrorCode.OVERLOADED, "Too many readers are waiting for this node's latest values.");
        }
        waitingReads++;
        return reads.run(read).whenComplete((rows, error) -> waitingReads--);
    }

    CompletableFuture<SnapshotRows> read(Shard shard, SnapshotScan.Query query) {
        int maxBytes = context.config().tuning().pageBytes();
        return scan(shard, query.endPartition(), scan -> scan.read(query, maxBytes))
                .thenCompose(found -> {
                    found.pieces().forEach(piece -> rowsRead += piece.changes());
                    return shards.paceHistory(found.pieces())
                            .thenApply(due -> new SnapshotRows(found.pieces(), found.reached()));
                });
    }

    /** Does a job for the reader of some partitions, on the worker whose turn it was when that reader came. */
    <T> CompletableFuture<T> scan(Shard shard, long endPartition, Function<SnapshotScan, T> job) {
        Host host = context.host();
        int workers = Math.max(2, Math.min(MOST_WORKERS, host.cores() / 2));
        int lane = lanes.computeIfAbsent(new Range(shard.id(), endPartition), range -> lanes.size() % workers);
        SnapshotScan scan = scans.computeIfAbsent(
                lane,
                number -> new SnapshotScan(
                        folder.disk(), Rewriter.newKeyTable(host), () -> HeapShare.LATEST_VALUES.of(host) / workers));
        lastReadAt = context.loop().nowMicros();
        return folder.worker("read-" + lane).submit(() -> job.apply(scan)).exceptionallyCompose(folder::refusalFor);
    }
}
