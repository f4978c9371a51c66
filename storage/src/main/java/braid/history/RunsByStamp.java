package braid.history;

import braid.model.PartitionIds;
import braid.model.Piece;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import braid.wire.Codec;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Puts the runs of a window's blocks, which are stored by partition, back into stream order. Each thread reuses its
 * arrays, since the garbage of a reader that catches up would pause the live ones.
 */
final class RunsByStamp {
    private static final int MOST_KEPT_BYTES = 2 << 20;
    private static final int NO_RUN = -1;
    private static final ThreadLocal<RunsByStamp> OF_THREAD = ThreadLocal.withInitial(RunsByStamp::new);

    /** The places of a run's numbers in {@link #runs}. {@code NEXT} is the next run that has its stamp. */
    private static final int STAMP = 0, PARTITION = 1, SEQUENCE = 2, COUNT = 3, OFFSET = 4, LENGTH = 5, NEXT = 6;

    private static final int NUMBERS = 7;

    private final Long2LongHashMap firstRuns = new Long2LongHashMap(NO_RUN);
    private byte[] expanded = new byte[0];
    private int expandedBytes;
    private long[] runs = new long[64 * NUMBERS];
    private int runsEnd;

    private RunsByStamp() {}

    /** Returns this thread's, emptied. */
    static RunsByStamp empty() {
        RunsByStamp own = OF_THREAD.get();
        own.expandedBytes = 0;
        own.runsEnd = 0;
        return own;
    }

    /** Returns a reader of a block's content, whose positions are the offsets for {@link #add}. */
    ByteReader expand(Codec codec, Bytes stored, int rawBytes) {
        int start = expandedBytes;
        expandedBytes += rawBytes;
        if (expandedBytes > expanded.length) {
            expanded = Arrays.copyOf(expanded, expandedBytes + expandedBytes / 4);
        }
        codec.expand(stored, expanded, start, rawBytes);
        return new ByteReader(expanded, start, rawBytes);
    }

    /** Takes a run. They must come by partition, and then by sequence. */
    void add(long stamp, long partition, long firstSequence, int count, int offset, int length) {
        if (runsEnd == runs.length) {
            runs = Arrays.copyOf(runs, 2 * runsEnd);
        }
        runs[runsEnd + STAMP] = stamp;
        runs[runsEnd + PARTITION] = partition;
        runs[runsEnd + SEQUENCE] = firstSequence;
        runs[runsEnd + COUNT] = count;
        runs[runsEnd + OFFSET] = offset;
        runs[runsEnd + LENGTH] = length;
        runsEnd += NUMBERS;
    }

    /** Makes one piece for each stamp and table, in no order, and forgets the runs. */
    void drainTo(List<Piece> pieces) {
        if (runsEnd == 0) {
            return;
        }
        firstRuns.clear();
        for (int run = runsEnd - NUMBERS; run >= 0; run -= NUMBERS) {
            runs[run + NEXT] = firstRuns.put(runs[run + STAMP], run);
        }
        firstRuns.forEachLong((stamp, first) -> {
            for (int run = (int) first; run != NO_RUN; ) {
                run = addPiece(run, pieces);
            }
        });
        runsEnd = 0;
        if (expanded.length + (long) Long.BYTES * runs.length > MOST_KEPT_BYTES) {
            OF_THREAD.remove();
        }
    }

    /** Returns the stamp's first run of the next table, if there is one. */
    private int addPiece(int first, List<Piece> pieces) {
        int table = PartitionIds.table(runs[first + PARTITION]);
        int count = 0;
        int bytes = 0;
        int end = first;
        for (; end != NO_RUN && PartitionIds.table(runs[end + PARTITION]) == table; end = (int) runs[end + NEXT]) {
            count++;
            bytes += (int) runs[end + LENGTH];
        }
        byte[] body = new byte[bytes];
        Piece.Builder index = new Piece.Builder(10 * count + 10);
        for (int run = first, at = 0; run != end; run = (int) runs[run + NEXT]) {
            int length = (int) runs[run + LENGTH];
            index.add(runs[run + STAMP], runs[run + PARTITION], runs[run + SEQUENCE], (int) runs[run + COUNT], length);
            System.arraycopy(expanded, (int) runs[run + OFFSET], body, at, length);
            at += length;
        }
        pieces.add(index.build(Bytes.of(body)));
        return end;
    }
}
