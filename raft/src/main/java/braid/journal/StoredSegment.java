package braid.journal;

import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * What start-up finds of one segment.
 *
 * @param length where the last of the valid frames ends, not counting the ending
 * @param floor the lowest segment still needed at that point
 * @param ending {@link Frame#END}, {@link Frame#TAIL} or {@link Frame#NONE}
 */
record StoredSegment(SegmentFile file, SegmentHeader header, int length, long floor, int ending) {

    /** Hands over the owner's records, up to the first frame that is not valid. */
    static StoredSegment scan(SegmentFile file, SegmentHeader header, Bytes content, Consumer<Bytes> onRecord) {
        long floor = header.floor();
        int length = SegmentHeader.BYTES;
        while (true) {
            Frame frame = Frame.read(content, length, header.salt());
            if (frame == null || frame.kind() == Frame.END || frame.kind() == Frame.TAIL) {
                return new StoredSegment(file, header, length, floor, frame == null ? Frame.NONE : frame.kind());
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
        Bytes frames = content.slice(SegmentHeader.BYTES, length - SegmentHeader.BYTES);
        // A doubt stays until the next commit, with which the owner saves it.
        Bytes tail = lacksTail() ? Bytes.EMPTY : Frame.head(Frame.TAIL, List.of(), header.salt());
        file.file().write(0, List.of(header.encode(), frames, tail));
        file.erase(length + tail.length(), content.length());
    }

    /** Returns whether a journal that ends with this segment may have gone further. Earlier releases left no sign either way. */
    boolean lacksTail() {
        return ending != Frame.TAIL && header.requiresTail();
    }

    boolean whole() {
        return ending == Frame.END;
    }

    long number() {
        return header.number();
    }

    boolean leadsTo(StoredSegment next) {
        return whole() && number() + 1 == next.number();
    }

    /** The kernel may drop a page that a failed sync left unwritten at any moment, and then reads the older one. */
    private void requireUnchanged(StoredSegment again) throws IOException {
        if (again.length != length) {
            throw new IOException(
                    file.name() + " changed while it was read. Check the disk, and start the node again.");
        }
    }
}
