package braid.fanout;

import braid.model.View;

/**
 * What subscribers must have in common to share a flow.
 *
 * @param earliestAt see {@link braid.model.Lineage}
 * @param relayed true for clients, whose pages come from the view's merger; false for nodes, which ask this one to
 *     merge. Keeping them apart means that relays can never form a circle.
 */
record FlowKey(View view, long earliestAt, boolean relayed) {
    /** Few readers share a snapshot, so each node asks the shards for its rows itself. */
    boolean isSnapshot() {
        return earliestAt < 0;
    }

    /** A merger of a whole feed must hear from every shard before its first page. Any other source asks only a few. */
    boolean isSlowToOpen() {
        return !relayed && view.stream() == View.WHOLE_FEED;
    }
}
