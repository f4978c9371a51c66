package braid.json;

import braid.model.ChangeFormat;
import braid.model.Header;
import braid.model.Limits;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change that is to be written, and is within the limits. It is held in {@link ChangeFormat}, since as objects its
 * headers could take fifty times the memory.
 *
 * @param position in the source of a named writer
 */
public record ChangeInput(
        Bytes encoded,
        @Nullable Salvaged salvaged,
        @Nullable Bytes position) {
    ChangeInput(Bytes encoded, @Nullable Salvaged salvaged) {
        this(encoded, salvaged, null);
    }

    /** A delete has no value. */
    public ChangeInput(Bytes key, @Nullable Bytes value, List<Header> headers) {
        this(key, value, headers, Limits.VALUE_BYTES);
    }

    ChangeInput(Bytes key, @Nullable Bytes value, List<Header> headers, int valueLimit) {
        this(encode(key, value, headers, valueLimit), null);
    }

    /** Returns a copy of a Kafka record, which is held to Kafka's limits. Without a key or in a pinned table, it goes to the partition of that number. */
    static ChangeInput ofRecord(
            @Nullable Bytes key, int partition, @Nullable Bytes value, List<Header> headers, long timestamp) {
        ByteWriter out = new ByteWriter();
        ChangeFormat.writeRecord(
                out, key, partition, value, ChangeFormat.encode(headers), ChangeFormat.nullsIn(headers), timestamp);
        if (partition >= 0) {
            ChangeFormat.pinRecord(out, 0, partition);
        }
        ChangeInput record = new ChangeInput(Bytes.of(out.toArray()), null);
        record.decode().validate();
        return record;
    }

    public Bytes key() {
        return decode().key();
    }

    public @Nullable Bytes value() {
        return decode().value();
    }

    public List<Header> headers() {
        return decode().headers();
    }

    /** Returns the change with no headers but those by which a repeated put knows that the table has it. */
    public ChangeInput withOnlySalvagedIds() {
        ChangeFormat change = decode();
        List<Header> ids = change.headers().stream()
                .filter(header -> Salvaged.originIn(header).isPresent())
                .toList();
        ChangeInput bare = change.hasTimestamp()
                ? ofRecord(
                        change.key(),
                        change.namesPartition() ? change.chosenPartition() : -1,
                        value(),
                        ids,
                        change.timestamp())
                : new ChangeInput(change.key(), value(), ids);
        return new ChangeInput(bare.encoded, salvaged, position);
    }

    /** Returns whether only a named writer can save it. That happens only to a salvaged change. */
    public boolean isOutsize() {
        return salvaged != null && (decode().valueLength() > Limits.VALUE_BYTES || bytes() > Limits.CHANGE_BYTES);
    }

    /** Returns roughly the memory that the change takes. */
    public int bytes() {
        return encoded.length();
    }

    /** Returns all its parts at the cost of one. */
    public ChangeFormat decode() {
        ChangeFormat change = new ChangeFormat();
        change.read(encoded.reader());
        return change;
    }

    private static Bytes encode(Bytes key, @Nullable Bytes value, List<Header> headers, int valueLimit) {
        ByteWriter out = new ByteWriter(key.length() + (value == null ? 0 : value.length()) + 32);
        ChangeFormat.write(out, key, value, headers, valueLimit);
        return Bytes.of(out.toArray());
    }
}
