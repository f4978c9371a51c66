package braid.journal;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.StoredVersion;
import org.jspecify.annotations.Nullable;

/**
 * The start of a segment: {@code BRJL}, a version (4 bytes), these fields, and a CRC-32C of all that. Later versions
 * must keep the size and the checksum, which is how this one tells them from damage.
 *
 * @param floor the lowest segment that had not been released when this one began
 * @param salt random, and mixed into each record's checksum, so that no record of the file's earlier use passes
 * @param version the one that was read. What is written always has the present one.
 */
record SegmentHeader(long number, long floor, int salt, int version) {
    static final int BYTES = 32;
    private static final int MAGIC = 0x42524A4C;
    private static final int FIRST_VERSION_WITH_MARK = 4;
    private static final int FIRST_VERSION_WITH_TAIL = 5;

    SegmentHeader(long number, long floor, int salt) {
        this(number, floor, salt, StoredVersion.CURRENT);
    }

    /** Returns whether it was written by a release that saves an {@link EndMark} before any header. */
    boolean requiresMark() {
        return version >= FIRST_VERSION_WITH_MARK;
    }

    boolean requiresTail() {
        return version >= FIRST_VERSION_WITH_TAIL;
    }

    Bytes encode() {
        ByteWriter out = new ByteWriter(BYTES);
        out.writeFixed(MAGIC, 4);
        out.writeFixed(StoredVersion.CURRENT, 4);
        out.writeFixed(number, 8);
        out.writeFixed(floor, 8);
        out.writeFixed(salt, 4);
        out.writeFixed(out.view().checksum(), 4);
        return out.view();
    }

    /** Returns the header of a file, or null if it is unused or damaged. */
    static @Nullable SegmentHeader read(String name, Bytes file) {
        if (file.length() < BYTES) {
            return null;
        }
        ByteReader in = file.reader();
        int checksum = (int) file.slice(BYTES - 4, 4).reader().readFixed(4);
        if (checksum != file.slice(0, BYTES - 4).checksum() || in.readFixed(4) != MAGIC) {
            return null;
        }
        long version = in.readFixed(4);
        if (version < 1 || version > StoredVersion.CURRENT) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "The file %s has format version %d, but this program reads up to %d. Run the release that wrote it."
                            .formatted(name, version, StoredVersion.CURRENT));
        }
        return new SegmentHeader(in.readFixed(8), in.readFixed(8), (int) in.readFixed(4), (int) version);
    }
}
