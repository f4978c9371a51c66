package braid.kafka.fetch;

import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import braid.client.Scan;
import braid.model.ChangeFormat;
import braid.model.KafkaFormat;
import braid.model.Table;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Turns changes into Kafka's record batches. It writes the records itself, because Kafka's builder makes a dozen objects
 * for each, and collecting those pauses the whole node. Kafka's varints are those of {@link ByteWriter#writeSigned}.
 */
final class Encoder {
    /** The length of a field that is null. */
    private static final int NULL = -1;

    private static final Bytes TABLE = Bytes.utf8("braid.table");
    private static final Bytes PARTITION = Bytes.utf8("braid.partition");
    private static final Bytes SEQUENCE = Bytes.utf8("braid.sequence");
    private static final Bytes ROOM_FOR_HEADER = Bytes.of(new byte[RECORD_BATCH_OVERHEAD]);

    /** A value that fills a batch by itself stays where it is until {@link #finish}, which must come before its bytes change. */
    private final ByteWriter batch = ByteWriter.gathering(CacheFiller.CHUNK_BYTES);

    /** What comes before a record's value, and after it. */
    private final ByteWriter record = new ByteWriter();

    private final ByteWriter ownHeaders = new ByteWriter();
    private final byte[] digits = new byte[20];
    private boolean addsHeaders = true;
    private int table = -1;
    private Bytes tableName = Bytes.EMPTY;
    private long firstMillis;
    private long latestMillis;
    private int count;
    private int lastOffsetDelta;

    /** Returns the time that a record's producer gave it, or for any other change the time when it was saved. */
    static long timestampOf(Scan scan) {
        return scan.bytes().hasTimestamp() ? scan.bytes().timestamp() : scan.millis();
    }

    /** Says whether the next records get Braid's headers. */
    void use(KafkaFormat format) {
        addsHeaders = format.hasHeaders();
    }

    void add(Scan scan) {
        add(scan.bytes(), timestampOf(scan), scan.table(), scan.partition(), scan.sequence(), count);
    }

    /** Adds a record whose offset is so far above that of the batch's first. */
    void add(ChangeFormat change, long millis, Table of, int partition, long sequence, int offsetDelta) {
        if (count == 0) {
            batch.writeRaw(ROOM_FOR_HEADER);
            firstMillis = Math.max(0, millis); // Kafka allows no base before 1970, but a record may lie below it.
            latestMillis = millis;
        }
        latestMillis = Math.max(latestMillis, millis);
        record.clear();
        record.writeByte(0); // No attributes.
        record.writeSigned(millis - firstMillis);
        record.writeSigned(offsetDelta);
        lastOffsetDelta = offsetDelta;
        count++;
        writeField(record, change.array(), change.keyOffset(), change.hasKey() ? change.keyLength() : NULL);
        record.writeSigned(change.valueLength());
        int valueAt = record.size();
        int valueBytes = Math.max(0, change.valueLength());
        writeHeaders(change, of, partition, sequence);
        byte[] around = record.view().array();
        batch.writeSigned(record.size() + (long) valueBytes);
        batch.writeRaw(around, 0, valueAt);
        if (valueBytes > 0) {
            batch.writeShared(new Bytes(change.array(), change.valueOffset(), valueBytes));
        }
        batch.writeRaw(around, valueAt, record.size() - valueAt);
    }

    int size() {
        return batch.size();
    }

    int count() {
        return count;
    }

    /** Returns the batch outside the heap, from where each consumer's copy goes straight to its socket. One without records moves a consumer past its offset. */
    ByteBuf finish(long firstOffset, ByteBufAllocator allocator) {
        if (count == 0) {
            batch.writeRaw(ROOM_FOR_HEADER);
            lastOffsetDelta = 0;
            firstMillis = RecordBatch.NO_TIMESTAMP;
            latestMillis = RecordBatch.NO_TIMESTAMP;
        }
        ByteBuf whole = allocator.buffer(batch.size());
        batch.parts().forEach(part -> whole.writeBytes(part.array(), part.offset(), part.length()));
        DefaultRecordBatch.writeHeader(
                whole.nioBuffer(),
                firstOffset,
                lastOffsetDelta,
                batch.size(),
                RecordBatch.MAGIC_VALUE_V2,
                CompressionType.NONE,
                TimestampType.CREATE_TIME,
                firstMillis,
                latestMillis,
                RecordBatch.NO_PRODUCER_ID,
                RecordBatch.NO_PRODUCER_EPOCH,
                RecordBatch.NO_SEQUENCE,
                /* isTransactional= */ false,
                /* isControlBatch= */ false,
                /* isDeleteHorizonSet= */ false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                count);
        count = 0;
        batch.clear();
        record.clear();
        ownHeaders.clear();
        return whole;
    }

    /** Braid's headers come last. They replace any of their names, which a program has passed on from another topic. */
    private void writeHeaders(ChangeFormat change, Table of, int partition, long sequence) {
        ownHeaders.clear();
        int own = change.headerCount() == 0 ? 0 : writeOwnHeaders(change);
        record.writeSigned(own + (addsHeaders ? 3L : 0));
        record.writeRaw(ownHeaders.view());
        if (!addsHeaders) {
            return;
        }
        if (of.id() != table) {
            table = of.id();
            tableName = Bytes.utf8(of.name());
        }
        writeField(TABLE);
        writeField(tableName);
        writeField(PARTITION);
        writeDecimal(partition);
        writeField(SEQUENCE);
        writeDecimal(sequence);
    }

    /** Returns how many it has written. */
    private int writeOwnHeaders(ChangeFormat change) {
        ByteReader in = new ByteReader(change.array(), change.headersOffset(), change.headersLength());
        ByteReader nulls = change.nullHeaders().reader();
        long nextNull = nulls.hasRemaining() ? nulls.readVarint() : -1;
        int written = 0;
        for (int i = 0; in.hasRemaining(); i++) {
            Bytes name = in.readSized();
            Bytes value = in.readSized();
            if (!addsHeaders || !(name.equals(TABLE) || name.equals(PARTITION) || name.equals(SEQUENCE))) {
                writeField(ownHeaders, name.array(), name.offset(), name.length());
                writeField(ownHeaders, value.array(), value.offset(), i == nextNull ? NULL : value.length());
                written++;
            }
            if (i == nextNull && nulls.hasRemaining()) {
                nextNull = nulls.readVarint();
            }
        }
        return written;
    }

    private void writeDecimal(long number) {
        int first = digits.length;
        long rest = number;
        do {
            digits[--first] = (byte) ('0' + rest % 10);
            rest /= 10;
        } while (rest > 0);
        writeField(record, digits, first, digits.length - first);
    }

    private void writeField(Bytes bytes) {
        writeField(record, bytes.array(), bytes.offset(), bytes.length());
    }

    private static void writeField(ByteWriter out, byte[] array, int offset, int length) {
        out.writeSigned(length);
        if (length > 0) {
            out.writeRaw(array, offset, length);
        }
    }
}
