package braid.raft;

/**
 * A forced recovery starts a new era of a shard, whose history may differ from the last one's even in what was
 * committed. The era is the high bits of the term: a count of recoveries, then the node that was recovered from, so that
 * two recoveries made unknown to each other still have an order.
 */
final class Eras {
    private static final int TERM_BITS = 28;
    private static final int NODE_BITS = 14;

    private Eras() {}

    static long of(long term) {
        return term >>> TERM_BITS;
    }

    static long firstTermAfter(long term, int node) {
        long recoveries = (of(term) >>> NODE_BITS) + 1;
        return ((recoveries << NODE_BITS) | (node & ((1 << NODE_BITS) - 1))) << TERM_BITS;
    }
}
