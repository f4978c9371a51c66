package braid.wire;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.airlift.compress.MalformedInputException;
import io.airlift.compress.zstd.ZstdCompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Two implementations of one format. The native one is two to three times as fast, but cannot be loaded where the
 * temporary folder is {@code noexec}, and a reader must work there too.
 */
enum Zstandard {
    NATIVE {
        @Override
        int compress(Bytes raw, byte[] into) {
            return borrow(
                    COMPRESSORS,
                    () -> new ZstdCompressCtx().setLevel(1),
                    it -> it.compressByteArray(into, 0, into.length, raw.array(), raw.offset(), raw.length()));
        }

        @Override
        int expand(Bytes from, byte[] into, int offset, int room) {
            return borrow(
                    EXPANDERS,
                    ZstdDecompressCtx::new,
                    it -> it.decompressByteArray(into, offset, room, from.array(), from.offset(), from.length()));
        }
    },

    JAVA {
        @Override
        int compress(Bytes raw, byte[] into) {
            return new ZstdCompressor().compress(raw.array(), raw.offset(), raw.length(), into, 0, into.length);
        }

        @Override
        int expand(Bytes from, byte[] into, int offset, int room) {
            return borrow(
                    JAVA_EXPANDERS,
                    ZstdDecompressor::new,
                    it -> it.decompress(from.array(), from.offset(), from.length(), into, offset, room));
        }
    };

    static final Zstandard FASTEST = fastest();

    // Pools, since nothing would free the native memory of a context that belonged to a thread that has ended.
    private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
    private static final Deque<ZstdDecompressCtx> EXPANDERS = new ConcurrentLinkedDeque<>();
    private static final Deque<ZstdDecompressor> JAVA_EXPANDERS = new ConcurrentLinkedDeque<>();

    abstract int compress(Bytes raw, byte[] into);

    abstract int expand(Bytes from, byte[] into, int offset, int room);

    int decompress(Bytes from, byte[] into, int offset, int room) {
        try {
            return expand(from, into, offset, room);
        } catch (ZstdException | MalformedInputException | IndexOutOfBoundsException e) {
            throw new MalformedException("A compressed block is damaged", e);
        }
    }

    private static Zstandard fastest() {
        try {
            Native.load();
            return NATIVE;
        } catch (LinkageError notLoadable) {
            return JAVA;
        }
    }

    private static <T> int borrow(Deque<T> pool, Supplier<T> maker, ToIntFunction<T> use) {
        T idle = pool.pollFirst();
        T context = idle == null ? maker.get() : idle;
        try {
            return use.applyAsInt(context);
        } finally {
            pool.addFirst(context);
        }
    }
}
