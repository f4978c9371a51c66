package braid.shard;

import static java.util.Objects.requireNonNull;

import braid.model.Stamps;
import braid.peer.Leaders;
import braid.shard.ShardProtocol.Fence;
import braid.shard.ShardProtocol.ReadRegisters;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.ShardProtocol.UpdateRegisters;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A fence is a register in a stream's home shard, and stands at the stamp of the entry that set it. So the first for a
 * proposal stands, and it outlives retention.
 *
 * <p>When old layouts are dropped, a stream's fences for them are merged into the last, which then stands at the very
 * beginning. So a merger that has missed any of them still waits.
 */
public final class Fences {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    private static final Bytes MERGED = Bytes.of(new byte[] {1});

    private Fences() {}

    /** Returns what the keys of a stream's fences start with. */
    public static String prefix(int feed, int stream) {
        return prefix(feed) + stream + "/";
    }

    /** Returns how far a merger may go that knows the outcome of proposals up to {@code settled}. */
    public static long limit(List<Registers.Register> fences, long settled) {
        long limit = NO_LIMIT;
        for (Registers.Register fence : fences) {
            if (proposalOf(fence) > settled) {
                limit = Math.min(limit, MERGED.equals(fence.value()) ? Stamps.NONE : fence.stamp());
            }
        }
        return limit;
    }

    /** Merges, for each stream of a feed with this home, the fences up to a proposal that has been decided. */
    public static CompletableFuture<Stamped> mergeThrough(Leaders leaders, int home, int feed, long proposal) {
        return leaders.call(new ReadRegisters(home, prefix(feed))).thenCompose(read -> {
            List<Registers.Register> newestFirst = read.registers().stream()
                    .filter(fence -> proposalOf(fence) <= proposal)
                    .sorted(Comparator.comparingLong(Fences::proposalOf).reversed())
                    .toList();
            Set<String> streams = new HashSet<>();
            List<Registers.Put> puts = new ArrayList<>();
            for (Registers.Register fence : newestFirst) {
                boolean isLast =
                        streams.add(fence.key().substring(0, fence.key().lastIndexOf('/')));
                puts.add(new Registers.Put(fence.key(), fence.stamp(), isLast ? MERGED : null));
            }
            return leaders.call(new UpdateRegisters(home, puts));
        });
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

    private static String prefix(int feed) {
        return "fence/" + feed + "/";
    }

    private static long proposalOf(Registers.Register fence) {
        return Long.parseLong(fence.key().substring(fence.key().lastIndexOf('/') + 1));
    }
}
