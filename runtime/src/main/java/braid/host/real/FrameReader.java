package braid.host.real;

import braid.wire.Bytes;
import braid.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one connection's input into frames that start with a four-byte length, as Braid's and Kafka's do. Each gets an
 * array of its own, so keeping one pins no other.
 */
public final class FrameReader {
    static final int LENGTH_BYTES = 4;

    private final InputBuffer unfinished;
    private int limit;
    private int lengthRead;
    private int length;

    public FrameReader(MemoryBudget.Share share, int limit) {
        this.unfinished = new InputBuffer(share);
        this.limit = limit;
    }

    /** Returns the next frame, or null once the input is used up. Throws {@link MalformedException}. */
    public byte @Nullable [] next(ByteBuf in) {
        if (!readLength(in)) {
            return null;
        }
        int missing = length - unfinished.size();
        if (in.readableBytes() < missing) {
            unfinished.appendTo(length, in);
            return null;
        }
        lengthRead = 0;
        length = 0;
        return unfinished.finish(in, missing);
    }

    /** Copies the next frame into a buffer, if it fits, has at least so many bytes and lies whole in the input. Otherwise returns null. */
    @Nullable
    Bytes nextInto(byte[] buffer, int leastBytes, ByteBuf in) {
        if (!readLength(in)
                || unfinished.size() > 0
                || length < leastBytes
                || length > Math.min(buffer.length, in.readableBytes())) {
            return null;
        }
        Bytes frame = new Bytes(buffer, 0, length);
        in.readBytes(buffer, 0, length);
        lengthRead = 0;
        length = 0;
        return frame;
    }

    private boolean readLength(ByteBuf in) {
        while (lengthRead < LENGTH_BYTES && in.isReadable()) {
            length = (length << 8) | in.readUnsignedByte();
            if (++lengthRead == LENGTH_BYTES) {
                checkLength(length, limit);
            }
        }
        return lengthRead == LENGTH_BYTES;
    }

    /** Returns the declared length of the frame that is arriving, or 0 between frames. */
    public int declaredLength() {
        return lengthRead == LENGTH_BYTES ? length : 0;
    }

    /** Returns how much has come of the frame that is arriving. */
    public int arrivedBytes() {
        return unfinished.size();
    }

    /** Returns a copy of the first bytes of the frame that is arriving, as far as they have come. */
    public byte[] peek(int count) {
        return unfinished.peek(count);
    }

    /** Frees the unfinished frame. Nothing may be read afterwards. */
    public void discard() {
        unfinished.clear();
    }

    void setLimit(int frameBytes) {
        limit = frameBytes;
    }

    static int checkLength(int length, int limit) {
        if (length < 0 || length > limit) {
            throw new MalformedException(
                    "a frame has " + Integer.toUnsignedString(length) + " bytes; the limit is " + limit);
        }
        return length;
    }
}
