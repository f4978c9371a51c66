package braid.shard;

import static java.util.Objects.requireNonNull;

import braid.shard.ShardProtocol.Fence;
import braid.shard.ShardProtocol.Stamped;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A fence is a register in a stream's home shard, and stands at the stamp of the entry that set it. So the first for a
 * proposal stands, and it outlives retention.
 */
public final class Fences {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    private Fences() {}

    /** Returns what the keys of a stream's fences start with. */
    public static String prefix(int feed, int stream) {
        return "fence/" + feed + "/" + stream + "/";
    }

    /** Returns how far a merger may go that knows the outcome of proposals up to {@code settled}. */
    public static long limit(List<Registers.Register> fences, long settled) {
        long limit = NO_LIMIT;
        for (Registers.Register fence : fences) {
            if (Long.parseLong(fence.key().substring(fence.key().lastIndexOf('/') + 1)) > settled) {
                limit = Math.min(limit, fence.stamp());
            }
        }
        return limit;
    }

    static CompletableFuture<Stamped> place(Shard home, Fence fence) {
        List<Registers.Put> puts = fence.streams().stream()
                .map(stream -> new Registers.Put(
                        prefix(fence.feed(), stream) + fence.proposal(), Registers.Put.KEEP_FIRST, Bytes.EMPTY))
                .toList();
        return home.update(puts)
                .thenApply(stamp -> new Stamped(puts.stream()
                        .mapToLong(put ->
                                requireNonNull(home.registers().get(put.key())).stamp())
                        .max()
                        .orElse(stamp)));
    }
}
