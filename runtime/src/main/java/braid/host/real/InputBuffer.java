package braid.host.real;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a request that has arrived, counted in a share of the budget. It takes at most four times what has
 * arrived, whatever length was declared. A large one is kept in pieces, since the collector cannot move a large array.
 */
public final class InputBuffer {
    private static final int PIECE_BYTES = 256 << 10;

    /** Half of a region of a node's heap. */
    private static final int MOVABLE_BYTES = 2 << 20;

    private final MemoryBudget.Share share;
    private final List<byte[]> pieces = new ArrayList<>();
    private int capacity;
    private int size;

    public InputBuffer(MemoryBudget.Share share) {
        this.share = share;
    }

    public int size() {
        return size;
    }

    /** Like {@link #append}, for a request of known length. If it can, it gathers that in the array that it will return. */
    void appendTo(int length, ByteBuf in) {
        if (capacity == 0 && length < MOVABLE_BYTES && length <= 4L * in.readableBytes()) {
            pieces.add(new byte[length]);
            capacity = length;
        }
        append(in);
    }

    /** Keeps all of the input. This may evict the share. */
    public void append(ByteBuf in) {
        while (in.isReadable()) {
            if (size == capacity) {
                int bytes = Math.min(PIECE_BYTES, Math.max(size, in.readableBytes()));
                pieces.add(new byte[bytes]);
                capacity += bytes;
            }
            byte[] last = pieces.get(pieces.size() - 1);
            int count = Math.min(capacity - size, in.readableBytes());
            in.readBytes(last, last.length - (capacity - size), count);
            size += count;
        }
        share.set(capacity);
    }

    /** Returns what was kept and the next bytes of the input as one array, and is empty afterwards. */
    public byte[] finish(ByteBuf in, int count) {
        boolean inPlace = pieces.size() == 1 && capacity == size + count;
        byte[] whole = inPlace ? pieces.remove(0) : new byte[size + count];
        in.readBytes(whole, size, count);
        if (size > 0) {
            int at = 0;
            for (byte[] piece : pieces) {
                System.arraycopy(piece, 0, whole, at, Math.min(piece.length, size - at));
                at += piece.length;
            }
            clear();
        }
        return whole;
    }

    /** Returns a copy of the first bytes, as far as they have come. */
    byte[] peek(int count) {
        byte[] start = new byte[Math.min(count, size)];
        for (int i = 0, at = 0; at < start.length; at += pieces.get(i++).length) {
            System.arraycopy(pieces.get(i), 0, start, at, Math.min(pieces.get(i).length, start.length - at));
        }
        return start;
    }

    public void clear() {
        pieces.clear();
        capacity = 0;
        size = 0;
        share.set(0);
    }
}
