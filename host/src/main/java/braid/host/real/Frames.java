package braid.host.real;

import braid.model.Limits;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Envelope;
import braid.wire.MalformedException;
import braid.wire.Vocabulary;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a connection. Each direction starts with {@code BRAID\0} and a two-byte format version. Then come
 * frames: a four-byte length, and one envelope as {@link Vocabulary} writes it. Numbers are big-endian.
 */
final class Frames {
    static final int VERSION = 1;
    static final Bytes PREAMBLE = Bytes.of(new byte[] {'B', 'R', 'A', 'I', 'D', 0, 0, VERSION});

    private static final int MAGIC_BYTES = 6;
    private static final int LENGTH_BYTES = 4;

    private Frames() {}

    /** Encodes frames in one reused array. */
    static final class Encoder {
        private final ByteWriter out = new ByteWriter();

        /** Returns a frame that is valid until the next call, or throws if it is too long. */
        Bytes encode(Envelope envelope) {
            out.clear();
            out.writeFixed(0, LENGTH_BYTES);
            Vocabulary.write(out, envelope);
            out.setFixed(0, checkLength(out.size() - LENGTH_BYTES, Limits.FRAME_BYTES), LENGTH_BYTES);
            return out.view();
        }
    }

    /** Cuts one connection's input into envelopes. Each gets an array of its own, so keeping one pins no other. */
    static final class Decoder {
        /** The most that is set aside on a length's word alone. */
        private static final int ADVANCE_BYTES = 256 << 10;

        private int preambleRead;
        private int lengthRead;
        private int length;
        private byte[] frame = Bytes.EMPTY.array();
        private int filled;
        private int limit = Limits.FRAME_BYTES;

        void setLimit(int frameBytes) {
            limit = frameBytes;
        }

        /** Returns the next envelope, or null once the input is used up. Throws {@link MalformedException}. */
        @Nullable
        Envelope next(ByteBuf in) {
            if (!readPreamble(in) || !readLength(in)) {
                return null;
            }
            int count = Math.min(in.readableBytes(), length - filled);
            if (frame.length < filled + count) {
                frame = Arrays.copyOf(frame, Math.min(length, 4 * (filled + count) + ADVANCE_BYTES));
            }
            in.readBytes(frame, filled, count);
            filled += count;
            if (filled < length) {
                return null;
            }
            Bytes whole = Bytes.of(frame);
            frame = Bytes.EMPTY.array();
            lengthRead = 0;
            length = 0;
            filled = 0;
            return Vocabulary.read(whole.reader());
        }

        private boolean readPreamble(ByteBuf in) {
            for (; preambleRead < PREAMBLE.length() && in.isReadable(); preambleRead++) {
                if (in.readByte() != PREAMBLE.array()[preambleRead]) {
                    throw new MalformedException(
                            preambleRead < MAGIC_BYTES
                                    ? "the other side does not speak Braid's own protocol"
                                    : "the other side's frame format is not " + VERSION + "; upgrade the older side");
                }
            }
            return preambleRead == PREAMBLE.length();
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
    }

    private static int checkLength(int length, int limit) {
        if (length < 0 || length > limit) {
            throw new MalformedException(
                    "a frame has " + Integer.toUnsignedString(length) + " bytes; the limit is " + limit);
        }
        return length;
    }
}
