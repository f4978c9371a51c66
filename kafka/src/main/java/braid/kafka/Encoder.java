package braid.kafka;

import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import braid.client.Scan;
import braid.model.ChangeFormat;
import braid.model.Header;
import braid.model.Stamps;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Turns changes into Kafka's record batches. It writes the records itself, because Kafka's builder makes a dozen objects
 * for each, and collecting those pauses the whole node. Kafka's varints are those of {@link ByteWriter#writeSigned}.
 */
final class Encoder {
    private static final Bytes TABLE = Bytes.utf8("braid.table");
    private static final Bytes PARTITION = Bytes.utf8("braid.partition");
    private static final Bytes SEQUENCE = Bytes.utf8("braid.sequence");
    private static final Bytes ROOM_FOR_HEADER = Bytes.of(new byte[RECORD_BATCH_OVERHEAD]);

    private final ByteWriter batch = new ByteWriter();
    private final ByteWriter record = new ByteWriter();
    private final byte[] digits = new byte[20];
    private int table = -1;
    private Bytes tableName = Bytes.EMPTY;
    private long firstOffset;
    private long firstMillis;
    private long lastMillis;
    private int count;

    void begin(long offset) {
        firstOffset = offset;
        count = 0;
        batch.clear();
        batch.writeRaw(ROOM_FOR_HEADER);
    }

    void add(Scan scan) {
        ChangeFormat change = scan.bytes();
        lastMillis = Stamps.toMillis(scan.stamp());
        firstMillis = count == 0 ? lastMillis : firstMillis;
        record.clear();
        record.writeByte(0); // No attributes.
        record.writeSigned(lastMillis - firstMillis);
        record.writeSigned(count++);
        writeField(change.array(), change.keyOffset(), change.keyLength());
        writeField(change.array(), change.valueOffset(), change.valueLength());
        writeHeaders(scan);
        batch.writeSigned(record.size());
        batch.writeRaw(record.view());
    }

    int size() {
        return batch.size();
    }

    /** Returns the batch outside the heap, from where each consumer's copy goes straight to its socket. */
    ByteBuf finish() {
        byte[] bytes = batch.view().array();
        DefaultRecordBatch.writeHeader(
                ByteBuffer.wrap(bytes),
                firstOffset,
                count - 1,
                batch.size(),
                RecordBatch.MAGIC_VALUE_V2,
                CompressionType.NONE,
                TimestampType.CREATE_TIME,
                firstMillis,
                lastMillis,
                RecordBatch.NO_PRODUCER_ID,
                RecordBatch.NO_PRODUCER_EPOCH,
                RecordBatch.NO_SEQUENCE,
                /* isTransactional= */ false,
                /* isControlBatch= */ false,
                /* isDeleteHorizonSet= */ false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                count);
        return ByteBufAllocator.DEFAULT.directBuffer(batch.size()).writeBytes(bytes, 0, batch.size());
    }

    /** Braid's headers come last, so that {@code lastHeader} finds them even if the change has some of their names. */
    private void writeHeaders(Scan scan) {
        List<Header> own = scan.bytes().headers();
        record.writeSigned(own.size() + 3L);
        for (int i = 0; i < own.size(); i++) {
            writeField(Bytes.utf8(own.get(i).name()));
            writeField(own.get(i).value());
        }
        if (scan.table().id() != table) {
            table = scan.table().id();
            tableName = Bytes.utf8(scan.table().name());
        }
        writeField(TABLE);
        writeField(tableName);
        writeField(PARTITION);
        writeDecimal(scan.partition());
        writeField(SEQUENCE);
        writeDecimal(scan.sequence());
    }

    private void writeDecimal(long number) {
        int first = digits.length;
        long rest = number;
        do {
            digits[--first] = (byte) ('0' + rest % 10);
            rest /= 10;
        } while (rest > 0);
        writeField(digits, first, digits.length - first);
    }

    private void writeField(Bytes bytes) {
        writeField(bytes.array(), bytes.offset(), bytes.length());
    }

    /** A length of -1 is a null. */
    private void writeField(byte[] array, int offset, int length) {
        record.writeSigned(length);
        if (length > 0) {
            record.writeRaw(array, offset, length);
        }
    }
}
