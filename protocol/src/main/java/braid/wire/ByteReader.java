package braid.wire;

/** Reads what a {@link ByteWriter} wrote. Reading past the end throws {@link MalformedException}. */
public final class ByteReader {
    /** About what a small object takes, such as an element of a list. */
    static final int OBJECT_BYTES = 64;

    private static final long[] NO_LONGS = {};

    private final byte[] array;
    private int position;
    private int limit;
    private long decodedBytes;
    private long decodedLimit = Long.MAX_VALUE;
    private boolean shared;

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Bounds the memory of the lists and texts that are read. An element of one byte can decode to an object. */
    public void limitDecoded(long bytes) {
        decodedLimit = bytes;
    }

    /** Returns about how much memory the lists and texts that were read take. */
    public long decodedBytes() {
        return decodedBytes;
    }

    /** Returns whether something that was read may refer to the array. If not, the array can be used again. */
    public boolean hasShared() {
        return shared;
    }

    public byte[] array() {
        shared = true;
        return array;
    }

    /** Returns the index in {@link #array()} of the next byte. */
    public int position() {
        return position;
    }

    public int remaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    public void skip(int length) {
        require(length);
        position += length;
    }

    /** Returns the next byte, from 0 to 255. */
    public int readByte() {
        require(1);
        return array[position++] & 0xFF;
    }

    public long readFixed(int width) {
        require(width);
        long value = 0;
        for (int i = 0; i < width; i++) {
            value = (value << 8) | (array[position++] & 0xFF);
        }
        return value;
    }

    public long readVarint() {
        long value = 0;
        byte[] bytes = array;
        int end = limit;
        for (int at = position, shift = 0; shift < 64 && at < end; shift += 7) {
            byte next = bytes[at++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                position = at;
                return value;
            }
        }
        throw new MalformedException("A number is cut short, or longer than ten bytes");
    }

    public long readSigned() {
        long value = readVarint();
        return (value >>> 1) ^ -(value & 1);
    }

    /** Reads a signed number that must fit in an int. */
    public int readInt() {
        return exactInt(readSigned());
    }

    /** Narrows a decoded number, or throws {@link MalformedException}. */
    public static int exactInt(long value) {
        if (value != (int) value) {
            throw new MalformedException("The number " + value + " is too large for its field");
        }
        return (int) value;
    }

    public long[] readLongs() {
        int count = readCount(Long.BYTES);
        long[] values = count == 0 ? NO_LONGS : new long[count];
        for (int i = 0; i < values.length; i++) {
            values[i] = readSigned();
        }
        return values;
    }

    public int[] readInts() {
        int[] values = new int[readCount(Long.BYTES)];
        for (int i = 0; i < values.length; i++) {
            values[i] = readInt();
        }
        return values;
    }

    /** Reads a length, or a count of things that take a byte or more each, and checks that so much is left. */
    public int readLength() {
        long length = readVarint();
        require(length);
        return (int) length;
    }

    /** Returns the next bytes, without copying them. */
    public Bytes readRaw(int length) {
        skip(length);
        shared = true;
        return new Bytes(array, position - length, length);
    }

    public Bytes readSized() {
        return readRaw(readLength());
    }

    /** Reads a value from the next sized part. The value keeps few other bytes in memory, as with {@link Bytes#toKeep}. */
    public <T> T readToKeep(Fields<T> fields) {
        boolean hadShared = shared;
        ByteReader part = readSized().toKeep().reader();
        shared = hadShared || part.array == array;
        part.decodedBytes = decodedBytes;
        part.decodedLimit = decodedLimit;
        try {
            return fields.read(part);
        } finally {
            decodedBytes = part.decodedBytes;
        }
    }

    /** Reads a count of things that will take this much memory each, and checks it before any is made. */
    public int readCount(int bytesEach) {
        int count = readLength();
        decodedBytes += (long) count * bytesEach;
        if (decodedBytes > decodedLimit) {
            throw new MalformedException(
                    "A message's lists and texts may take %d bytes, at %d for each element of a list"
                            .formatted(decodedLimit, OBJECT_BYTES));
        }
        return count;
    }

    /** Narrows the reader to the next sized part, and returns what {@link #leave} needs to widen it again. */
    int enter() {
        int length = readLength();
        int outer = limit;
        limit = position + length;
        return outer;
    }

    void leave(int outer) {
        position = limit;
        limit = outer;
    }

    private void require(long length) {
        if (length < 0 || length > limit - position) {
            throw lacking(length);
        }
    }

    private MalformedException lacking(long length) {
        return new MalformedException("Expected " + length + " more bytes, but " + remaining() + " are left");
    }
}
