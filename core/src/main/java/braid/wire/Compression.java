package braid.wire;

import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** LZ4 blocks, for pages and history files. Safe on any thread. */
public final class Compression {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private Compression() {}

    public static Bytes compress(Bytes raw) {
        return Bytes.of(LZ4.fastCompressor().compress(raw.array(), raw.offset(), raw.length()));
    }

    /** Fills the first {@code rawLength} bytes of {@code into}. */
    public static void expand(Bytes compressed, byte[] into, int rawLength) {
        try {
            int length = LZ4.safeDecompressor()
                    .decompress(compressed.array(), compressed.offset(), compressed.length(), into, 0, rawLength);
            if (length != rawLength) {
                throw new MalformedException("A block holds " + length + " bytes instead of " + rawLength);
            }
        } catch (LZ4Exception e) {
            throw new MalformedException("A compressed block is damaged", e);
        }
    }
}
