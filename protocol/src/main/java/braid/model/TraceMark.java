package braid.model;

import java.util.Locale;

/**
 * The moment at which some changes passed a point of their way through one process. Every process marks the same changes,
 * chosen by their stamps, so no message carries anything for a trace.
 *
 * @param key the shard of an entry, the stream of a page, or the length of a pause in microseconds
 * @param stamp of the entry, or of the page's first change in this millisecond
 * @param micros by the monotonic clock of the process
 */
public record TraceMark(Point point, int key, long stamp, long micros) {
    /** In the order in which a change passes them. An entry passes a point with the last of its batches. */
    public enum Point {
        /** The batch has reached a proxy's loop. */
        PROXIED,
        /** It has reached the leader's loop. */
        ARRIVED,
        /** The leader has taken it for an entry. */
        GATHERED,
        /** The entry's block is sorted and compressed. */
        ENCODED,
        /** The entry is synced on a majority, and a replica with readers has applied it. */
        APPLIED,
        /** A merger has made the page. */
        MERGED,
        /** The page has reached a relay's loop. */
        RELAYED,
        /** The relay has handed it to the first of its readers' connections. */
        SENT,
        /** Not on the way: a collector has just stopped the process. */
        PAUSED;

        public boolean isOfPages() {
            return compareTo(MERGED) >= 0;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Returns whether a stamp's millisecond is in a sample. It is hashed, so that no tick falls in step with that. */
    public static boolean isSampled(long stamp, int oneIn) {
        long hash = Stamps.toMillis(stamp) * 0x9E3779B97F4A7C15L;
        return stamp != Stamps.NONE && (((hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L) >>> 32) % oneIn == 0;
    }
}
