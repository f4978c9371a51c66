package braid.host.real;

import static braid.host.real.FrameReader.LENGTH_BYTES;

import braid.link.LinkProtocol.Hello;
import braid.model.Limits;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Envelope;
import braid.wire.MalformedException;
import braid.wire.Vocabulary;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a connection. Each direction starts with {@code BRAID\0} and a two-byte format version. Then come
 * frames: a four-byte length, and one envelope as {@link Vocabulary} writes it. Numbers are big-endian.
 */
final class Frames {
    static final int VERSION = 1;
    static final Bytes PREAMBLE = Bytes.of(new byte[] {'B', 'R', 'A', 'I', 'D', 0, 0, VERSION});

    private static final int MAGIC_BYTES = 6;

    /** Room for the lists of the largest record of a group. */
    private static final int CLIENT_DECODED_BYTES = 8 << 20;

    private Frames() {}

    /** Encodes frames in one reused array, but for their large payloads, which stay where they are. */
    static final class Encoder {
        private final ByteWriter out = ByteWriter.gathering();

        /** Returns a frame's parts, which are valid until the next call, or throws if it is too long. */
        List<Bytes> encode(Envelope envelope) {
            out.clear();
            out.writeFixed(0, LENGTH_BYTES);
            Vocabulary.write(out, envelope);
            out.setFixed(0, FrameReader.checkLength(out.size() - LENGTH_BYTES, Limits.FRAME_BYTES), LENGTH_BYTES);
            return out.parts();
        }
    }

    /** A whole frame that would take too much memory. The frames after it can still be read. */
    static final class TooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;

        final long call;

        private TooLarge(Bytes frame, MalformedException cause) {
            super(cause.getMessage(), cause);
            call = frame.reader().readSigned();
        }
    }

    /** Cuts one connection's input into envelopes. */
    static final class Decoder {
        /**
         * A message of several pages copies each out of its frame. Such frames would be nearly half of a reader's garbage, so they
         * are decoded in this array.
         */
        private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[96 << 10]);

        private static final int LEAST_BORROWED_BYTES = 2 << 10;

        final FrameReader frames;

        private int preambleRead;
        private long decodedLimit = CLIENT_DECODED_BYTES;
        private long lastBytes;

        /** Whether the last message of that size refers to its frame. The next one then probably will too. */
        private boolean sharesFrames = true;

        Decoder(MemoryBudget.Share unfinished) {
            frames = new FrameReader(unfinished, Limits.FRAME_BYTES);
        }

        /** Lifts the limit on lists and texts, since a node sends such things as the whole catalog. */
        void expectNode() {
            decodedLimit = Long.MAX_VALUE;
        }

        /** Returns about how much memory the last envelope takes. */
        long lastBytes() {
            return lastBytes;
        }

        /** Returns the next envelope, or null once the input is used up. Throws {@link MalformedException}. */
        @Nullable
        Envelope next(ByteBuf in) {
            if (!readPreamble(in)) {
                return null;
            }
            Bytes borrowed = sharesFrames ? null : frames.nextInto(SCRATCH.get(), LEAST_BORROWED_BYTES, in);
            if (borrowed != null) {
                Envelope envelope = decode(borrowed);
                return sharesFrames ? decode(Bytes.of(borrowed.copy())) : envelope;
            }
            byte[] frame = frames.next(in);
            return frame == null ? null : decode(Bytes.of(frame));
        }

        private Envelope decode(Bytes frame) {
            ByteReader reader = frame.reader();
            reader.limitDecoded(decodedLimit);
            Envelope envelope;
            try {
                envelope = Vocabulary.read(reader);
            } catch (MalformedException bad) {
                throw reader.decodedBytes() > decodedLimit ? new TooLarge(frame, bad) : bad;
            }
            if (envelope.message() instanceof Hello) {
                // It is kept as long as its connection.
                FrameReader.checkLength(frame.length(), HandshakeLimits.FRAME_BYTES);
            }
            lastBytes = frame.length() + reader.decodedBytes();
            if (frame.length() >= LEAST_BORROWED_BYTES) {
                sharesFrames = reader.hasShared();
            }
            return envelope;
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
    }
}
