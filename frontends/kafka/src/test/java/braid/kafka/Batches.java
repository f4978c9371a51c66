package braid.kafka;

import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import braid.wire.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Record batches with a valid checksum and any content. */
public final class Batches {
    public static final int FIRST_TIMESTAMP_AT = 27;

    private static final int LENGTH_AT = 8;
    private static final int CHECKSUM_AT = 17;
    private static final int ATTRIBUTES_AT = 21;
    private static final int LAST_OFFSET_AT = 23;
    private static final int COUNT_AT = 57;

    private static final byte[] HEADER = Arrays.copyOf(
            bytesOf(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]))), RECORD_BATCH_OVERHEAD);

    private Batches() {}

    /** Returns a batch that announces this codec and count, whatever its body is. */
    public static MemoryRecords of(CompressionType codec, int count, byte[] body) {
        return sealed(ByteBuffer.allocate(HEADER.length + body.length)
                .put(HEADER)
                .put(body)
                .putInt(LENGTH_AT, HEADER.length + body.length - LENGTH_AT - Integer.BYTES)
                .putShort(ATTRIBUTES_AT, codec.id)
                .putInt(LAST_OFFSET_AT, count - 1)
                .putInt(COUNT_AT, count)
                .array());
    }

    /** Gives these bytes the checksum of a batch, if they have room for one. */
    public static MemoryRecords sealed(byte[] batch) {
        if (batch.length >= ATTRIBUTES_AT) {
            CRC32C checksum = new CRC32C();
            checksum.update(batch, ATTRIBUTES_AT, batch.length - ATTRIBUTES_AT);
            ByteBuffer.wrap(batch).putInt(CHECKSUM_AT, (int) checksum.getValue());
        }
        return MemoryRecords.readableRecords(ByteBuffer.wrap(batch));
    }

    public static byte[] compress(CompressionType codec, byte[] body) {
        ByteBufferOutputStream compressed = new ByteBufferOutputStream(body.length);
        try (OutputStream out = Compression.of(codec).build().wrapForOutput(compressed, RecordBatch.MAGIC_VALUE_V2)) {
            out.write(body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Arrays.copyOf(compressed.buffer().array(), compressed.position());
    }

    public static byte[] bytesOf(MemoryRecords batch) {
        byte[] bytes = new byte[batch.sizeInBytes()];
        batch.buffer().get(bytes);
        return bytes;
    }

    public static byte[] randomBody(Random random, int count) {
        MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, randomRecords(random, count));
        return Arrays.copyOfRange(bytesOf(batch), RECORD_BATCH_OVERHEAD, batch.sizeInBytes());
    }

    public static SimpleRecord[] randomRecords(Random random, int count) {
        SimpleRecord[] records = new SimpleRecord[count];
        Arrays.setAll(records, i -> {
            Header[] headers = new Header[random.nextInt(3)];
            Arrays.setAll(headers, h -> new RecordHeader("h" + h, randomField(random)));
            return new SimpleRecord(random.nextLong(1L << 42), randomField(random), randomField(random), headers);
        });
        return records;
    }

    private static byte[] randomField(Random random) {
        return random.nextInt(5) == 0
                ? null
                : Bytes.utf8(("word" + random.nextInt(1000)).repeat(random.nextInt(5)))
                        .array();
    }
}
