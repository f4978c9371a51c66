package braid.kafka.fetch;

import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import braid.model.Limits;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** One encoded record batch, which has the changes between two positions. It is compressed once, for the first consumer that takes it so. */
final class Chunk {
    private final long start;
    private final long end;
    private final long firstStamp;
    private final ByteBuf plain;
    private final long encodedAtMicros;
    private @Nullable BatchCodec codec;

    /** Null also if the codec gained too little. */
    private @Nullable ByteBuf compressed;

    Chunk(long start, long end, long firstStamp, ByteBuf plain, long encodedAtMicros) {
        this.start = start;
        this.end = end;
        this.firstStamp = firstStamp;
        this.plain = plain;
        this.encodedAtMicros = encodedAtMicros;
    }

    long start() {
        return start;
    }

    long end() {
        return end;
    }

    long firstStamp() {
        return firstStamp;
    }

    long encodedAtMicros() {
        return encodedAtMicros;
    }

    /** Returns its size before compression. */
    int size() {
        return plain.readableBytes();
    }

    /** Returns false also for the bare batch that ends a compacted partition whose last records are gone. */
    boolean hasRecords() {
        return size() > RECORD_BATCH_OVERHEAD;
    }

    /** Returns what a consumer is sent. One that was compressed before its feed changed its codec goes out plain, and so does an outsize one, which would take several copies. */
    ByteBuf bytesFor(BatchCodec.@Nullable Choice choice, BatchCache cache) {
        if (choice == null || size() < choice.leastBytes() || size() > Limits.OUTSIZE_BYTES) {
            return plain;
        }
        if (codec == null) {
            codec = choice.codec();
            compressed = codec.compress(plain, cache.broker.allocator);
            cache.onGrown(compressed == null ? 0 : compressed.readableBytes());
        }
        return compressed != null && codec == choice.codec() ? compressed : plain;
    }

    /** Gives its buffers up, and returns their size. */
    int release() {
        int bytes = size();
        plain.release();
        if (compressed != null) {
            bytes += compressed.readableBytes();
            compressed.release();
        }
        return bytes;
    }
}
