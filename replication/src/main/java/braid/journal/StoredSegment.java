package braid.journal;

import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * What start-up finds of one segment.
 *
 * @param records the owner's records, up to the first frame that is not valid
 * @param length where the last of the valid frames ends, not counting an end mark
 * @param floor the lowest segment still needed at that point
 * @param whole whether the end mark was reached
 */
record StoredSegment(
        SegmentFile file, SegmentHeader header, List<Bytes> records, int length, long floor, boolean whole) {

    static StoredSegment scan(SegmentFile file, SegmentHeader header, Bytes content) {
        List<Bytes> records = new ArrayList<>();
        long floor = header.floor();
        int length = SegmentHeader.BYTES;
        while (true) {
            Frame frame = Frame.read(content, length, header.salt());
            if (frame == null || frame.kind() == Frame.END) {
                return new StoredSegment(file, header, records, length, floor, frame != null);
            }
            if (frame.kind() == Frame.RELEASE) {
                floor = frame.payload().reader().readFixed(8);
            } else {
                records.add(frame.payload());
            }
            length += frame.size();
        }
    }

    long number() {
        return header.number();
    }

    boolean leadsTo(StoredSegment next) {
        return whole && number() + 1 == next.number();
    }
}
