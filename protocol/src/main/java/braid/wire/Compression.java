package braid.wire;

import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** LZ4 blocks, for pages and history files. Safe on any thread. */
public final class Compression {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
    private static final int SCRATCH_BYTES = 128 << 10;
    private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

    private Compression() {}

    public static Bytes compress(Bytes raw) {
        LZ4Compressor compressor = LZ4.fastCompressor();
        int room = compressor.maxCompressedLength(raw.length());
        byte[] into = room <= SCRATCH_BYTES ? SCRATCH.get() : new byte[room];
        int length = compressor.compress(raw.array(), raw.offset(), raw.length(), into, 0, room);
        return Bytes.of(Arrays.copyOf(into, length));
    }

    /** Fills {@code rawLength} bytes of {@code into}, from an offset on. */
    public static void expand(Bytes compressed, byte[] into, int offset, int rawLength) {
        try {
            int length = LZ4.safeDecompressor()
                    .decompress(compressed.array(), compressed.offset(), compressed.length(), into, offset, rawLength);
            if (length != rawLength) {
                throw new MalformedException("A block holds " + length + " bytes instead of " + rawLength);
            }
        } catch (LZ4Exception e) {
            throw new MalformedException("A compressed block is damaged", e);
        }
    }
}
