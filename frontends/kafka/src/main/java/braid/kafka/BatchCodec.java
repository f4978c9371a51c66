package braid.kafka;

import static org.apache.kafka.common.record.internal.DefaultRecordBatch.CRC_OFFSET;
import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import braid.model.KafkaFormat.Compression;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;

/** Compresses an encoded record batch. Kafka's own streams would take 128 KiB of buffers for each, and native code from the temporary folder. */
enum BatchCodec {
    /** It is several times slower than the others, and all of a node's Kafka clients wait while a fetch is compressed. */
    GZIP(CompressionType.GZIP, 1 << 20) {
        @Override
        Bytes compress(Bytes records) {
            ByteArrayOutputStream out = new ByteArrayOutputStream(records.length() / 2);
            try (GZIPOutputStream gzip = new QuickGzip(out)) {
                gzip.write(records.array(), records.offset(), records.length());
            } catch (IOException impossible) {
                throw new UncheckedIOException(impossible);
            }
            return Bytes.of(out.toByteArray());
        }
    },

    LZ4(CompressionType.LZ4, Integer.MAX_VALUE) {
        @Override
        Bytes compress(Bytes records) {
            ByteWriter frame = new ByteWriter();
            frame.writeRaw(LZ4_HEADER);
            for (int from = 0; from < records.length(); from += LZ4_BLOCK_BYTES) {
                var block = Codec.LZ4.compress(records.slice(from, Math.min(LZ4_BLOCK_BYTES, records.length() - from)));
                int size = block.bytes().length() | (block.codec() == Codec.PLAIN ? LZ4_UNCOMPRESSED : 0);
                frame.writeFixed(Integer.toUnsignedLong(Integer.reverseBytes(size)), Integer.BYTES);
                frame.writeRaw(block.bytes());
            }
            frame.writeFixed(0, Integer.BYTES);
            return frame.view();
        }
    },

    ZSTD(CompressionType.ZSTD, Integer.MAX_VALUE) {
        @Override
        Bytes compress(Bytes records) {
            return Codec.ZSTD.compress(records).bytes();
        }
    };

    /** The magic number; independent blocks of 64 KiB without checksums; and the checksum of that. */
    private static final Bytes LZ4_HEADER = Bytes.of(new byte[] {0x04, 0x22, 0x4D, 0x18, 0x60, 0x40, (byte) 0x82});

    private static final int LZ4_BLOCK_BYTES = 64 << 10;
    private static final int LZ4_UNCOMPRESSED = 1 << 31;
    private static final int FIRST_FETCH_WITH_ZSTD = 10;
    private static final int ATTRIBUTES_OFFSET = CRC_OFFSET + Integer.BYTES;

    /** Less than this gains next to nothing. */
    private static final int LEAST_BYTES = 512;

    /** Smaller batches are not worth a consumer's time unless it has asked. See journal/kafka-compression.md. */
    private static final int LEAST_AUTO_BYTES = 2 << 10;

    /** A codec, and the size from which a consumer's batches get it. */
    record Choice(BatchCodec codec, int leastBytes) {}

    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(ByteArrayOutputStream out) throws IOException {
            super(out);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }

    /** How much of one fetch it may be given. */
    final int mostBytesAtOnce;

    private final CompressionType type;

    BatchCodec(CompressionType type, int mostBytesAtOnce) {
        this.type = type;
        this.mostBytesAtOnce = mostBytesAtOnce;
    }

    /** Java's client and librdkafka have LZ4 built in. Others, like kafkajs, may lack it. */
    static @Nullable Choice choiceFor(Call<?> fetch, Compression setting) {
        return switch (setting) {
            case AUTO -> fetch.isFromJava() || fetch.isFromLibrdkafka() ? new Choice(LZ4, LEAST_AUTO_BYTES) : null;
            case NONE -> null;
            case GZIP -> new Choice(GZIP, LEAST_BYTES);
            case LZ4 -> new Choice(LZ4, LEAST_BYTES);
            case ZSTD -> fetch.version() >= FIRST_FETCH_WITH_ZSTD ? new Choice(ZSTD, LEAST_BYTES) : null;
        };
    }

    /** Returns a batch compressed, or null if that would not save a fifth. Every consumer pays for expanding it. */
    @Nullable
    ByteBuf compress(ByteBuf batch, ByteBufAllocator allocator) {
        Bytes plain = Bytes.of(ByteBufUtil.getBytes(batch));
        Bytes records = compress(plain.slice(RECORD_BATCH_OVERHEAD, plain.length() - RECORD_BATCH_OVERHEAD));
        int size = RECORD_BATCH_OVERHEAD + records.length();
        if (size > plain.length() - plain.length() / 5) {
            return null;
        }
        ByteBuf compressed = allocator
                .buffer(size)
                .writeBytes(plain.array(), 0, RECORD_BATCH_OVERHEAD)
                .writeBytes(records.array(), records.offset(), records.length());
        compressed.setInt(Records.SIZE_OFFSET, size - Records.LOG_OVERHEAD);
        compressed.setShort(ATTRIBUTES_OFFSET, compressed.getShort(ATTRIBUTES_OFFSET) | type.id);
        CRC32C checksum = new CRC32C();
        checksum.update(compressed.nioBuffer(ATTRIBUTES_OFFSET, size - ATTRIBUTES_OFFSET));
        return compressed.setInt(CRC_OFFSET, (int) checksum.getValue());
    }

    /** Returns the records compressed, or at least four fifths as long as they were. */
    abstract Bytes compress(Bytes records);
}
