package braid.kafka;

import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/** Turns a producer's record batch into changes. It checks the whole batch, so that one is refused whole or not at all. */
final class Decoder {
    /** A record batch as {@code count} changes in {@link ChangeFormat}. */
    record Decoded(RecordBatch batch, int count, Bytes changes) {}

    private final BufferSupplier buffers = BufferSupplier.create();

    Decoded decode(@Nullable BaseRecords records) {
        try {
            RecordBatch batch = onlyBatchOf(records);
            batch.ensureValid();
            ByteWriter changes = new ByteWriter(batch.sizeInBytes());
            int count = 0;
            try (var each = batch.streamingIterator(buffers, KafkaProtocol.PRODUCE_BYTES)) {
                for (; each.hasNext(); count++) {
                    add(each.next(), changes);
                    if (ProducerBatch.weightOf(count + 1, changes.size()) > KafkaProtocol.PRODUCE_BYTES) {
                        throw new BraidException(
                                ErrorCode.TOO_LARGE, "A batch may hold 1.5 MiB before compression. Lower batch.size.");
                    }
                }
            }
            if (count == 0 || count != batch.lastOffset() - batch.baseOffset() + 1) {
                throw invalid("The batch does not hold the records that it announces.");
            }
            return new Decoded(batch, count, changes.view());
        } catch (KafkaException damaged) {
            throw invalid("The batch is damaged: " + damaged.getMessage());
        }
    }

    private static RecordBatch onlyBatchOf(@Nullable BaseRecords records) {
        if (records instanceof MemoryRecords memory) {
            Iterator<MutableRecordBatch> batches = memory.batches().iterator();
            RecordBatch batch = batches.hasNext() ? batches.next() : null;
            if (batch != null && batch.sizeInBytes() == memory.sizeInBytes()) {
                if (batch.magic() != RecordBatch.MAGIC_VALUE_V2 || batch.isTransactional() || batch.isControlBatch()) {
                    throw invalid("Braid takes record format 2, without transactions.");
                }
                return batch;
            }
        }
        throw invalid("Each partition of a request must have exactly one batch.");
    }

    private static void add(Record record, ByteWriter changes) {
        if (record.keySize() <= 0) {
            throw invalid("A record has no key. Braid orders changes by key, so give every record one.");
        }
        List<Header> headers = new ArrayList<>(record.headers().length);
        for (var header : record.headers()) {
            headers.add(new Header(header.key(), header.value() == null ? Bytes.EMPTY : Bytes.of(header.value())));
        }
        ChangeFormat.write(changes, bytesOf(record.key()), record.hasValue() ? bytesOf(record.value()) : null, headers);
    }

    private static Bytes bytesOf(ByteBuffer buffer) {
        return new Bytes(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
    }

    private static BraidException invalid(String why) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, why);
    }
}
