package braid.wire;

import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** How a piece or a block of history is compressed. Its ordinal is stored. Safe on any thread. */
public enum Codec {
    /** Compression gained nothing, so the bytes are as they were. */
    PLAIN {
        @Override
        public Bytes compress(Bytes raw) {
            return Bytes.of(raw.copy());
        }

        @Override
        int decompress(Bytes from, byte[] into, int offset, int room) {
            System.arraycopy(from.array(), from.offset(), into, offset, Math.min(room, from.length()));
            return from.length();
        }
    },

    LZ4 {
        @Override
        public Bytes compress(Bytes raw) {
            LZ4Compressor compressor = Lz4.FACTORY.fastCompressor();
            byte[] into = scratch(compressor.maxCompressedLength(raw.length()));
            int length = compressor.compress(raw.array(), raw.offset(), raw.length(), into, 0, into.length);
            return Bytes.of(Arrays.copyOf(into, length));
        }

        @Override
        int decompress(Bytes from, byte[] into, int offset, int room) {
            try {
                return Lz4.FACTORY
                        .safeDecompressor()
                        .decompress(from.array(), from.offset(), from.length(), into, offset, room);
            } catch (LZ4Exception e) {
                throw new MalformedException("A compressed block is damaged", e);
            }
        }
    };

    /** What new data is compressed with. */
    public static final Codec DEFAULT = LZ4;

    private static final Codec[] BY_ORDINAL = values();
    private static final int SCRATCH_BYTES = 128 << 10;
    private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

    public static Codec of(int ordinal) {
        if (ordinal < 0 || ordinal >= BY_ORDINAL.length) {
            throw new MalformedException("There is no codec " + ordinal);
        }
        return BY_ORDINAL[ordinal];
    }

    /** Returns the result in an array of its own. */
    public abstract Bytes compress(Bytes raw);

    /** Fills {@code rawLength} bytes of {@code into}, from an offset on. */
    public void expand(Bytes compressed, byte[] into, int offset, int rawLength) {
        int length = decompress(compressed, into, offset, rawLength);
        if (length != rawLength) {
            throw new MalformedException("A block holds " + length + " bytes instead of " + rawLength);
        }
    }

    public Bytes expand(Bytes compressed, int rawLength) {
        byte[] raw = new byte[rawLength];
        expand(compressed, raw, 0, rawLength);
        return Bytes.of(raw);
    }

    abstract int decompress(Bytes from, byte[] into, int offset, int room);

    /** Loaded when first used. */
    private static final class Lz4 {
        static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();
    }

    private static byte[] scratch(int room) {
        return room <= SCRATCH_BYTES ? SCRATCH.get() : new byte[room];
    }
}
