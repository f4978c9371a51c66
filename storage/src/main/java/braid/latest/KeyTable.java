package braid.latest;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The keys of some consecutive rows, and for each key the last of them that has it. A worker has one, and reuses it. */
public final class KeyTable {
    private static final int KEY_BYTES_A_ROW = 32;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int mostRows;
    private final long seed;
    private byte[] keys = new byte[256];

    /** Where each row's key begins, and where the last one ends. */
    private int[] starts = new int[17];

    private long[] stamps = new long[16];

    /** Open addressing. A slot has half of a key's hash, and its row plus one; or is 0. */
    private long[] slots = new long[0];

    private int mask;
    private int rows;

    /**
     * Makes a table that takes up to about 64 bytes for each of so many rows.
     *
     * @param seed random, so that no writer can choose keys that collide
     */
    public KeyTable(int mostRows, long seed) {
        this.mostRows = mostRows;
        this.seed = seed;
    }

    void clear() {
        rows = 0;
    }

    boolean isFull() {
        return rows == mostRows || starts[rows] >= (long) mostRows * KEY_BYTES_A_ROW;
    }

    void add(Rows row) {
        if (rows == stamps.length) {
            stamps = Arrays.copyOf(stamps, 2 * rows);
            starts = Arrays.copyOf(starts, 2 * rows + 1);
        }
        int end = starts[rows] + row.keyLength;
        if (end > keys.length) {
            keys = Arrays.copyOf(keys, end + end / 4);
        }
        System.arraycopy(row.keyArray, row.keyOffset, keys, starts[rows], row.keyLength);
        stamps[rows++] = row.stamp;
        starts[rows] = end;
    }

    /** Indexes the rows, and lowers the {@code until} of each that one of the others replaces. */
    void resolve(long[] until) {
        int size = Integer.highestOneBit(4 * rows - 1);
        if (slots.length < size) {
            slots = new long[size];
        }
        Arrays.fill(slots, 0, size, 0);
        mask = size - 1;
        for (int row = 0; row < rows; row++) {
            int hash = hash(keys, starts[row], starts[row + 1]);
            int slot = replace(hash, keys, starts[row], starts[row + 1], stamps[row], until);
            slots[slot] = ((long) hash << Integer.SIZE) | (row + 1);
        }
    }

    /** Does the same for a row that comes after all that were {@linkplain #resolve resolved}. */
    void resolveLater(Rows later, long[] until) {
        int end = later.keyOffset + later.keyLength;
        replace(hash(later.keyArray, later.keyOffset, end), later.keyArray, later.keyOffset, end, later.stamp, until);
    }

    /** Ends the life of the indexed row with a key, if there is one, and returns the key's slot. */
    private int replace(int hash, byte[] array, int from, int to, long stamp, long[] until) {
        int slot = hash & mask;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            int row = (int) slots[slot] - 1;
            if ((int) (slots[slot] >> Integer.SIZE) == hash
                    && Arrays.equals(keys, starts[row], starts[row + 1], array, from, to)) {
                until[row] = Math.min(until[row], stamp);
                break;
            }
        }
        return slot;
    }

    private int hash(byte[] array, int from, int to) {
        long hash = seed + to - from;
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            hash = mix(hash ^ (long) LONGS.get(array, at));
        }
        long rest = 0;
        for (; at < to; at++) {
            rest = (rest << Byte.SIZE) | (array[at] & 0xFF);
        }
        return (int) mix(mix(hash ^ rest));
    }

    private static long mix(long value) {
        return (value * MULTIPLIER) ^ Math.multiplyHigh(value, MULTIPLIER);
    }
}
