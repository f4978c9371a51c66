package braid.readiness;

import static braid.model.Invariants.check;

import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.RunIndex;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.readiness.RunBuffer.Held;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;

/** What memory holds of a shard's partition logs: where each one ends, and their recent runs. */
public final class LiveLogs {
    private final RunBuffer runs = new RunBuffer();
    private final ReadinessSet readiness;
    private final Visits visits;
    private long lastStamp = Stamps.NONE;
    private long lastPartition;
    private long forgottenThrough;

    /** Continues logs that end at these positions, in stream order, with none of their runs in memory. */
    public LiveLogs(List<Position> endPositions, Visits visits) {
        this(endPositions, visits, new ReadinessSet(visits));
    }

    LiveLogs(List<Position> endPositions, Visits visits, ReadinessSet readiness) {
        this.visits = visits;
        this.readiness = readiness;
        for (Position endPosition : endPositions) {
            moveEndPosition(readiness.logOf(endPosition.partition()), endPosition.stamp(), endPosition.sequence());
        }
        forgottenThrough = lastStamp;
    }

    /** Adds the shard's next piece in stream order, and returns it with a stamp and its sequence numbers. */
    public Piece append(long stamp, Piece unnumbered) {
        Piece.Builder index = new Piece.Builder(2 * unnumbered.index().length() + 10);
        long first = runs.end();
        for (RunIndex run = unnumbered.runIndex(); run.next(); ) {
            PartitionLog log = readiness.logOf(run.partition());
            index.add(stamp, log.partition, log.lastSequence + 1, run.count(), run.length());
            log.newestRun = runs.add(log, run.count());
            moveEndPosition(log, stamp, log.lastSequence + run.count());
        }
        Piece piece = index.buildFrom(unnumbered);
        runs.addPiece(first, piece);
        return piece;
    }

    /** Returns whether memory has all of these partitions' changes after a position, as it does if there are none. */
    public boolean covers(PartitionSet partitions, Position after) {
        long stamp = after.completeStamp();
        return stamp >= forgottenThrough
                || readiness.allReadyAfter(after, partitions, log -> runs.lastDroppedStamp(log) <= stamp);
    }

    public boolean hasChangedAfter(PartitionSet partitions, long stamp) {
        return !readiness.allReadyAfter(Position.endOf(stamp), partitions, log -> false);
    }

    /** Offers what follows a position that memory {@link #covers}. The partitions that are ready pick the pieces. */
    public void read(PartitionSet partitions, Position after, RunCollector collector) {
        List<PartitionLog> ready = readiness.readyAfter(after, partitions);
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
        List<Held> pieces = runs.piecesFrom(first);
        int place = 0;
        for (int next = news.nextSetBit(0); next >= 0; ) {
            place = RunBuffer.placeOf(first + next, pieces, place, pieces.size());
            Held held = pieces.get(place);
            if (!collector.wants(held.piece().stamp())) {
                return;
            }
            int end = (int) (held.end() - first);
            if (held.first() == first + next && news.nextClearBit(next) >= end) {
                collector.add(held.piece());
            } else {
                collector.add(held.piece(), run -> run.endsAfter(after) && partitions.contains(run.partition()));
            }
            next = news.nextSetBit(end);
        }
    }

    /** Returns the sum of these partitions' sequence numbers at the end of a stamp that memory {@link #covers}. */
    public long countThrough(PartitionSet partitions, long stamp) {
        return countThrough(partitions, stamp, new long[0])[0];
    }

    /** Does the same for the parts between some cuts. */
    public long[] countThrough(PartitionSet partitions, long stamp, long[] cuts) {
        Tally tally = new Tally(cuts);
        readiness.count(partitions, tally);
        long first = runs.firstAfter(Position.endOf(stamp));
        for (PartitionLog log : readiness.readyAfter(Position.endOf(stamp), partitions)) {
            tally.add(log.partition, -runs.changesFrom(first, log));
        }
        return tally.sums();
    }

    /** Returns the partitions that have changed after a stamp, at no cost for the others. */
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

    /** Returns the stamp of the last change of each of some tables that has changed after a stamp. That counts as nobody's read. */
    public SortedMap<Integer, Long> lastStampsByTable(PartitionSet tables, long after) {
        return lastStampsByTable(tables, TableStamps.ofAll(after), Integer.MAX_VALUE);
    }

    /** Does the same with a stamp for each table, and stops once it has found so many. */
    public SortedMap<Integer, Long> lastStampsByTable(PartitionSet tables, TableStamps after, int most) {
        return readiness.lastStampsByTable(tables, after, most);
    }

    /** Returns every piece after a stamp, in stream order: the window to seal. */
    public List<Piece> piecesAfter(long stamp) {
        check(stamp >= forgottenThrough, "runs were forgotten before they were sealed", stamp, forgottenThrough);
        return runs.piecesFrom(runs.firstAfter(Position.endOf(stamp))).stream()
                .map(Held::piece)
                .toList();
    }

    /** Returns the memory that the runs after a stamp take, besides their changes. The same on every replica that has them all. */
    public long indexBytesAfter(long stamp) {
        return (runs.end() - runs.firstAfter(Position.endOf(stamp))) * RunBuffer.RUN_BYTES;
    }

    /** Returns the same for all the runs that were ever appended here. */
    public long indexBytesEver() {
        return runs.end() * RunBuffer.RUN_BYTES;
    }

    /** Returns where the logs end that have changed after a stamp, in stream order. Memory must have their last runs. */
    public List<Position> endPositionsAfter(long stamp) {
        long first = runs.firstAfter(Position.endOf(stamp));
        BitSet superseded = runs.supersededFrom(first);
        List<Position> ends = new ArrayList<>();
        for (Held held : runs.piecesFrom(first)) {
            int place = (int) (held.first() - first);
            int last = superseded.previousClearBit((int) (held.end() - first) - 1);
            for (RunIndex run = held.piece().runIndex(); place <= last && run.next(); place++) {
                if (!superseded.get(place)) {
                    ends.add(new Position(run.stamp(), run.partition(), run.lastSequence()));
                }
            }
        }
        return ends;
    }

    /** Returns where those of some partitions end that have ever had a change, in no order. */
    public List<Position> endsOf(PartitionSet partitions) {
        return readiness.readyAfter(Position.endOf(Stamps.NONE), partitions).stream()
                .map(PartitionLog::endPosition)
                .toList();
    }

    public int writtenPartitions() {
        return readiness.size();
    }

    /** Returns the stamp of the last change. */
    public long lastStamp() {
        return lastStamp;
    }

    /** Frees the runs up to a stamp. Their partitions stay in the readiness set. */
    public void forgetThrough(long stamp) {
        if (stamp > forgottenThrough) {
            forgottenThrough = stamp;
            runs.dropBefore(runs.firstAfter(Position.endOf(stamp)));
        }
    }

    private void moveEndPosition(PartitionLog log, long stamp, long sequence) {
        if (stamp < lastStamp || (stamp == lastStamp && log.partition < lastPartition)) {
            throw new IllegalStateException("A run is out of stream order: stamp %d, partition %d follows %d, %d"
                    .formatted(stamp, log.partition, lastStamp, lastPartition));
        }
        lastStamp = stamp;
        lastPartition = log.partition;
        log.lastStamp = stamp;
        readiness.onChanged(log, sequence - log.lastSequence);
        log.lastSequence = sequence;
    }
}
