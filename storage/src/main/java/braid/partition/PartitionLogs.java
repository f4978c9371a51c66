package braid.partition;

import static braid.model.Invariants.check;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.history.History;
import braid.history.Journaled;
import braid.history.Manifest;
import braid.index.PartitionEnd;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.SearchTime;
import braid.model.TableStamps;
import braid.readiness.Activity;
import braid.readiness.LiveLogs;
import braid.readiness.RunCollector;
import braid.readiness.Tally;
import braid.readiness.Visits;
import braid.readiness.Watchers;
import braid.wire.Bytes;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The logs of one shard's partitions. Memory holds the open window, the windows on their way to the disk, and the last
 * one that got there, so that a live reader never needs a file. History holds the rest.
 */
public final class PartitionLogs {
    private final History history;
    private final Visits visits;
    private final Watchers watchers = new Watchers();
    private LiveLogs live;
    private long sealedAt;
    private int keptEnds = Integer.MAX_VALUE;

    PartitionLogs(History history, Visits visits) {
        this.history = history;
        this.visits = visits;
        this.live = newLive();
        this.sealedAt = live.lastStamp();
    }

    /** Adds the shard's next piece in stream order, and returns it with its sequence numbers. These start at 1. */
    public Piece append(long stamp, Piece unnumbered) {
        check(stamp > sealedAt, "a stamp must lie in one window");
        Piece piece = live.append(stamp, unnumbered);
        watchers.wake(piece);
        return piece;
    }

    /** Says for how many partitions memory should spare a look-up, of those that the index has. */
    public void keepEnds(int partitions) {
        keptEnds = partitions;
    }

    /** Returns whether {@link #knowsEndOf} is true of every partition. */
    public boolean knowsAllEnds() {
        return !live.hasEvicted();
    }

    /** Returns whether a partition can be appended to or inherited. If not, it takes a {@link #lookUp} first. */
    public boolean knowsEndOf(long partition) {
        return live.knowsEndOf(partition);
    }

    /**
     * Fetches from the index the ends that memory lacks of some partitions, and forgets those that it fetched before. Nothing may
     * be appended meanwhile. It fails with a retryable code while the index awaits repair.
     */
    public CompletableFuture<Void> lookUp(LongStream partitions) {
        LiveLogs asking = live;
        asking.onLookedUp(List.of());
        return history.findFlushedEnds(partitions
                        .filter(partition -> !asking.knowsEndOf(partition))
                        .toArray())
                .thenAccept(asking::onLookedUp);
    }

    /** Returns the rising partition ids at which some registered reader's share begins or ends. */
    public long[] watchedBounds() {
        return watchers.bounds();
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
            return history.read(partitions, after, through, maxBytes).thenApply(PartitionLogs::slice);
        }
        RunCollector collector = new RunCollector(through, maxBytes);
        live.read(partitions, after, collector);
        return completedFuture(slice(collector));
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
        return live.covers(partitions, Position.endOf(stamp)) && !live.splitsATable(partitions)
                ? completedFuture(live.countTablesThrough(partitions, stamp))
                : countThrough(partitions, stamp, new long[0]).thenApply(sums -> sums[0]);
    }

    /** Does the same in one pass for the parts between some cuts, as a {@link Tally} has them. */
    public CompletableFuture<long[]> countThrough(PartitionSet partitions, long stamp, long[] cuts) {
        if (!live.covers(partitions, Position.endOf(stamp))) {
            return history.countThrough(partitions, stamp, cuts);
        }
        Tally tally = new Tally(cuts);
        live.countFromFlush(partitions, stamp, tally);
        return history.indexed().version().isEmpty()
                ? completedFuture(tally.sums())
                : history.askIndex(index -> {
                    index.totals(partitions, cuts, end -> tally.add(end.partition(), end.changes()));
                    return tally.sums();
                });
    }

    /** Counts each table's partitions up to its own stamp. */
    public CompletableFuture<Long> countThrough(PartitionSet partitions, TableStamps stamps) {
        return stamps.split(partitions).entrySet().stream()
                .map(part -> countThrough(part.getValue(), part.getKey()))
                .reduce((some, more) -> some.thenCombine(more, Long::sum))
                .orElseThrow();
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
        return seal(stamp, journaled, endFile, Integer.MAX_VALUE);
    }

    /** Does the same, and flushes the partitions' ends to the index if so many have moved. Every replica must give the same number. */
    public CompletableFuture<Manifest> seal(long stamp, Journaled journaled, boolean endFile, int flushFrom) {
        check(stamp >= live.lastStamp(), "a seal is behind the log", stamp, live.lastStamp());
        sealedAt = stamp;
        long windowAfter = history.latest().through();
        return history.seal(live, journaled, endFile, flushFrom).thenApply(manifest -> {
            live.forgetThrough(Math.max(windowAfter, history.trims().highest()));
            live.evictDownTo(keptEnds);
            return manifest;
        });
    }

    /** Leaves all that the files have to them, since no live reader will come. */
    public void forgetDurable() {
        live.forgetThrough(history.durable().through());
        live.evictDownTo(0);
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
        return live.indexBytesAfter(sealedAt);
    }

    /** Returns the same for the windows that are on their way to the disk. */
    public long waitingIndexBytes() {
        return live.indexBytesAfter(Math.min(sealedAt, history.durable().through())) - openIndexBytes();
    }

    /** Returns the memory that the indexes of all windows take, and the ends of partitions. */
    public long heapBytes() {
        return live.heapBytes();
    }

    /** Returns whether seals are stuck behind a slow or full disk, so that writes should be refused. */
    public boolean isBackedUp() {
        return history.isBackedUp();
    }

    /** Returns which partitions have changed after a stamp, and how often. Reads no file. */
    public Activity activityAfter(long stamp) {
        return live.activityAfter(stamp);
    }

    /** Returns the highest id of a table that has ever had a change, or 0. */
    public int lastTable() {
        return live.tables().reduce(0, Math::max);
    }

    /** Returns the stamp of the last change, or 0. */
    public long lastStamp() {
        return live.lastStamp();
    }

    /** Returns the stamp of a table's last change, or 0. */
    public long lastStampOf(int table) {
        return live.lastStampOf(table);
    }

    /** Returns the ids of the tables that have a change which is not trimmed, rising. It visits all that were ever written. */
    public IntStream retainedTables() {
        return live.tables().filter(this::retains);
    }

    /** Returns whether a table has a change which is not trimmed. */
    public boolean retains(int table) {
        return live.lastStampOf(table) > history.latest().trims().of(table);
    }

    /** Returns the files, for copying, repair and retention. */
    public History history() {
        return history;
    }

    /** Replaces everything by another replica's state, whose files have been copied here. */
    public void restore(Bytes state) {
        history.restore(Manifest.decode(state));
        goOnWith(newLive());
    }

    /** Takes up some of other shards' {@link #endsAfter ends} ahead of {@link #inherit}. They go to the index, so they may be many. */
    public void inheritAhead(List<Position> ends) {
        check(live.lastStamp() == 0, "a shard with changes cannot inherit partitions");
        history.inheritAhead(live.advancesTo(ends));
        live = newLive();
    }

    /**
     * Goes on from other shards' ends, which are in stream order, and from those that came ahead. Of two for one partition
     * the later counts. It must come before the first change.
     */
    public void inherit(List<Position> ends) {
        check(live.lastStamp() == 0, "a shard with changes cannot inherit partitions");
        List<PartitionEnd> advanced = live.advancesTo(ends);
        history.inherit(advanced);
        Manifest begun = history.latest();
        // These partitions changed last, so they stay in memory also if they have gone to the index.
        goOnWith(new LiveLogs(
                begun.flushed().totals(),
                begun.isIndexed()
                        ? advanced.stream().map(end -> end.withChanges(0)).toList()
                        : advanced,
                visits));
    }

    /**
     * Returns the present ends of those of some partitions that have changed after a stamp: by rising id, and at most so many.
     * The others cost nothing. The result is already complete if memory had the answer.
     */
    public CompletableFuture<List<Position>> endsAfter(long stamp, PartitionSet partitions, int most) {
        NavigableMap<Long, Position> ends = new TreeMap<>();
        live.unflushedEndsAfter(stamp, partitions).forEach(end -> ends.put(end.partition(), end.position()));
        Supplier<List<Position>> lowest =
                () -> ends.values().stream().limit(most).toList();
        return stamp >= history.indexed().lastStamp()
                ? completedFuture(lowest.get())
                : history.askIndex(index -> {
                    index.changedAfter(stamp, partitions)
                            .limit(most)
                            .forEach(end -> ends.putIfAbsent(end.partition(), end.position()));
                    return lowest.get();
                });
    }

    private LiveLogs newLive() {
        return new LiveLogs(history.indexed(), history.unindexedEnds(), visits);
    }

    private void goOnWith(LiveLogs next) {
        live = next;
        sealedAt = live.lastStamp();
        watchers.wakeAll();
    }

    /** Deletes the shard's files. */
    public void delete() {
        history.delete();
    }

    private static Slice slice(RunCollector collector) {
        return new Slice(collector.pieces(), collector.through());
    }
}
