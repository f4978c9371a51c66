package braid.kafka;

import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.Table;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;

/**
 * Turns a producer's record batch into changes. It checks the whole batch, so that one is refused whole or not at all.
 * It reads the records in place, because Kafka's reader allocates whatever sizes and counts they declare.
 */
final class Decoder {
    /** A record batch as {@code count} changes in {@link ChangeFormat}. */
    record Decoded(RecordBatch batch, int count, Bytes changes) {
        boolean lacksAKey() {
            ChangeFormat change = new ChangeFormat();
            for (ByteReader in = changes.reader(); in.hasRemaining(); ) {
                change.read(in);
                if (!change.hasKey()) {
                    return true;
                }
            }
            return false;
        }
    }

    /** The limits of a batch that passes no intake. Kafka's megabyte holds fewer records, unless it is compressed. */
    private static final int MAX_BYTES = 8 << 20;

    private static final int MAX_RECORDS = 150_000;

    private static final int NO_PARTITION = -1;

    private final Decompressor decompressor = new Decompressor(MAX_BYTES);
    private final ChangeFormat change = new ChangeFormat();
    private final ByteWriter headers = new ByteWriter();
    private final ByteWriter nullHeaders = new ByteWriter();

    /** Decodes what a producer sent for a partition of a table's topic. */
    Decoded decode(@Nullable BaseRecords records, Feed table, int partition) {
        Table own = table.tables().get(0);
        if (own.pinned()) {
            return decode(records, partition, true);
        }
        Layout first = table.layouts().get(0);
        int withoutKey = own.partitionWithoutKey(first, partition);
        return decode(records, first.streamOf(own.slotOf(withoutKey)) == partition ? withoutKey : NO_PARTITION);
    }

    Decoded decode(@Nullable BaseRecords records, int partitionWithoutKey) {
        return decode(records, partitionWithoutKey, false);
    }

    /** The partition is for the records without a key, or if {@code pinned} for all. */
    private Decoded decode(@Nullable BaseRecords records, int partition, boolean pinned) {
        if (!(records instanceof MemoryRecords memory)) {
            throw notOneBatch();
        }
        try {
            DefaultRecordBatch batch = onlyBatchOf(memory);
            Bytes body = decompressor.decompress(codecOf(batch), bodyOf(memory)).orElseThrow(() -> tooLarge(batch));
            ByteWriter changes = new ByteWriter(body.length() + body.length() / 8);
            int count = 0;
            for (ByteReader in = body.reader(); in.hasRemaining(); count++) {
                try {
                    add(present(field(in)).reader(), batch.baseTimestamp(), partition, pinned, changes);
                } catch (BraidException refusal) {
                    // The Java client would split a batch of several, without end if the others are small.
                    throw count == 0 && !in.hasRemaining() ? refusal : invalid(refusal.getMessage());
                }
                if (!fits(batch, count + 1, changes.size())) {
                    throw tooLarge(batch);
                }
            }
            if (count == 0 || count != batch.countOrNull() || count != batch.lastOffset() - batch.baseOffset() + 1) {
                throw invalid("The batch does not hold the records that it announces.");
            }
            return new Decoded(batch, count, changes.view());
        } catch (KafkaException | MalformedException damaged) {
            throw invalid("The batch is damaged: " + damaged.getMessage());
        }
    }

    private static boolean fits(RecordBatch batch, int count, int bytes) {
        return batch.hasProducerId()
                ? ProducerBatch.weightOf(count, bytes) <= KafkaProtocol.PRODUCE_BYTES
                : count <= MAX_RECORDS && bytes <= MAX_BYTES;
    }

    /**
     * The Java client answers {@code TOO_LARGE} by splitting the batch and sending it again. Without sequence numbers
     * its later batches would be saved first, so such a producer gets a refusal that is final.
     */
    private static BraidException tooLarge(RecordBatch batch) {
        return batch.hasProducerId()
                ? new BraidException(
                        ErrorCode.TOO_LARGE,
                        "An idempotent producer's batch may hold 1.5 MiB before compression. Lower batch.size.")
                : invalid("A batch may hold 8 MiB before compression, and 150,000 records. Lower batch.size.");
    }

    private static DefaultRecordBatch onlyBatchOf(MemoryRecords records) {
        ByteBuffer buffer = records.buffer();
        if (buffer.remaining() < Records.HEADER_SIZE_UP_TO_MAGIC
                || buffer.getInt(buffer.position() + Records.SIZE_OFFSET)
                        != buffer.remaining() - Records.LOG_OVERHEAD) {
            throw notOneBatch();
        }
        if (!(records.batches().iterator().next() instanceof DefaultRecordBatch batch)) {
            throw invalid("Braid takes only record format 2.");
        }
        batch.ensureValid();
        if (batch.isTransactional() || batch.isControlBatch()) {
            throw invalid("Braid has no transactions.");
        }
        if (batch.timestampType() != TimestampType.CREATE_TIME) {
            throw invalid("A producer's timestamps must be of the type CreateTime.");
        }
        return batch;
    }

    private static CompressionType codecOf(RecordBatch batch) {
        try {
            return batch.compressionType();
        } catch (IllegalArgumentException unknown) {
            throw invalid("Braid takes batches that are compressed with gzip, snappy, lz4 or zstd, or not at all.");
        }
    }

    private static Bytes bodyOf(MemoryRecords batch) {
        ByteBuffer buffer = batch.buffer();
        int start = buffer.arrayOffset() + buffer.position();
        return new Bytes(buffer.array(), start + RECORD_BATCH_OVERHEAD, buffer.remaining() - RECORD_BATCH_OVERHEAD);
    }

    private void add(ByteReader record, long baseTimestamp, int partition, boolean pinned, ByteWriter changes) {
        record.skip(1); // Attributes, of which there are none yet.
        long timestamp = baseTimestamp + record.readSigned();
        long unusedOffset = record.readSigned();
        Bytes key = field(record);
        Bytes value = field(record);
        readHeaders(record);
        if (record.hasRemaining()) {
            throw new MalformedException("A record is longer than its fields");
        }
        if (key == null && partition == NO_PARTITION) {
            throw invalid("The table has fewer partitions than streams, and none in this one for records without a key."
                    + " Give them keys, or write to a table with more partitions.");
        }
        int start = changes.size();
        ChangeFormat.writeRecord(changes, key, partition, value, headers.view(), nullHeaders.view(), timestamp);
        if (pinned) {
            ChangeFormat.pinRecord(changes, start, partition);
        }
        change.read(new ByteReader(changes.view().array(), start, changes.size() - start));
        change.validate();
    }

    private void readHeaders(ByteReader record) {
        headers.clear();
        nullHeaders.clear();
        int count = checkedLength(record.readSigned(), record);
        ChangeFormat.checkHeaderCount(count);
        for (int i = 0; i < count; i++) {
            headers.writeSized(present(field(record)));
            Bytes value = field(record);
            headers.writeSized(value == null ? Bytes.EMPTY : value);
            if (value == null) {
                nullHeaders.writeVarint(i);
            }
        }
    }

    /** A length of -1 is a null. */
    private static @Nullable Bytes field(ByteReader in) {
        long length = in.readSigned();
        return length == -1 ? null : in.readRaw(checkedLength(length, in));
    }

    private static int checkedLength(long length, ByteReader in) {
        if (length < 0 || length > in.remaining()) {
            throw new MalformedException(
                    "It declares " + length + " bytes or headers where " + in.remaining() + " bytes are left");
        }
        return (int) length;
    }

    private static Bytes present(@Nullable Bytes field) {
        if (field == null) {
            throw new MalformedException("A record or a header's name is null");
        }
        return field;
    }

    private static BraidException notOneBatch() {
        return invalid("Each partition of a request must have exactly one batch.");
    }

    private static BraidException invalid(String why) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, why);
    }
}
