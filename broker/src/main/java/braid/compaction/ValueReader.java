package braid.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.compaction.CompactionProtocol.SnapshotRows;
import braid.host.HeapShare;
import braid.host.Host;
import braid.latest.SnapshotScan;
import braid.link.Futures;
import braid.model.ErasedKeys;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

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

    /** Ends an ordinary turn that has met an outsize row. */
    private static final class NeedsRoom extends RuntimeException {
        private static final long serialVersionUID = 1;

        NeedsRoom() {
            super(null, null, false, false);
        }
    }

    /** The right to read rows up to a size. */
    final class Turn {
        private final int room;

        private Turn(int room) {
            this.room = room;
        }

        CompletableFuture<SnapshotRows> read(Shard shard, SnapshotScan.Query query) {
            return read(shard, query, Integer.MAX_VALUE);
        }

        /** Only announces a row for which the asker has no room. */
        CompletableFuture<SnapshotRows> read(Shard shard, SnapshotScan.Query query, int roomOfAsker) {
            int maxBytes = context.config().tuning().pageBytes();
            ErasedKeys erased = shard.erased();
            int mostRowBytes = Math.min(room, roomOfAsker);
            return scan(shard, query.endPartition(), scan -> scan.read(query, maxBytes, mostRowBytes, erased))
                    .thenCompose(found -> {
                        int heldBack = found.heldBack() > roomOfAsker ? found.heldBack() : 0;
                        if (found.heldBack() > heldBack && found.pieces().isEmpty()) {
                            throw new NeedsRoom();
                        }
                        found.pieces().forEach(piece -> rowsRead += piece.changes());
                        return shards.paceHistory(found.pieces())
                                .thenApply(due -> new SnapshotRows(found.pieces(), found.reached(), heldBack));
                    });
        }
    }

    private final NodeContext context;
    private final Shards shards;
    private final ValueFolder folder;
    private final Compactor compactor;
    private final JobLimit reads;
    private final JobLimit outsizeReads;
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
        long fitting = HeapShare.LATEST_VALUES.ampleOf(context.host()) / Limits.PINNED_BATCH_BYTES;
        this.outsizeReads = new JobLimit(context.loop(), (int) Math.max(1, Math.min(READS_AT_ONCE, fitting)));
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

    /**
     * A read must choose its files in its turn, since those that are replaced are soon deleted. One that begins with an outsize
     * row is made again once there is room for that.
     */
    <T> CompletableFuture<T> inTurn(Function<Turn, CompletableFuture<T>> read) {
        if (waitingReads == MOST_WAITING_READS) {
            return Futures.refused(ErrorCode.OVERLOADED, "Too many readers are waiting for this node's latest values.");
        }
        waitingReads++;
        return reads.run(() -> read.apply(new Turn(Limits.OUTSIZE_BYTES)))
                .exceptionallyCompose(error -> Futures.cause(error) instanceof NeedsRoom
                        ? outsizeReads.run(() -> read.apply(new Turn(Integer.MAX_VALUE)))
                        : CompletableFuture.failedFuture(error))
                .whenComplete((rows, error) -> waitingReads--);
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
