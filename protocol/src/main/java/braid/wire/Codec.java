package braid.wire;

import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * How a piece or a block of history is compressed. What is stored uses zstd, which leaves little over half of what LZ4
 * does. What is only sent uses LZ4, which small pages expand several times as fast. Safe on any thread.
 */
public enum Codec {
    /** Compression gained too little, so the bytes are as they were. */
    PLAIN(0) {
        @Override
        int compress(Bytes raw, byte[] into) {
            System.arraycopy(raw.array(), raw.offset(), into, 0, raw.length());
            return raw.length();
        }

        @Override
        int decompress(Bytes from, byte[] into, int offset, int room) {
            System.arraycopy(from.array(), from.offset(), into, offset, Math.min(room, from.length()));
            return from.length();
        }
    },

    LZ4(1) {
        @Override
        int compress(Bytes raw, byte[] into) {
            return Lz4.FACTORY.fastCompressor().compress(raw.array(), raw.offset(), raw.length(), into, 0, into.length);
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
    },

    ZSTD(2) {
        @Override
        int compress(Bytes raw, byte[] into) {
            return Zstandard.FASTEST.compress(raw, into);
        }

        @Override
        int decompress(Bytes from, byte[] into, int offset, int room) {
            return Zstandard.FASTEST.decompress(from, into, offset, room);
        }
    };

    /** Some bytes in an array of their own, and how to expand them. */
    public record Compressed(Codec codec, Bytes bytes) {}

    /** Loaded when first used. */
    private static final class Lz4 {
        static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();
    }

    /** Every reader pays for expanding, so compression must save this part at least. */
    private static final int LEAST_SAVED_DIVISOR = 5;

    private static final List<Codec> BY_NUMBER = List.of(PLAIN, LZ4, ZSTD);
    private static final int SCRATCH_BYTES = 128 << 10;
    private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

    private final int number;

    Codec(int number) {
        this.number = number;
    }

    public static Codec of(int number) {
        if (number < 0 || number >= BY_NUMBER.size()) {
            throw new MalformedException("There is no codec " + number);
        }
        return BY_NUMBER.get(number);
    }

    /** Returns what stands for it in messages and files. */
    public int number() {
        return number;
    }

    /** Compresses with this codec, or leaves the bytes {@link #PLAIN}. */
    public Compressed compress(Bytes raw) {
        int room = raw.length() + raw.length() / 128 + 128; // Above the worst case of each codec.
        byte[] into = room <= SCRATCH_BYTES ? SCRATCH.get() : new byte[room];
        int length = compress(raw, into);
        if (length < raw.length() - raw.length() / LEAST_SAVED_DIVISOR) {
            return new Compressed(this, Bytes.of(Arrays.copyOf(into, length)));
        }
        // Large bytes are not copied into yet another array.
        byte[] own = room <= SCRATCH_BYTES ? new byte[raw.length()] : into;
        return new Compressed(PLAIN, new Bytes(own, 0, PLAIN.compress(raw, own)));
    }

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

    abstract int compress(Bytes raw, byte[] into);

    abstract int decompress(Bytes from, byte[] into, int offset, int room);
}
