package braid.group;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.shard.Registers;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts the groups of all this node's replicas against its heap. A group takes several times its <em>weight</em>: it is
 * also in a checkpoint, in the log, and with its workers' reports in its coordinator.
 *
 * <p>A seat weighs the most that it can come to, so a group that was admitted can always be granted and committed.
 */
final class GroupRoom implements Shards.Observer {
    private static final int PART_OF_HEAP = 12;

    /** Groups that exist get a little more, since one of Kafka clients is made empty and then grows. */
    private static final int PART_OF_HEAP_FOR_GROWTH = 10;

    /** A group that cannot follow its feed's resize stands still, so that gets as much as a node can bear. */
    private static final int PART_OF_HEAP_FOR_STREAMS = 3;

    /** Enough for one more worker, or for offsets that take more digits. Never refused. */
    private static final int SLIGHT_BYTES = 1 << 10;

    private static final int SEAT_BYTES = 72;
    private static final int GROUP_BYTES = 512;

    /** The weights of one replica's groups. */
    private static final class Tally {
        final Registers registers;
        final Map<String, Long> byKey = new HashMap<>();
        long total;

        Tally(Shard shard) {
            registers = shard.registers();
            GroupRegister.allIn(shard).forEach(this::set);
        }

        void set(Register register) {
            long weight = weightOf(register.value());
            Long old = weight == 0 ? byKey.remove(register.key()) : byKey.put(register.key(), weight);
            total += weight - (old == null ? 0 : old);
        }
    }

    private final NodeContext context;
    private final Shards shards;
    private Map<Integer, Tally> byShard = Map.of();
    private long reserved;

    GroupRoom(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
    }

    /** Weighs an encoded group. Null stands for none. */
    static long weightOf(@Nullable Bytes group) {
        if (group == null) {
            return 0;
        }
        long seats = Records.decode(Unseated.class, group).seats().size();
        return GROUP_BYTES + Math.max(group.length(), seats * SEAT_BYTES);
    }

    @Override
    public void onRegisters(Shard shard, List<Register> changed) {
        Tally tally = tallyOf(shard);
        if (tally != null) {
            changed.stream().filter(GroupRegister::isGroup).forEach(tally::set);
        }
    }

    /** Returns why a group may not go from one weight to another, or null if it may. */
    @Nullable
    BraidException refusalOf(long before, long after, boolean gainsStreams) {
        if (before > 0 && after - before <= SLIGHT_BYTES) {
            return null;
        }
        long heap = context.host().heapBytes();
        int part = before == 0 ? PART_OF_HEAP : gainsStreams ? PART_OF_HEAP_FOR_STREAMS : PART_OF_HEAP_FOR_GROWTH;
        if (after == 0 || used() + after - before <= heap / part) {
            return null;
        }
        return new BraidException(
                ErrorCode.TOO_LARGE,
                "The groups on node %d take all the memory that its heap of %d MiB has for them. Drop groups that are not needed, or give the nodes a larger heap."
                        .formatted(context.self(), heap >> 20));
    }

    /** Counts the growth of a write that is under way, or with a negative amount of one that has ended. */
    void reserve(long weight) {
        reserved += weight;
    }

    private long used() {
        Map<Integer, Tally> present = new HashMap<>();
        for (Shard shard : shards.all()) {
            Tally known = tallyOf(shard);
            present.put(shard.id(), known != null ? known : new Tally(shard));
        }
        byShard = present;
        return reserved
                + present.values().stream().mapToLong(tally -> tally.total).sum();
    }

    /** A replica that is restored from a checkpoint, or made anew, has other registers. */
    private @Nullable Tally tallyOf(Shard shard) {
        Tally tally = byShard.get(shard.id());
        return tally != null && tally.registers.equals(shard.registers()) ? tally : null;
    }
}
