package braid.group;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.shard.Shard;

/**
 * The passes in the {@linkplain GroupTicket tickets} that this node gives out. A pass is good for one term of its shard.
 * Groups share a fixed number of counters, so nothing is kept for a dropped group, and nothing has to expire.
 */
final class TicketIssuer {
    private final int[] counters = new int[4096];

    long of(Shard shard, String group) {
        return (long) shard.tenure().now().tenure() << Integer.SIZE | Integer.toUnsignedLong(counters[slotOf(group)]);
    }

    /** Voids every pass that has been given out for a group. */
    void revoke(String group) {
        counters[slotOf(group)]++;
    }

    void check(Shard shard, String group, GroupTicket ticket) {
        if (ticket.pass() != of(shard, group)) {
            throw new BraidException(ErrorCode.FENCED, "Group '" + group + "' has changed since it was read.");
        }
    }

    private int slotOf(String group) {
        return Math.floorMod(group.hashCode(), counters.length);
    }
}
