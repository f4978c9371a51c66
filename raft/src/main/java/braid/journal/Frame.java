package braid.journal;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record as stored: a checksum (4 bytes), the payload's length (4), the kind (1) and the payload. The checksum is
 * the CRC-32C of the rest, exclusive-or the segment's salt.
 */
record Frame(int kind, Bytes payload) {
    static final int OVERHEAD = 9;

    /** A record of the journal's owner. */
    static final int DATA = 1;
    /** Segments below the payload's number (8 bytes) are no longer needed. */
    static final int RELEASE = 2;
    /** The segment is whole, and the journal goes on in the next. */
    static final int END = 3;
    /** A commit ends here, and no other has been saved since. The next one is written over this. */
    static final int TAIL = 4;

    /** Stands for the kind where no valid frame lies. */
    static final int NONE = 0;

    /** Returns what goes before a payload that is given in parts. */
    static Bytes head(int kind, List<Bytes> payload, int salt) {
        ByteWriter out = new ByteWriter(OVERHEAD);
        out.writeFixed(0, 4);
        out.writeFixed(Bytes.lengthOf(payload), 4);
        out.writeByte(kind);
        CRC32C crc = new CRC32C();
        crc.update(out.view().array(), 4, OVERHEAD - 4);
        for (Bytes part : payload) {
            crc.update(part.array(), part.offset(), part.length());
        }
        out.setFixed(0, crc.getValue() ^ salt, 4);
        return out.view();
    }

    int size() {
        return OVERHEAD + payload.length();
    }

    /** Returns the frame at a position, or null if what lies there is unwritten, stale, torn or damaged. */
    static @Nullable Frame read(Bytes file, int position, int salt) {
        ByteReader in = file.slice(position, file.length() - position).reader();
        if (in.remaining() < OVERHEAD) {
            return null;
        }
        int checksum = (int) in.readFixed(4);
        long length = in.readFixed(4);
        int kind = in.readByte();
        if (kind < DATA || kind > TAIL || length > in.remaining()) {
            return null;
        }
        Frame frame = new Frame(kind, in.readRaw((int) length));
        return (file.slice(position + 4, frame.size() - 4).checksum() ^ salt) == checksum ? frame : null;
    }
}
