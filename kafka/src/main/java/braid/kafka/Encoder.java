package braid.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.client.Scan;
import braid.model.ChangeFormat;
import braid.model.Stamps;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;

/** Turns changes into Kafka's record batches. They name no leader epoch and no producer. */
final class Encoder {
    private ByteBuffer scratch = ByteBuffer.allocate(64 << 10);
    private MemoryRecordsBuilder builder = newBuilder(0);

    void begin(long offset) {
        builder = newBuilder(offset);
    }

    void add(Scan scan) {
        ChangeFormat change = scan.bytes();
        builder.append(
                Stamps.toMillis(scan.stamp()),
                ByteBuffer.wrap(change.array(), change.keyOffset(), change.keyLength()),
                change.valueLength() < 0
                        ? null
                        : ByteBuffer.wrap(change.array(), change.valueOffset(), change.valueLength()),
                headersOf(scan));
    }

    /** Returns the batch outside the heap, from where each consumer's copy goes straight to its socket. */
    ByteBuf finish() {
        ByteBuffer batch = builder.build().buffer();
        scratch = builder.buffer();
        return ByteBufAllocator.DEFAULT.directBuffer(batch.remaining()).writeBytes(batch);
    }

    private MemoryRecordsBuilder newBuilder(long offset) {
        return MemoryRecords.builder(scratch.clear(), Compression.NONE, TimestampType.CREATE_TIME, offset);
    }

    /** Braid's headers come last, so that {@code lastHeader} finds them even if the change has some of their names. */
    private static Header[] headersOf(Scan scan) {
        List<braid.model.Header> own = scan.bytes().headers();
        Header[] headers = new Header[own.size() + 3];
        for (int i = 0; i < own.size(); i++) {
            headers[i] = new RecordHeader(own.get(i).name(), own.get(i).value().copy());
        }
        headers[own.size()] = text("braid.table", scan.table().name());
        headers[own.size() + 1] = text("braid.partition", Integer.toString(scan.partition()));
        headers[own.size() + 2] = text("braid.sequence", Long.toString(scan.sequence()));
        return headers;
    }

    private static Header text(String name, String value) {
        return new RecordHeader(name, value.getBytes(UTF_8));
    }
}
