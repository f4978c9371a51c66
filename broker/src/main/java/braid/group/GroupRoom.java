package braid.group;

import braid.catalog.Catalog;
import braid.host.HeapShare;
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
    private static final int PART_OF_HEAP = 12;

    /** Groups that exist get a little more, since one of Kafka clients is made empty and then grows. */
    private static final int PART_OF_HEAP_FOR_GROWTH = 10;

    /** Slight growth has an end too, where the groups' stored bytes come to this. */
    private static final int PART_OF_HEAP_FOR_BYTES = 8;

    /** Within this time, followers have applied what is committed. */
    private static final long HEARD_MICROS = 500_000;

    /** Enough for one more worker, or for offsets that take more digits. */
    private static final int SLIGHT_BYTES = 1 << 10;

    private static final int SEAT_BYTES = 72;
    private static final int GROUP_BYTES = 512;

    /** What some groups weigh in all, how much of that is of groups with seats, which a resize makes grow, and how much is stored. */
    record Weight(long all, long seated, long stored) {
        static final Weight NONE = new Weight(0, 0, 0);

        Weight plus(Weight other) {
            return new Weight(all + other.all, seated + other.seated, stored + other.stored);
        }

        Weight minus(Weight other) {
            return new Weight(all - other.all, seated - other.seated, stored - other.stored);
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
    private Map<Integer, Tally> byShard = Map.of();
    private Weight reserved = Weight.NONE;

    /** The weight that was admitted here, and that other nodes may not count yet. */
    private long unheard;

    private CompletableFuture<Void> nextHeard = new CompletableFuture<>();

    GroupRoom(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
    }

    /** Weighs an encoded group. Null stands for none. */
    static Weight weightOf(@Nullable Bytes group) {
        if (group == null) {
            return Weight.NONE;
        }
        long seats = Records.decode(GroupRecordSummary.class, group).seats().size();
        return weightOf(group.length(), seats);
    }

    static Weight weightOf(long bytes, long seats) {
        long all = GROUP_BYTES + Math.max(bytes, seats * SEAT_BYTES);
        return new Weight(all, seats == 0 ? 0 : all, GROUP_BYTES + bytes);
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
    BraidException refusalOf(Weight before, Weight after, boolean gainsStreams) {
        if (after.all == 0 || (before.all > 0 && after.all / SLIGHT_BYTES <= before.all / SLIGHT_BYTES)) {
            return null;
        }
        long heap = context.host().heapBytes();
        Weight then = used().plus(after).minus(before);
        if (isSlight(before, after) && then.stored <= heap / PART_OF_HEAP_FOR_BYTES) {
            return null;
        }
        if (before.all == 0 ? then.all <= heap / PART_OF_HEAP : mayGrowTo(then, gainsStreams, after.seated > 0)) {
            return null;
        }
        return new BraidException(
                ErrorCode.TOO_LARGE,
                "The groups on node %d take all the memory that its heap of %d MiB has for them. Drop groups that are not needed, or give the nodes a larger heap."
                        .formatted(context.self(), heap >> 20));
    }

    /** Counts a write that is under way, if it makes its group grow. Returns what to call when it has ended. */
    Runnable reserve(Weight before, Weight after) {
        Weight growth = after.all > before.all ? after.minus(before) : Weight.NONE;
        reserved = reserved.plus(growth);
        long news = isSlight(before, after) ? 0 : growth.all;
        unheard += news;
        return () -> {
            reserved = reserved.minus(growth);
            if (news > 0) {
                context.loop().schedule(HEARD_MICROS, () -> onHeard(news));
            }
        };
    }

    /**
     * Returns what a group must wait for before it is made or grows, if anything. The other leaders of this node's shards admit groups into
     * the same room, and hear of these late. So until they have, each takes only its part of what it knows to be free, or one group.
     */
    @Nullable
    CompletableFuture<Void> obstacleTo(Weight before, Weight after, boolean gainsStreams) {
        if (unheard == 0 || isSlight(before, after) || refusalOf(before, after, gainsStreams) != null) {
            return null;
        }
        long ofOthers = otherLeaders() * (unheard + after.all - before.all);
        Weight withOthers = after.plus(new Weight(ofOthers, after.seated > 0 ? ofOthers : 0, 0));
        return refusalOf(before, withOthers, gainsStreams) == null ? null : nextHeard;
    }

    private static boolean isSlight(Weight before, Weight after) {
        return after.all == 0 || (before.all > 0 && after.all - before.all <= SLIGHT_BYTES);
    }

    /** Returns how many other nodes may lead this one's shards. */
    private long otherLeaders() {
        return shards.all().stream()
                .filter(shard -> shard.id() != Catalog.SHARD)
                .flatMap(shard -> context.catalog().replicasOf(shard.id()).stream())
                .filter(leader -> leader != context.self())
                .distinct()
                .count();
    }

    private void onHeard(long weight) {
        unheard -= weight;
        CompletableFuture<Void> heard = nextHeard;
        nextHeard = new CompletableFuture<>();
        heard.complete(null);
    }

    /** A Kafka group shrinks when its consumers leave. It must be able to grow back, whatever resizes have taken meanwhile. */
    private boolean mayGrowTo(Weight total, boolean gainsStreams, boolean hasSeats) {
        long heap = context.host().heapBytes();
        if (gainsStreams) {
            return total.all <= HeapShare.GROUPS.of(context.host()); // Or the group would stand still.
        }
        return (hasSeats ? total.all : total.all - total.seated) <= heap / PART_OF_HEAP_FOR_GROWTH;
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
