package braid.journal;

import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * What start-up finds of one segment.
 *
 * @param length where the last of the valid frames ends, not counting an end mark
 * @param floor the lowest segment still needed at that point
 * @param whole whether the end mark was reached
 */
record StoredSegment(SegmentFile file, SegmentHeader header, int length, long floor, boolean whole) {

    /** Hands over the owner's records, up to the first frame that is not valid. */
    static StoredSegment scan(SegmentFile file, SegmentHeader header, Bytes content, Consumer<Bytes> onRecord) {
        long floor = header.floor();
        int length = SegmentHeader.BYTES;
        while (true) {
            Frame frame = Frame.read(content, length, header.salt());
            if (frame == null || frame.kind() == Frame.END) {
                return new StoredSegment(file, header, length, floor, frame != null);
            }
            if (frame.kind() == Frame.RELEASE) {
                floor = frame.payload().reader().readFixed(8);
            } else {
                onRecord.accept(frame.payload());
            }
            length += frame.size();
        }
    }

    /** Reads the records again. Keeping them from the first scan would hold the whole journal in memory. */
    void replay(Consumer<Bytes> onRecord) throws IOException {
        requireUnchanged(scan(file, header, file.readAll(), onRecord));
    }

    /**
     * Makes the valid frames durable, and erases the rest. Only the last segment needs this, as each is durable before
     * the next is begun. A sync alone would not do: after one that failed, Linux keeps the pages readable but counts
     * them as written.
     */
    void secure() throws IOException {
        Bytes content = file.readAll();
        requireUnchanged(scan(file, header, content, record -> {}));
        // The header gets this release's version, so that an earlier one refuses the folder from now on.
        file.file()
                .write(0, List.of(header.encode(), content.slice(SegmentHeader.BYTES, length - SegmentHeader.BYTES)));
        file.erase(length, content.length());
    }

    long number() {
        return header.number();
    }

    boolean leadsTo(StoredSegment next) {
        return whole && number() + 1 == next.number();
    }

    /** The kernel may drop a page that a failed sync left unwritten at any moment, and then reads the older one. */
    private void requireUnchanged(StoredSegment again) throws IOException {
        if (again.length != length) {
            throw new IOException(
                    file.name() + " changed while it was read. Check the disk, and start the node again.");
        }
    }
}
