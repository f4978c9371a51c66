package braid.journal;

import braid.link.X;
import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What one commit adds to one segment. The loop only lists the records; the worker is the first to read their bytes. */
final class SegmentWrite {
    private record Pending(int kind, List<Bytes> payload) {}

    private final SegmentFile file;
    private final SegmentHeader header;
    private final long position;
    private final List<Pending> records = new ArrayList<>();
    private long end;

    /** Starts a write at a position. One at 0 begins with the segment's header. */
    SegmentWrite(SegmentFile file, SegmentHeader header, long position) {
        this.file = file;
        this.header = header;
        this.position = position;
        this.end = position == 0 ? SegmentHeader.BYTES : position;
    }

    /** Adds a frame, and returns the segment's length with it. */
    long add(int kind, List<Bytes> payload) {
        records.add(new Pending(kind, payload));
        end += Frame.OVERHEAD + Bytes.lengthOf(payload);
        return end;
    }

    /**
     * Blocks to write and sync. Returns false if there was no room, and may then be called again. The last commit's tail is
     * written over last, so that neither a full disk nor the end of the process leaves the segment without one.
     */
    boolean save() throws IOException {
        List<Bytes> parts = new ArrayList<>();
        if (position == 0) {
            parts.add(header.encode());
        }
        for (Pending record : records) {
            parts.add(Frame.head(record.kind, record.payload, header.salt()));
            parts.addAll(record.payload);
        }
        if (records.isEmpty() || records.get(records.size() - 1).kind != Frame.END) {
            parts.add(Frame.head(Frame.TAIL, List.of(), header.salt()));
        }
        Bytes first = parts.get(0);
        try {
            file.file().write(position + first.length(), parts.subList(1, parts.size()));
            file.file().write(position, first);
        } catch (Disk.FullException noRoom) {
            return false;
        }
        if (!X.on("nosync")) file.file().sync();
        return true;
    }
}
