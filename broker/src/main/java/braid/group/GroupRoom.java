package braid.group;

import braid.host.MemoryUse;
import braid.host.NodeMemory;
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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Counts the groups of all this node's replicas against its heap. A group takes several times its <em>weight</em>: it is
 * also in a checkpoint, in the log, and with its workers' reports in its coordinator.
 *
 * <p>A seat weighs the most that it can come to, so a group that was admitted can always be granted and committed.
 */
final class GroupRoom implements Shards.Observer {

    /** How many times its weight a group takes. */
    private static final int COPIES = 3;

    /** Groups that exist get a little more, since one of Kafka clients is made empty and then grows. */
    private static final int PERCENT_FOR_GROWTH = 120;

    /** A group that cannot follow its feed's resize stands still, so that gets as much as a node can bear. */
    private static final int PERCENT_FOR_STREAMS = 400;

    /** Within this time, followers have applied what is committed. */
    private static final long HEARD_MICROS = 500_000;

    /** Enough for one more worker, or for offsets that take more digits. Never refused. */
    private static final int SLIGHT_BYTES = 1 << 10;

    private static final int SEAT_BYTES = 72;
    private static final int GROUP_BYTES = 512;

    /** What some groups weigh in all, and how much of that is of groups with seats, which a resize makes grow. */
    record Weight(long all, long seated) {
        static final Weight NONE = new Weight(0, 0);

        Weight plus(Weight other) {
            return new Weight(all + other.all, seated + other.seated);
        }

        Weight minus(Weight other) {
            return new Weight(all - other.all, seated - other.seated);
        }
    }

    /** The weights of one replica's groups. */
    private static final class Tally {
        final Registers registers;
        final Map<String, Weight> byKey = new HashMap<>();
        Weight total = Weight.NONE;

        Tally(Shard shard) {
            registers = shard.registers();
            GroupRegister.allIn(shard).forEach(this::set);
        }

        void set(Register register) {
            Weight weight = weightOf(register.value());
            Weight old = weight.all == 0 ? byKey.remove(register.key()) : byKey.put(register.key(), weight);
            total = total.plus(weight).minus(old == null ? Weight.NONE : old);
        }
    }

    private final NodeContext context;
    private final Shards shards;
    private final NodeMemory.Pool memory;
    private Map<Integer, Tally> byShard = Map.of();
    private Weight reserved = Weight.NONE;

    /** The weight of the groups made here that other nodes may not count yet. */
    private long unheard;

    private CompletableFuture<Void> nextHeard = new CompletableFuture<>();

    GroupRoom(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        this.memory = context.host().memory().pool(MemoryUse.GROUPS);
    }

    /** Weighs an encoded group. Null stands for none. */
    static Weight weightOf(@Nullable Bytes group) {
        if (group == null) {
            return Weight.NONE;
        }
        long seats = Records.decode(GroupRecordSummary.class, group).seats().size();
        long all = GROUP_BYTES + Math.max(group.length(), seats * SEAT_BYTES);
        return new Weight(all, seats == 0 ? 0 : all);
    }

    @Override
    public void onRegisters(Shard shard, List<Register> changed) {
        Tally tally = tallyOf(shard);
        if (changed.stream().noneMatch(GroupRegister::isGroup)) {
            return;
        }
        Weight before = tally == null ? Weight.NONE : tally.total;
        if (tally != null) {
            changed.stream().filter(GroupRegister::isGroup).forEach(tally::set);
        }
        if (tally == null || tally.total.all != before.all) {
            memory.set(COPIES * used().all);
        }
    }

    /** Returns why a group may not go from one weight to another, or null if it may. */
    @Nullable
    BraidException refusalOf(Weight before, Weight after, boolean gainsStreams) {
        if (after.all == 0 || (before.all > 0 && after.all - before.all <= SLIGHT_BYTES)) {
            return null;
        }

        Weight then = used().plus(after).minus(before);
        if (before.all == 0 ? then.all <= room() : mayGrowTo(then, gainsStreams, after.seated > 0)) {
            return null;
        }
        return new BraidException(
                ErrorCode.TOO_LARGE,
                "The groups on node %d take all the memory that its heap of %d MiB has for them. Drop groups that are not needed, or give the nodes a larger heap."
                        .formatted(context.self(), context.host().memory().heapMebibytes()));
    }

    /** Counts a write that is under way, if it makes its group grow. Returns what to call when it has ended. */
    Runnable reserve(Weight before, Weight after) {
        Weight growth = after.all > before.all ? after.minus(before) : Weight.NONE;
        reserved = reserved.plus(growth);
        long made = before.all == 0 ? after.all : 0;
        unheard += made;
        return () -> {
            reserved = reserved.minus(growth);
            if (made > 0) {
                context.loop().schedule(HEARD_MICROS, () -> onHeard(made));
            }
        };
    }

    /**
     * Returns what a new group must wait for, if anything. The other leaders of this node's shards admit groups into the same
     * room, and hear of these late. So until they have, each takes only its part of what it knows to be free, or one group.
     */
    @Nullable
    CompletableFuture<Void> obstacleTo(Weight before, Weight after) {
        if (before.all > 0 || after.all == 0 || unheard == 0) {
            return null;
        }
        long others = shards.otherLeaders();
        long free = room() - used().all - after.all;
        return free >= 0 && others * (unheard + after.all) > free ? nextHeard : null;
    }

    private void onHeard(long weight) {
        unheard -= weight;
        CompletableFuture<Void> heard = nextHeard;
        nextHeard = new CompletableFuture<>();
        heard.complete(null);
    }

    private long room() {
        return memory.ceiling() / COPIES;
    }

    /** A Kafka group shrinks when its consumers leave. It must be able to grow back, whatever resizes have taken meanwhile. */
    private boolean mayGrowTo(Weight total, boolean gainsStreams, boolean hasSeats) {

        if (gainsStreams) {
            return total.all <= room() * PERCENT_FOR_STREAMS / 100;
        }
        return (hasSeats ? total.all : total.all - total.seated) <= room() * PERCENT_FOR_GROWTH / 100;
    }

    private Weight used() {
        Map<Integer, Tally> present = new HashMap<>();
        for (Shard shard : shards.all()) {
            Tally known = tallyOf(shard);
            present.put(shard.id(), known != null ? known : new Tally(shard));
        }
        byShard = present;
        return present.values().stream().map(tally -> tally.total).reduce(reserved, Weight::plus);
    }

    /** A replica that is restored from a checkpoint, or made anew, has other registers. */
    private @Nullable Tally tallyOf(Shard shard) {
        Tally tally = byShard.get(shard.id());
        return tally != null && tally.registers.equals(shard.registers()) ? tally : null;
    }
}
