package braid.latest;

import braid.wire.ByteWriter;
import braid.wire.Bytes;

/** Steps through changes by partition and sequence number, with no allocation for each. Its fields are the present row's. */
abstract class Rows {
    /** The {@link #until} of a row that no other is known to replace. */
    static final long NEVER = Long.MAX_VALUE;

    /** Copying a {@linkplain #isLarge large} row takes several times its size, so the workers that share a heap take turns at that. */
    static final Object LARGE_TURN = new Object();

    private static final int LARGE_BYTES = 2 << 20;

    /** A file, or a part of the log. */
    interface Source {
        Rows after(long partition, long sequence);

        /** Returns whether each row's {@link #until} takes this source's later rows into account. */
        boolean isResolved();
    }

    /** It is {@link PartitionIds#END} after the last row. */
    long partition;

    long sequence;
    long stamp;

    /** The stamp of the next change of the same key. */
    long until = NEVER;

    boolean isDelete;

    /** The first byte of the change. */
    int flags;

    byte[] keyArray = Bytes.EMPTY.array();
    int keyOffset;
    int keyLength;

    /** The size of what follows the key in the change. */
    int sectionsLength;

    abstract void next();

    /** Writes what follows the key in the change. Only this reads values. */
    abstract void writeSections(ByteWriter out);

    abstract long heldBytes();

    final boolean isLarge() {
        return sectionsLength >= LARGE_BYTES;
    }

    /** Writes the change as far as the end of its key. */
    final void writeKey(ByteWriter out) {
        out.writeByte(flags);
        out.writeVarint(keyLength);
        out.writeRaw(keyArray, keyOffset, keyLength);
    }

    /** Moves from before the first row to the first that follows a place. */
    final Rows skipThrough(long lastPartition, long lastSequence) {
        do {
            next();
        } while (!follows(partition, sequence, lastPartition, lastSequence));
        return this;
    }

    static boolean follows(long partition, long sequence, long otherPartition, long otherSequence) {
        return partition != otherPartition ? partition > otherPartition : sequence > otherSequence;
    }
}
