package braid.model;

/** A partition's id is its table's id, then its 24-bit number in the table. Ids order partitions within a stamp. */
public final class PartitionIds {
    /** Above every partition's id. */
    public static final long END = (1L << 40) - 1;

    private PartitionIds() {}

    public static long of(int table, int partition) {
        return ((long) table << 24) + partition;
    }

    public static int table(long id) {
        return (int) (id >> 24);
    }

    public static int partition(long id) {
        return (int) (id & 0xFF_FFFF);
    }
}
