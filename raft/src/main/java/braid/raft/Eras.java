package braid.raft;

import java.time.Instant;

/**
 * A forced recovery starts a new era of a shard, whose history may differ from the last one's even in what was
 * committed. The era is the high bits of the term: the second of the recovery, then the low bits of the node that was
 * recovered from. So of two recoveries made unknown to each other the later has the higher era, if the clocks were right.
 */
public final class Eras {
    private static final int TERM_BITS = 28;
    private static final int NODE_BITS = 5;
    private static final int COUNTED_NODE_BITS = 14;
    private static final long ORIGIN_SECONDS =
            Instant.parse("2024-01-01T00:00:00Z").getEpochSecond();

    /** Above the eras of releases up to 0.4.0, which counted recoveries. */
    private static final long FIRST_SECOND = 1L << 24;

    /** Leaves room for more recoveries after one with a clock far ahead. */
    private static final long LAST_SECOND = (1L << 30) - (1L << 20);

    private Eras() {}

    public static long of(long term) {
        return term >>> TERM_BITS;
    }

    /** Returns whether a term's era is named by its time. The first era is not, nor is one that an earlier release began. */
    public static boolean isDated(long term) {
        return of(term) >>> NODE_BITS >= FIRST_SECOND;
    }

    /** Returns whether a term's era was begun by a release up to 0.4.0. The order of such eras says nothing of their times. */
    public static boolean isCounted(long term) {
        return of(term) != 0 && !isDated(term);
    }

    /** Returns whether a counted era was begun on a node. */
    public static boolean wasBegunOn(int node, long countedTerm) {
        return ((of(countedTerm) ^ node) & ((1 << COUNTED_NODE_BITS) - 1)) == 0;
    }

    static long firstTermAfter(long term, int node, long wallMicros) {
        long now = Math.max(FIRST_SECOND, Math.min(LAST_SECOND, wallMicros / 1_000_000 - ORIGIN_SECONDS));
        long second = Math.max(now, (of(term) >>> NODE_BITS) + 1);
        return ((second << NODE_BITS) | (node & ((1 << NODE_BITS) - 1))) << TERM_BITS;
    }
}
