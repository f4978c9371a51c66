package braid.partition;

import static braid.model.Invariants.check;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.history.History;
import braid.history.Journaled;
import braid.history.Manifest;
import braid.host.Heap;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.SearchTime;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.readiness.Activity;
import braid.readiness.LiveLogs;
import braid.readiness.RunCollector;
import braid.readiness.Tally;
import braid.readiness.Visits;
import braid.readiness.Watchers;
import braid.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The logs of one shard's partitions. Memory holds the open window, the windows on their way to the disk, and the last
 * one that got there, so that a live reader never needs a file. History holds the rest, and a last window that is too large.
 */
public final class PartitionLogs {
    /** A node may have dozens of replicas, and an idle one keeps its last window for good. */
    private static final int LAST_WINDOW_PART_OF_HEAP = 1024;

    private final History history;
    private final Visits visits;
    private final Watchers watchers = new Watchers();
    private final Heap heap;
    private LiveLogs live;
    private long sealedAt;
    private long indexBytesAtSeal;

    PartitionLogs(History history, Visits visits, Heap heap) {
        this.heap = heap;
        this.history = history;
        this.visits = visits;
        this.live = new LiveLogs(history.latest().lastPositions(), visits);
        this.sealedAt = live.lastStamp();
    }

    /** Adds the shard's next piece in stream order, and returns it with its sequence numbers. These start at 1. */
    public Piece append(long stamp, Piece unnumbered) {
        check(stamp > sealedAt, "a stamp must lie in one window");
        Piece piece = live.append(stamp, unnumbered);
        watchers.wake(piece);
        return piece;
    }

    /** Returns the rising partition ids within tables at which some registered reader's share begins or ends, or none if there may be too many. */
    public long[] watchedBounds(int most) {
        return watchers.mostBounds() > most ? new long[0] : watchers.bounds();
    }

    /**
     * Runs {@code onReady} inside each {@link #append} to one of these partitions, and after a {@link #restore}.
     * Register before the first read, and no change can fall between the two.
     */
    public Registration register(PartitionSet partitions, Runnable onReady) {
        return watchers.add(partitions, onReady)::run;
    }

    /**
     * Reads whole stamps, until it has {@code maxBytes} of changes or reaches {@code through}, which must be closed.
     * The slice may end earlier, even with no runs, but always gets past the reader's position if {@code through} does.
     *
     * <p>The result is already complete if memory had the answer. It fails with {@code CURSOR_EXPIRED} if a change of
     * these partitions after the position has been trimmed, and with a retryable code while a file awaits repair.
     */
    public CompletableFuture<Slice> read(PartitionSet partitions, Position after, long through, int maxBytes) {
        if (through <= after.completeStamp()) {
            return completedFuture(new Slice(List.of(), through));
        }
        if (!live.covers(partitions, after)) {
            // A rewrite or a copy may come in the midst of the read.
            long cleanThrough = history.eraser().cleanThrough();
            return history.read(partitions, after, through, maxBytes)
                    .thenApply(found ->
                            slice(found, Math.min(cleanThrough, history.eraser().cleanThrough())));
        }
        RunCollector collector = new RunCollector(through, maxBytes);
        live.read(partitions, after, collector);
        return completedFuture(slice(collector, Stamps.NONE));
    }

    /** Does the same, but leaves out what each table has had up to its stamp among some starts. */
    public CompletableFuture<Slice> readFrom(
            TableStamps starts, PartitionSet partitions, Position after, long through, int maxBytes) {
        if (after.completeStamp() >= starts.highest()) {
            return read(partitions, after, through, maxBytes);
        }
        NavigableMap<Long, PartitionSet> parts =
                starts.atLeast(after.completeStamp()).split(partitions);
        long first = parts.firstKey();
        return read(
                parts.firstEntry().getValue(),
                first > after.completeStamp() ? Position.endOf(first) : after,
                Math.min(through, Objects.requireNonNullElse(parts.higherKey(first), through)),
                maxBytes);
    }

    /** Returns the stamp of the last trimmed change of these partitions, or 0. Reading on from its end is safe. */
    public CompletableFuture<Long> earliest(PartitionSet partitions) {
        return history.earliest(partitions);
    }

    /**
     * Returns the sum of these partitions' sequence numbers at the end of a closed stamp: how many changes they had had.
     * Fails exactly when a {@link #read} from there would.
     */
    public CompletableFuture<Long> countThrough(PartitionSet partitions, long stamp) {
        return live.covers(partitions, Position.endOf(stamp))
                ? completedFuture(live.countThrough(partitions, stamp))
                : history.countThrough(partitions, stamp, new long[0]).thenApply(sums -> sums[0]);
    }

    /** Counts each table's partitions up to its own stamp. */
    public CompletableFuture<Long> countThrough(PartitionSet partitions, TableStamps stamps) {
        return stamps.split(partitions).entrySet().stream()
                .map(part -> countThrough(part.getValue(), part.getKey()))
                .reduce((some, more) -> some.thenCombine(more, Long::sum))
                .orElseThrow();
    }

    /** Counts in one pass for the parts between some cuts, as a {@link Tally} has them. */
    public CompletableFuture<long[]> countThrough(PartitionSet partitions, long stamp, long[] cuts) {
        return live.covers(partitions, Position.endOf(stamp))
                ? completedFuture(live.countThrough(partitions, stamp, cuts))
                : history.countThrough(partitions, stamp, cuts);
    }

    /**
     * Returns the stamp of these partitions' first retained change after a stamp whose {@linkplain Piece#highestTime time} is
     * at or after this one. It reads only windows in which the table has such a time.
     */
    public CompletableFuture<OptionalLong> firstStampReaching(PartitionSet partitions, long after, SearchTime moment) {
        long sealed = history.durable().through();
        OptionalLong inMemory = live.piecesAfter(Math.max(after, sealed)).stream()
                .filter(piece -> piece.highestTime() >= moment.millis() && piece.reaches(partitions, moment))
                .mapToLong(Piece::stamp)
                .findFirst();
        return history.firstStampReaching(partitions, after, sealed, moment)
                .thenApply(stored -> stored.isPresent() ? stored : inMemory);
    }

    /**
     * Ends the open window after the entry with this stamp, and perhaps its file. Every replica must do so at the same
     * entries. Completes in order, once durable, with the manifest whose encoding is the state to {@link Storage#open} from; or is refused, if a
     * {@link #restore} or {@link #delete} comes first.
     */
    public CompletableFuture<Manifest> seal(long stamp, Journaled journaled, boolean endFile) {
        check(stamp >= live.lastStamp(), "a seal is behind the log", stamp, live.lastStamp());
        sealedAt = stamp;
        indexBytesAtSeal = live.indexBytesEver();
        long windowAfter = history.latest().through();
        List<Piece> pieces = live.piecesAfter(windowAfter);
        boolean staysInMemory = Piece.outsizeBytesOf(pieces) <= heap.heapBytes() / LAST_WINDOW_PART_OF_HEAP;
        return history.seal(pieces, live.endPositionsAfter(windowAfter), journaled, endFile)
                .thenApply(manifest -> {
                    live.forgetThrough(Math.max(
                            staysInMemory ? windowAfter : manifest.through(),
                            history.trims().highest()));
                    return manifest;
                });
    }

    /** Drops the ended files that lie wholly at or below a stamp. Comes from a log entry, and a seal must follow. */
    public void trim(long throughStamp) {
        trim(TableStamps.ofAll(throughStamp));
    }

    /** Does the same, and drops some tables' changes further, each up to the end of a file. */
    public void trim(TableStamps through) {
        history.trim(through);
        live.forgetThrough(history.trims().highest());
    }

    /** Says that a manifest is durable in the journal, so that the files trimmed before it may be deleted. */
    public void onCheckpointed(Manifest manifest) {
        history.onCheckpointed(manifest);
    }

    /** Returns the memory that the index of the open window takes. With tiny changes, that is many times their size. */
    public long openIndexBytes() {
        return live.indexBytesEver() - indexBytesAtSeal;
    }

    /** Returns the same for the windows that are on their way to the disk. */
    public long waitingIndexBytes() {
        return live.indexBytesAfter(Math.min(sealedAt, history.durable().through())) - openIndexBytes();
    }

    /** Returns whether seals are stuck behind a slow or full disk, so that writes should be refused. */
    public boolean isBackedUp() {
        return history.isBackedUp();
    }

    /** Returns whether any of these partitions has changed after a stamp. Reads no file. */
    public boolean hasChangedAfter(PartitionSet partitions, long stamp) {
        return live.hasChangedAfter(partitions, stamp);
    }

    /** Returns which partitions have changed after a stamp, and how often. Reads no file. */
    public Activity activityAfter(long stamp) {
        return live.activityAfter(stamp);
    }

    /** Returns the highest id of a table that has ever had a change, or 0. It visits every partition that has. */
    public int lastTable() {
        return Arrays.stream(activityAfter(0).partitions())
                .mapToInt(PartitionIds::table)
                .reduce(0, Math::max);
    }

    /** Returns how many partitions have ever had a change. Each takes some heap for good. */
    public int writtenPartitions() {
        return live.writtenPartitions();
    }

    /** Returns the stamp of the last change, or 0. */
    public long lastStamp() {
        return live.lastStamp();
    }

    /** Returns the stamp of a table's last change, or 0. */
    public long lastStampOf(int table) {
        return live.lastStampsByTable(PartitionSet.ofTables(table), 0).getOrDefault(table, 0L);
    }

    /** Returns by table the stamp of the last change among some partitions that have changed after a stamp, at no cost for the others. */
    public SortedMap<Integer, Long> lastStampsAfter(PartitionSet partitions, long stamp) {
        return live.lastStampsByTable(partitions, stamp);
    }

    /** Returns the ids of those of some tables that have changed after a stamp, at no cost for the others. */
    public IntStream tablesChangedAfter(PartitionSet tables, long stamp) {
        return live.lastStampsByTable(tables, stamp).keySet().stream().mapToInt(id -> id);
    }

    /** Returns the ids of those of some tables that have a change which is not trimmed, rising. */
    public IntStream retainedTables(PartitionSet tables) {
        return retainedTables(tables, Integer.MAX_VALUE);
    }

    /** Does the same, but stops once it has found so many. */
    public IntStream retainedTables(PartitionSet tables, int most) {
        return live.lastStampsByTable(tables, history.latest().trims(), most).keySet().stream()
                .mapToInt(id -> id);
    }

    /** Returns the files, for copying, repair and retention. */
    public History history() {
        return history;
    }

    /** Replaces everything by another replica's state, whose files have been copied here. */
    public void restore(Bytes state) {
        goOnFrom(Manifest.decode(state));
    }

    /** Goes on from other shards' {@linkplain #endsOf ends}, which are in stream order. It must come before the first change. */
    public void inherit(List<Position> ends) {
        check(live.lastStamp() == 0, "a shard with changes cannot inherit partitions");
        goOnFrom(Manifest.inheriting(ends));
    }

    /** Returns where those of some partitions end that have ever had a change, in no order. Reads no file. */
    public List<Position> endsOf(PartitionSet partitions) {
        return live.endsOf(partitions);
    }

    /** Leaves all that the files have to them, since no live reader will come. */
    public void forgetDurable() {
        live.forgetThrough(history.durable().through());
    }

    private void goOnFrom(Manifest manifest) {
        live = new LiveLogs(manifest.lastPositions(), visits);
        sealedAt = live.lastStamp();
        indexBytesAtSeal = 0;
        history.restore(manifest);
        watchers.wakeAll();
    }

    /** Deletes the shard's files. */
    public void delete() {
        history.delete();
    }

    private Slice slice(RunCollector collector, long cleanThrough) {
        return new Slice(history.eraser().erased().applyTo(collector.pieces(), cleanThrough), collector.through());
    }
}
