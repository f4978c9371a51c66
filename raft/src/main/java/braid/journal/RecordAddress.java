package braid.journal;

/**
 * Where the journal has put a record.
 *
 * @param address of its first byte if the segment is {@linkplain KeptSegments kept}, or else {@link #NOT_KEPT}
 */
public record RecordAddress(long segment, long address) {
    public static final long NOT_KEPT = 0;

    public boolean isKept() {
        return address != NOT_KEPT;
    }

    /** Returns the id of the kept segment that an address lies in. Ids rise from 1. */
    public static int idOf(long address) {
        return (int) (address >>> Integer.SIZE);
    }

    public static long offsetOf(long address) {
        return address & 0xFFFF_FFFFL;
    }

    static RecordAddress of(long segment, SegmentFile file, long offset) {
        return new RecordAddress(segment, file.isKept() ? ((long) file.keptId() << Integer.SIZE) + offset : NOT_KEPT);
    }
}
