package braid.readiness;

import braid.wire.Bytes;

/**
 * Packs copies of small byte strings into shared arrays. A copy does not keep alive the frame or block that it came
 * from, and costs the garbage collector no object of its own.
 */
public final class Arena {
    private static final int CHUNK_BYTES = 32 << 10;

    private byte[] chunk = Bytes.EMPTY.array();
    private int used;

    public Bytes copy(Bytes bytes) {
        int length = bytes.length();
        if (length > CHUNK_BYTES / 8) {
            return Bytes.of(bytes.copy());
        }
        if (length > chunk.length - used) {
            chunk = new byte[Math.min(CHUNK_BYTES, 2 * Math.max(chunk.length, length))]; // A quiet shard stays small.
            used = 0;
        }
        System.arraycopy(bytes.array(), bytes.offset(), chunk, used, length);
        used += length;
        return new Bytes(chunk, used - length, length);
    }
}
