package braid.readiness;

import static braid.model.Invariants.check;

import braid.index.IndexTotals;
import braid.index.IndexVersion;
import braid.index.PartitionEnd;
import braid.index.TableTotal;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.RunIndex;
import braid.model.Stamps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;

/** What memory holds of a shard's partition logs: their recent runs, and the ends of those that changed last. */
public final class LiveLogs {
    /** What a partition takes of the heap while its end is in memory. */
    public static final int END_BYTES = 96;

    private final Long2ObjectHashMap<PartitionLog> logs = new Long2ObjectHashMap<>(8, 0.8f);
    private final NavigableMap<Integer, TableEnd> tables = new TreeMap<>();
    private final RunBuffer runs = new RunBuffer();
    private final ReadinessSet readiness;
    private final Visits visits;
    private long lastStamp = Stamps.NONE;
    private long stampBeforeLast = Stamps.NONE;
    private long lastPartition;
    private long forgottenThrough;

    /** Ends that the index has given for partitions that are about to change. */
    private final Long2ObjectHashMap<Position> lookedUp = new Long2ObjectHashMap<>();

    private long flushedThrough;
    private int unflushed;
    private boolean hasEvicted;

    /** As in an {@link IndexVersion}. */
    private long weightedSum;

    /** Continues from an index and from later ends, in stream order, with none of their runs in memory. */
    public LiveLogs(IndexTotals indexed, List<PartitionEnd> ends, Visits visits) {
        this(indexed, ends, visits, new ReadinessSet(visits));
    }

    LiveLogs(IndexTotals indexed, List<PartitionEnd> ends, Visits visits, ReadinessSet readiness) {
        this.visits = visits;
        this.readiness = readiness;
        flushedThrough = indexed.version().stamp();
        weightedSum = indexed.version().sum();
        for (PartitionEnd end : ends) {
            PartitionLog log = logOf(end.partition());
            log.lastSequence = end.sequence() - end.changes();
            moveEndPosition(log, end.stamp(), end.sequence());
            if (end.stamp() <= flushedThrough) {
                unflushed--;
                log.table.unflushed--;
            }
        }
        for (TableTotal total : indexed.tables()) {
            TableEnd table = tableOf(total.lowest());
            table.include(total.lowest());
            table.include(total.highest());
            table.changes += total.changes();
            table.lastStamp = Math.max(table.lastStamp, total.lastStamp());
            table.onEvicted(total.lowest(), total.highest(), total.lastStamp());
            hasEvicted = true;
        }
        lastStamp = Math.max(lastStamp, flushedThrough);
        forgottenThrough = lastStamp;
    }

    /** Returns whether any partition's end is in the index alone. */
    public boolean hasEvicted() {
        return hasEvicted;
    }

    /** Returns whether a partition can be appended to. If not, its end must first be {@linkplain #onLookedUp looked up}. */
    public boolean knowsEndOf(long partition) {
        return logs.containsKey(partition) || lookedUp.containsKey(partition) || !mayHaveEvicted(partition);
    }

    /** Takes ends from the present version of the index, in the place of those that it was given before. */
    public void onLookedUp(List<Position> ends) {
        lookedUp.clear();
        ends.forEach(end -> lookedUp.put(end.partition(), end));
    }

    /** Returns those of some positions that lie beyond their partitions' ends, which must be known. */
    public List<PartitionEnd> advancesTo(List<Position> positions) {
        return positions.stream()
                .map(to -> new PartitionEnd(
                        to.partition(), to.stamp(), to.sequence(), to.sequence() - logOf(to.partition()).lastSequence))
                .filter(end -> end.changes() > 0)
                .toList();
    }

    /** Returns how many partitions have changed since the last {@link #flush}. */
    public int unflushed() {
        return unflushed;
    }

    /** Says that all ends go to the index now, and returns its new totals. */
    public IndexTotals flush() {
        flushedThrough = lastStamp;
        unflushed = 0;
        tables.values().forEach(table -> table.unflushed = 0);
        return new IndexTotals(
                new IndexVersion(lastStamp, weightedSum),
                tables.values().stream().map(TableEnd::total).toList());
    }

    /** Forgets the partitions that changed longest ago, as far as the index has them and their runs are forgotten. */
    public void evictDownTo(int partitions) {
        long through = Math.min(flushedThrough, forgottenThrough);
        for (PartitionLog log = readiness.oldest();
                log != null && log.lastStamp <= through && logs.size() > partitions;
                log = readiness.oldest()) {
            readiness.remove(log);
            logs.remove(log.partition);
            log.table.onEvicted(log.partition, log.partition, log.lastStamp);

            hasEvicted = true;
        }
    }

    /** Adds the shard's next piece in stream order, and returns it with a stamp and its sequence numbers. */
    public Piece append(long stamp, Piece unnumbered) {
        Piece.Builder index = new Piece.Builder(2 * unnumbered.index().length() + 10);
        long first = runs.end();
        for (RunIndex run = unnumbered.runIndex(); run.next(); ) {
            PartitionLog log = logOf(run.partition());
            index.add(stamp, log.partition, log.lastSequence + 1, run.count(), run.length());
            log.newestRun = runs.add(log, stamp, run.count(), (int) (runs.end() - first));
            moveEndPosition(log, stamp, log.lastSequence + run.count());
        }
        Piece piece = index.buildFrom(unnumbered);
        runs.setPiece(first, piece);
        return piece;
    }

    /** Returns whether memory is sure to have all of these partitions' changes after a position, of which there may be none. */
    public boolean covers(PartitionSet partitions, Position after) {
        long stamp = after.completeStamp();
        return stamp >= forgottenThrough
                || !(mayHaveEvictedAfter(stamp, partitions)
                        || readiness.anyReadyAfter(
                                tablesOf(partitions), after, partitions, log -> runs.lastDroppedStamp(log) > stamp));
    }

    /** Offers what follows a position that memory {@link #covers}. The partitions that are ready pick the pieces. */
    public void read(PartitionSet partitions, Position after, RunCollector collector) {
        List<PartitionLog> ready = readyAfter(after, partitions);
        if (ready.isEmpty()) {
            return;
        }
        long first = runs.firstAfter(after);
        BitSet news = new BitSet();
        for (PartitionLog log : ready) {
            int found = 0;
            for (long run = log.newestRun; run >= first; run = runs.previous(run)) {
                news.set((int) (run - first));
                found++;
            }
            visits.count(found);
        }
        for (int next = news.nextSetBit(0); next >= 0; ) {
            Piece piece = runs.pieceOf(first + next);
            if (!collector.wants(piece.stamp())) {
                return;
            }
            int end = (int) (runs.afterPieceOf(first + next) - first);
            boolean allReady = runs.firstInPieceOf(first + next) == first + next && news.nextClearBit(next) >= end;
            if (allReady) {
                collector.add(piece);
            } else {
                collector.add(piece, run -> run.endsAfter(after) && partitions.contains(run.partition()));
            }
            next = news.nextSetBit(end);
        }
    }

    /** Returns whether a set has some of a table's written partitions and may lack others. */
    public boolean splitsATable(PartitionSet partitions) {
        return tablesOf(partitions).stream().anyMatch(table -> table.isSplitBy(partitions));
    }

    /** Returns the sum of some whole tables' sequence numbers at the end of a stamp that memory {@link #covers}. */
    public long countTablesThrough(PartitionSet partitions, long stamp) {
        long count = tablesOf(partitions).stream()
                .mapToLong(table -> table.changesIn(partitions))
                .sum();
        long first = runs.firstAfter(Position.endOf(stamp));
        for (PartitionLog log : readyAfter(Position.endOf(stamp), partitions)) {
            count -= runs.changesFrom(first, log);
        }
        return count;
    }

    /** Counts what any partitions have had from the last flush to such a stamp. That is negative if the stamp is earlier. */
    public void countFromFlush(PartitionSet partitions, long stamp, Tally tally) {
        long first = runs.firstAfter(Position.endOf(stamp));
        for (TableEnd table : tablesOf(partitions)) {
            forEachChanged(table, partitions, Math.min(stamp, flushedThrough), log -> {
                long sinceFlush = log.lastStamp > flushedThrough ? log.lastSequence - log.flushedSequence : 0;
                tally.add(log.partition, sinceFlush - runs.changesFrom(first, log));
            });
        }
    }

    /** Returns the partitions in memory that have changed after a stamp, at no cost for the others. */
    public Activity activityAfter(long stamp) {
        List<PartitionLog> ready = readiness.readyAfter(Position.endOf(stamp), PartitionSet.ALL);
        long countedAfter = Math.max(stamp, forgottenThrough);
        long first = runs.firstAfter(Position.endOf(countedAfter));
        long[] partitions = new long[ready.size()];
        long[] changes = new long[ready.size()];
        for (int i = 0; i < changes.length; i++) {
            partitions[i] = ready.get(i).partition;
            changes[i] = runs.changesFrom(first, ready.get(i));
        }
        return new Activity(partitions, changes, countedAfter);
    }

    /** Returns every piece after a stamp, in stream order: the window to seal. */
    public List<Piece> piecesAfter(long stamp) {
        check(stamp >= forgottenThrough, "runs were forgotten before they were sealed", stamp, forgottenThrough);
        List<Piece> window = new ArrayList<>();
        for (long run = runs.firstAfter(Position.endOf(stamp)); run < runs.end(); run = runs.afterPieceOf(run)) {
            window.add(runs.pieceOf(run));
        }
        return window;
    }

    /** Returns the memory that the runs after a stamp take, besides their changes. The same on every replica that has them all. */
    public long indexBytesAfter(long stamp) {
        return (runs.end() - runs.firstAfter(Position.endOf(stamp))) * RunBuffer.RUN_BYTES;
    }

    /** Returns where some logs end that have changed after both a stamp and the last flush, in stream order. */
    public List<PartitionEnd> unflushedEndsAfter(long stamp, PartitionSet partitions) {
        List<PartitionEnd> ends = new ArrayList<>();
        readiness
                .readyAfter(Position.endOf(Math.max(stamp, flushedThrough)), partitions)
                .forEach(log -> ends.add(log.end()));
        Collections.reverse(ends);
        return ends;
    }

    public long heapBytes() {
        return indexBytesAfter(Stamps.NONE) + (long) END_BYTES * logs.size();
    }

    /** Returns the stamp of the last change. */
    public long lastStamp() {
        return lastStamp;
    }

    /** Returns the stamp of a table's last change, or 0. */
    public long lastStampOf(int table) {
        TableEnd end = tables.get(table);
        return end == null ? Stamps.NONE : end.lastStamp;
    }

    /** Returns the ids of the tables that have ever had a change, rising. */
    public IntStream tables() {
        return tables.keySet().stream().mapToInt(id -> id);
    }

    /** Frees the runs up to a stamp. Their partitions stay in the readiness set. */
    public void forgetThrough(long stamp) {
        if (stamp > forgottenThrough) {
            forgottenThrough = stamp;
            runs.dropBefore(runs.firstAfter(Position.endOf(stamp)));
        }
    }

    /** Live readers share one walk of the last entry's partitions. The others go through their own tables. */
    private List<PartitionLog> readyAfter(Position after, PartitionSet partitions) {
        if (after.completeStamp() >= stampBeforeLast) {
            return readiness.readyAfter(after, partitions);
        }
        List<PartitionLog> ready = new ArrayList<>();
        readiness.anyReadyAfter(tablesOf(partitions), after, partitions, log -> {
            ready.add(log);
            return false;
        });
        return ready;
    }

    /**
     * Visits those of a table's partitions in a set that have changed after a stamp, which is not after the last flush. A stream
     * of a busy table has far fewer ids than the table has such partitions, and its own are then looked up.
     */
    private void forEachChanged(TableEnd table, PartitionSet partitions, long stamp, Consumer<PartitionLog> visitor) {
        PartitionSet own = partitions.bounds().length < table.unflushed ? table.partOf(partitions) : null;
        if (own == null || own.size() >= table.unflushed) {
            readiness.anyReadyAfter(List.of(table), Position.endOf(stamp), partitions, log -> {
                visitor.accept(log);
                return false;
            });
            return;
        }
        long[] bounds = own.bounds();
        for (int i = 0; i < bounds.length; i += 2) {
            for (long partition = bounds[i]; partition < bounds[i + 1]; partition++) {
                PartitionLog log = logs.get(partition);
                if (log != null && log.lastStamp > stamp) {
                    visitor.accept(log);
                }
            }
        }
        visits.countExamined((int) own.size(), 0);
    }

    /** Returns the written tables that have any of some partitions, at no cost for the others. */
    private List<TableEnd> tablesOf(PartitionSet partitions) {
        List<TableEnd> found = new ArrayList<>();
        long[] bounds = partitions.bounds();
        for (int i = 0, next = 0; i < bounds.length; i += 2) {
            int end = PartitionIds.table(Math.min(bounds[i + 1] - 1, PartitionIds.END)) + 1;
            if (next < end) {
                found.addAll(tables.subMap(Math.max(next, PartitionIds.table(bounds[i])), end)
                        .values());
                next = end;
            }
        }
        return found;
    }

    private boolean mayHaveEvicted(long partition) {
        TableEnd table = hasEvicted ? tables.get(PartitionIds.table(partition)) : null;
        return table != null && table.mayHaveEvicted(partition);
    }

    private boolean mayHaveEvictedAfter(long stamp, PartitionSet partitions) {
        return hasEvicted
                && tablesOf(partitions).stream()
                        .anyMatch(table -> table.evictedThrough > stamp && table.mayMeet(partitions));
    }

    private PartitionLog logOf(long partition) {
        PartitionLog log = logs.get(partition);
        return log == null ? newLog(partition) : log;
    }

    private PartitionLog newLog(long partition) {
        Position end = lookedUp.remove(partition);
        check(end != null || !mayHaveEvicted(partition), "a partition's end was not looked up");
        PartitionLog log = new PartitionLog(partition, tableOf(partition));
        if (end != null) {
            log.lastStamp = end.stamp();
            log.lastSequence = end.sequence();
        }
        logs.put(partition, log);
        return log;
    }

    private TableEnd tableOf(long partition) {
        return tables.computeIfAbsent(PartitionIds.table(partition), table -> new TableEnd());
    }

    private void moveEndPosition(PartitionLog log, long stamp, long sequence) {
        if (stamp < lastStamp || (stamp == lastStamp && log.partition < lastPartition)) {
            throw new IllegalStateException("A run is out of stream order: stamp %d, partition %d follows %d, %d"
                    .formatted(stamp, log.partition, lastStamp, lastPartition));
        }
        stampBeforeLast = stamp > lastStamp ? lastStamp : stampBeforeLast;
        lastStamp = stamp;
        lastPartition = log.partition;
        if (log.lastStamp <= flushedThrough) {
            log.flushedSequence = log.lastSequence;
            unflushed++;
            log.table.unflushed++;
        }
        weightedSum += (sequence - log.lastSequence) * IndexVersion.weightOf(log.partition);
        log.lastStamp = stamp;
        log.table.lastStamp = stamp;
        log.table.changes += sequence - log.lastSequence;

        log.lastSequence = sequence;
        readiness.onChanged(log);
    }
}
