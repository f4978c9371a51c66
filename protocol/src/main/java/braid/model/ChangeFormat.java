package braid.model;

import static java.util.Objects.requireNonNullElse;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one change, which stay the same from the writer to the consumer: a byte of flags, the sized key, and a
 * sized section for each flag that is set. Readers skip the sections of flags that they do not know, so a change can
 * gain fields.
 *
 * <ul>
 *   <li>1: the value, which a delete lacks.
 *   <li>2: the headers.
 *   <li>4: there is no key, and the change belongs to this partition. Its sized key is empty.
 *   <li>8: which headers have a null value, as their rising indexes. Their sized values are empty.
 *   <li>16: the producer's timestamp.
 *   <li>32: the partition that the producer chose for a change with a key. Only a pinned {@link Table} heeds it.
 * </ul>
 *
 * <p>Only Kafka's records have 4, 16 and 32. An instance is a reusable window onto one change, so that reading
 * allocates nothing.
 */
public final class ChangeFormat {
    private static final int VALUE = 1;
    private static final int HEADERS = 2;
    private static final int NO_KEY = 4;
    private static final int NULL_HEADERS = 8;
    private static final int TIMESTAMP = 16;
    private static final int PARTITION = 32;

    /** The most that the size of a section takes. */
    private static final int SIZE_BYTES = 3;

    /** The most that the flags and the sizes of a key, a value and headers take. */
    private static final int FRAMING_BYTES = 1 + 3 * SIZE_BYTES;

    private static final int BYTES_BESIDE_VALUE = Limits.CHANGE_BYTES - Limits.VALUE_BYTES;

    private byte[] array = Bytes.EMPTY.array();
    private int start;
    private int end;
    private int flags;
    private int keyOffset;
    private int keyLength;
    private int valueOffset;
    private int valueLength;
    private int headersOffset;
    private int headersLength;
    private Bytes nullHeaders = Bytes.EMPTY;
    private int chosenPartition;
    private int timestampStart;
    private long timestamp;

    /** Writes a put, or with a null value a delete. Writes nothing if the change breaks a limit. */
    public static void write(ByteWriter out, Bytes key, @Nullable Bytes value, List<Header> headers) {
        write(out, key, value, headers, Limits.VALUE_BYTES);
    }

    /** Does the same with another limit on the value. That on the whole change follows it. */
    public static void write(ByteWriter out, Bytes key, @Nullable Bytes value, List<Header> headers, int valueLimit) {
        if (key.length() == 0) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "The key is empty. Every change needs a key.");
        }
        checkHeaderCount(headers.size());
        Bytes encodedHeaders = encode(headers);
        Bytes nulls = nullsIn(headers);
        checkLimit("key", key.length(), Limits.KEY_BYTES);
        checkLimit("value", value == null ? 0 : value.length(), valueLimit);
        int size = FRAMING_BYTES + key.length() + (value == null ? 0 : value.length()) + encodedHeaders.length();
        int nullsSize = nulls.length() == 0 ? 0 : SIZE_BYTES + nulls.length();
        checkLimit("change", size + nullsSize, valueLimit + BYTES_BESIDE_VALUE);
        write(out, nullsSize == 0 ? 0 : NULL_HEADERS, key, value, encodedHeaders);
        if (nullsSize > 0) {
            out.writeSized(nulls);
        }
    }

    /**
     * Writes a Kafka record, which the caller must still {@link #validate}.
     *
     * @param partition where the record belongs if its key is null
     * @param headers as at {@link #headersOffset}
     * @param nullHeaders as in {@link #nullHeaders}
     */
    public static void writeRecord(
            ByteWriter out,
            @Nullable Bytes key,
            int partition,
            @Nullable Bytes value,
            Bytes headers,
            Bytes nullHeaders,
            long timestamp) {
        int flags = (key == null ? NO_KEY : 0) | (nullHeaders.length() == 0 ? 0 : NULL_HEADERS) | TIMESTAMP;
        write(out, flags, key == null ? Bytes.EMPTY : key, value, headers);
        if (key == null) {
            writeNumber(out, partition);
        }
        if (nullHeaders.length() > 0) {
            out.writeSized(nullHeaders);
        }
        writeNumber(out, timestamp);
    }

    /** Has the Kafka record that was written last, at {@code start}, name its partition though it has a key. */
    public static void pinRecord(ByteWriter out, int start, int partition) {
        byte[] written = out.view().array();
        if ((written[start] & NO_KEY) == 0) {
            written[start] |= PARTITION;
            writeNumber(out, partition);
        }
    }

    /** Returns a checksum of some changes without their timestamps, which kafkajs takes anew when it retries. */
    public static int checksumWithoutTimestamps(Bytes changes) {
        CRC32C checksum = new CRC32C();
        ChangeFormat change = new ChangeFormat();
        for (ByteReader in = changes.reader(); in.hasRemaining(); ) {
            change.read(in);
            int end = change.hasTimestamp() ? change.timestampStart : change.end;
            checksum.update(change.flags & ~TIMESTAMP);
            checksum.update(change.array, change.start + 1, end - change.start - 1);
        }
        return (int) checksum.getValue();
    }

    /** Returns the producer's timestamp of a change whose first byte and sections are kept apart, or -1. */
    public static long timestampIn(int flags, byte[] sections, int offset, int length) {
        if ((flags & TIMESTAMP) == 0) {
            return -1;
        }
        ByteReader in = new ByteReader(sections, offset, length);
        for (int before = Integer.bitCount(flags & (TIMESTAMP - 1)); before > 0; before--) {
            in.skip(in.readLength());
        }
        return in.readFixed(in.readLength());
    }

    /** Moves the window onto the reader's next change, and the reader past it. */
    public void read(ByteReader in) {
        array = in.array();
        start = in.position();
        flags = in.readByte();
        keyLength = in.readLength();
        keyOffset = in.position();
        in.skip(keyLength);
        valueLength = -1;
        headersLength = 0;
        for (int rest = flags; rest != 0; rest &= rest - 1) {
            readSection(Integer.lowestOneBit(rest), in);
        }
        end = in.position();
    }

    /**
     * Throws unless every reader will be able to take this change. Kafka limits only a record's whole size, so a key may
     * be longer than {@link #write} allows.
     */
    public void validate() {
        validate(Limits.VALUE_BYTES);
    }

    public void validate(int valueLimit) {
        checkLimit("value", valueLength, valueLimit);
        checkLimit("change", end - start, valueLimit + BYTES_BESIDE_VALUE);
        if (!hasKey() && keyLength > 0) {
            throw new MalformedException("A change has a key, and says that it has none");
        }
        if (headersLength > 0) {
            checkHeaderCount(headerCount());
        }
        if ((flags & NULL_HEADERS) != 0) {
            for (ByteReader in = nullHeaders.reader(); in.hasRemaining(); ) {
                long unused = in.readVarint();
            }
        }
    }

    /** Throws if a change may not have so many headers. */
    public static void checkHeaderCount(int headers) {
        if (headers > Limits.HEADERS) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE, "A change has " + headers + " headers; the limit is " + Limits.HEADERS + ".");
        }
    }

    /** Writes the change, which has a key, as an erasure leaves it: a delete with only its timestamp and its chosen partition. */
    public void writeErased(ByteWriter out) {
        write(out, flags & (TIMESTAMP | PARTITION), key(), null, Bytes.EMPTY);
        if (hasTimestamp()) {
            writeNumber(out, timestamp);
        }
        if (namesPartition()) {
            writeNumber(out, chosenPartition);
        }
    }

    /** Returns the whole change. */
    public Bytes encoded() {
        return new Bytes(array, start, end - start);
    }

    /** Returns false for a Kafka record with a null key, whose {@link #key} is empty. */
    public boolean hasKey() {
        return (flags & NO_KEY) == 0;
    }

    public boolean namesPartition() {
        return (flags & (NO_KEY | PARTITION)) != 0;
    }

    /** Returns the partition that the change names, if it {@linkplain #namesPartition does}. */
    public int chosenPartition() {
        return chosenPartition;
    }

    public boolean hasTimestamp() {
        return (flags & TIMESTAMP) != 0;
    }

    /** Returns the milliseconds that a Kafka producer gave, if it {@link #hasTimestamp}. */
    public long timestamp() {
        return timestamp;
    }

    /** Returns a varint for each header whose value is null and not just empty: its index, rising. */
    public Bytes nullHeaders() {
        return (flags & NULL_HEADERS) == 0 ? Bytes.EMPTY : nullHeaders;
    }

    public byte[] array() {
        return array;
    }

    public int keyOffset() {
        return keyOffset;
    }

    public int keyLength() {
        return keyLength;
    }

    public int valueOffset() {
        return valueOffset;
    }

    /** Returns -1 for a delete. */
    public int valueLength() {
        return valueLength;
    }

    /** Returns where the headers are: each a sized name, then a sized value. */
    public int headersOffset() {
        return headersOffset;
    }

    public int headersLength() {
        return headersLength;
    }

    public int headerCount() {
        int count = 0;
        for (ByteReader in = new ByteReader(array, headersOffset, headersLength); in.hasRemaining(); count++) {
            in.skip(in.readLength());
            in.skip(in.readLength());
        }
        return count;
    }

    public Bytes key() {
        return new Bytes(array, keyOffset, keyLength);
    }

    public @Nullable Bytes value() {
        return valueLength < 0 ? null : new Bytes(array, valueOffset, valueLength);
    }

    public List<Header> headers() {
        if (headersLength == 0) {
            return List.of();
        }
        List<Header> headers = new ArrayList<>();
        ByteReader in = new ByteReader(array, headersOffset, headersLength);
        while (in.hasRemaining()) {
            headers.add(new Header(in.readSized().text(), in.readSized()));
        }
        for (ByteReader nulls = nullHeaders().reader(); nulls.hasRemaining(); ) {
            long index = nulls.readVarint();
            if (index >= 0 && index < headers.size()) { // A node does not check the range.
                headers.set((int) index, new Header(headers.get((int) index).name(), null));
            }
        }
        return headers;
    }

    /** Returns headers as they are at {@link #headersOffset}. */
    public static Bytes encode(List<Header> headers) {
        if (headers.isEmpty()) {
            return Bytes.EMPTY;
        }
        ByteWriter out = new ByteWriter();
        for (Header header : headers) {
            out.writeSized(Bytes.utf8(header.name()));
            out.writeSized(requireNonNullElse(header.value(), Bytes.EMPTY));
        }
        return out.view();
    }

    /** Returns which headers have a null value, as {@link #nullHeaders} does. */
    public static Bytes nullsIn(List<Header> headers) {
        if (headers.isEmpty()) {
            return Bytes.EMPTY;
        }
        ByteWriter out = new ByteWriter(0);
        int index = 0;
        for (Header header : headers) {
            if (header.value() == null) {
                out.writeVarint(index);
            }
            index++;
        }
        return out.view();
    }

    private void readSection(int flag, ByteReader in) {
        int sectionStart = in.position();
        int length = in.readLength();
        int offset = in.position();
        in.skip(length);
        switch (flag) {
            case VALUE -> {
                valueOffset = offset;
                valueLength = length;
            }
            case HEADERS -> {
                headersOffset = offset;
                headersLength = length;
            }
            case NO_KEY, PARTITION -> chosenPartition = (int) numberAt(offset, length);
            case NULL_HEADERS -> nullHeaders = new Bytes(array, offset, length);
            case TIMESTAMP -> {
                timestampStart = sectionStart;
                timestamp = numberAt(offset, length);
            }
            default -> {}
        }
    }

    /** A number's section has its bytes, highest first, without leading zeros. */
    private long numberAt(int offset, int length) {
        long number = 0;
        for (int i = 0; i < length; i++) {
            number = (number << Byte.SIZE) | (array[offset + i] & 0xFF);
        }
        return number;
    }

    private static void writeNumber(ByteWriter out, long number) {
        int length = Long.BYTES - Long.numberOfLeadingZeros(number) / Byte.SIZE;
        out.writeByte(length);
        out.writeFixed(number, length);
    }

    private static void write(ByteWriter out, int laterFlags, Bytes key, @Nullable Bytes value, Bytes headers) {
        out.writeByte((value == null ? 0 : VALUE) | (headers.length() == 0 ? 0 : HEADERS) | laterFlags);
        out.writeSized(key);
        if (value != null) {
            out.writeSized(value);
        }
        if (headers.length() > 0) {
            out.writeSized(headers);
        }
    }

    private static void checkLimit(String what, int bytes, int limit) {
        if (bytes > limit) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE, "The " + what + " has " + bytes + " bytes; the limit is " + limit + ".");
        }
    }
}
