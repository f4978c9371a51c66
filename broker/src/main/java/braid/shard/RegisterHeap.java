package braid.shard;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.catalog.Schema.Card;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.shard.RegisterRoom.Kind;
import braid.shard.RegisterRoom.Limit;
import braid.shard.Registers.Put;
import braid.shard.write.PartitionHeap;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the registers of all a node's shards to a share of the heap for each kind. Followers must apply whatever is committed, so
 * leaders go by the cluster's smallest heap, and refuse before the log. Whatever is stored is loaded, and may always shrink.
 * Groups, Kafka producers and the catalog are counted where they are made, and the other kinds grow only with names and tables.
 */
final class RegisterHeap {
    /** A state of this size always fits, since there are only so many names. */
    static final int SMALL_STATE_BYTES = 4 << 10;

    /** For a register's objects and its place in the map. */
    static final int BYTES_OF_EACH = 160;

    /** The other replicas may lead shards too, and admit as much before they hear of what this node has admitted. */
    private static final int LEADERS = 3;

    private static final int RETRY_MILLIS = 50;

    private final Shards shards;
    private final Map<Kind, Long> underWay = new EnumMap<>(Kind.class);
    private @Nullable Card smallest;
    private boolean isStale = true;

    RegisterHeap(Shards shards) {
        this.shards = shards;
        shards.context.catalog().onChange(Schema.MEMBER, node -> isStale = true);
    }

    /** Has an update committed, unless it lacks room. A refusal is final only from a leader that has confirmed its lead. */
    CompletableFuture<Long> admit(Shard shard, List<Put> puts, Limit limit, Supplier<CompletableFuture<Long>> commit) {
        Map<Kind, Long> growth = growthOf(shard, puts);
        if (growth.isEmpty()) {
            return commit.get();
        }
        for (Map.Entry<Kind, Long> more : growth.entrySet()) {
            BraidException refusal = refusalOf(more.getKey(), more.getValue(), limit);
            if (refusal != null) {
                return shard.update(List.of()).thenCompose(leads -> CompletableFuture.failedFuture(refusal));
            }
        }
        growth.forEach((kind, bytes) -> underWay.merge(kind, bytes, Long::sum));
        return commit.get()
                .whenComplete(
                        (stamp, failure) -> growth.forEach((kind, bytes) -> underWay.merge(kind, -bytes, Long::sum)));
    }

    private static Map<Kind, Long> growthOf(Shard shard, List<Put> puts) {
        Map<Kind, Long> growth = new EnumMap<>(Kind.class);
        for (Put put : puts) {
            Kind kind = Kind.of(put.key());
            if (kind.partOfHeap == 0 || put.value() == null) {
                continue;
            }
            Registers.Register present = shard.registers().get(put.key());
            boolean isSlight =
                    put.value().length() <= SMALL_STATE_BYTES && (present != null || kind == Kind.WRITER_STATES);
            long more = RegisterRoom.weightOf(put.key(), put.value())
                    - RegisterRoom.weightOf(put.key(), present == null ? null : present.value());
            if (!isSlight && more > 0) {
                growth.merge(kind, more, Long::sum);
            }
        }
        return growth;
    }

    private @Nullable BraidException refusalOf(Kind kind, long growth, Limit limit) {
        long heap = smallestHeap();
        long room = heap / kind.partOfHeap * (limit == Limit.RESERVE ? 2 : 1);
        long then = growth
                + shards.all().stream()
                        .filter(shard -> shard.id() != Catalog.SHARD)
                        .mapToLong(shard -> shard.registers().weightOf(kind))
                        .sum();
        if (then > room) {
            return new BraidException(
                    ErrorCode.TOO_LARGE,
                    "With a heap of %d MiB, a node keeps at most %d KiB of %s, or give the nodes a larger heap."
                            .formatted(heap >> 20, room >> 10, kind.description));
        }
        return then + LEADERS * underWay.getOrDefault(kind, 0L) > room
                ? new BraidException(
                        ErrorCode.OVERLOADED, "Other updates may take the room that is left.", RETRY_MILLIS)
                : null;
    }

    private long smallestHeap() {
        if (isStale) {
            smallest = PartitionHeap.smallestIn(shards.context.catalog()).orElse(null);
            isStale = false;
        }
        long own = shards.context.host().heapBytes();
        return smallest == null ? own : Math.min(own, smallest.heapBytes());
    }
}
