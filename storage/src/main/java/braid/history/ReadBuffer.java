package braid.history;

import braid.wire.Bytes;

/** Memory for reads whose results are dropped together. Until the first {@link #recycle}, each read gets an array of its own. */
final class ReadBuffer {
    /** The collector cannot move an array of 2 MiB. */
    private static final int MOST_BYTES = 3 << 19;

    private byte[] array = Bytes.EMPTY.array();
    private long taken;

    Bytes take(int length) {
        long from = taken;
        taken += length;
        return taken <= array.length ? new Bytes(array, (int) from, length) : Bytes.of(new byte[length]);
    }

    /** Says that nothing taken so far is used any more, and that about as much will be taken again. */
    void recycle() {
        if (taken > array.length && array.length < MOST_BYTES) {
            array = new byte[(int) Math.min(MOST_BYTES, taken + taken / 4)];
        }
        taken = 0;
    }
}
