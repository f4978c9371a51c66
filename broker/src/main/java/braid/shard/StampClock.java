package braid.shard;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.replication.Replica;
import org.jspecify.annotations.Nullable;

/** The time that this node's leaders put into stamps: that of its ticks, as far as the {@link braid.peer.ClockJudge} believes it. */
final class StampClock {
    private final NodeContext context;

    StampClock(NodeContext context) {
        this.context = context;
    }

    /** Returns microseconds since 1970. */
    long micros() {
        return context.beat().micros() - context.clock().doubtedMicros();
    }

    /**
     * Returns why no change may be stamped yet, or null. It would get the time of the last entry from before the start. A
     * shard's only voter cannot wait for neighbours that have all fallen silent, and believes its clock as if it had heard none.
     */
    @Nullable
    BraidException obstacle(Replica leader) {
        if (!context.clock().isUncompared()
                || (leader.members().hasMajority(node -> node == context.self())
                        && context.clock().believeIfAlone())) {
            return null;
        }
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "Node " + context.self() + " has just started, and has yet to compare its clock with another's.",
                10);
    }

    void onHeard(int node) {
        context.clock().onHeard(node);
    }
}
