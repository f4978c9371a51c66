package braid.index;

/**
 * Names the state of all a shard's partitions at one flush.
 *
 * @param stamp that of the last change, or 0 while a shard that has not begun is taking up partitions
 * @param sum that of each partition's sequence number times its {@link #weightOf weight}. It tells apart the histories that a
 *     forced recovery leaves, and checks every layer that is written
 */
public record IndexVersion(long stamp, long sum) implements Comparable<IndexVersion> {
    public static final IndexVersion EMPTY = new IndexVersion(0, 0);

    /** This is part of the stored format. */
    public static long weightOf(long partition) {
        long mixed = (partition + 1) * 0x9E3779B97F4A7C15L;
        return (mixed ^ (mixed >>> 29)) | 1;
    }

    public boolean isEmpty() {
        return stamp == 0 && sum == 0;
    }

    @Override
    public int compareTo(IndexVersion other) {
        return stamp != other.stamp ? Long.compare(stamp, other.stamp) : Long.compare(sum, other.sum);
    }
}
