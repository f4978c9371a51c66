package braid.simulation.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import braid.model.Header;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.wire.Bytes;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One put or delete, and what has become known of it. It carries its id in its value, or else in a header. */
public final class Write {
    static final long NEVER = Long.MAX_VALUE;

    final int id;
    final String writer;
    final long partition;
    final long sentAt;
    long acknowledgedAt = NEVER;

    /** Since when it has been ruled out that it is saved after a newer write, though it has no acknowledgement. */
    long lapsedAt = NEVER;

    /** When it was first acknowledged or read. */
    long firstKnownAt = NEVER;

    /** Whether its acknowledgement named its position, as Kafka's does not. */
    boolean hasReceipt;

    /** The Kafka offset that its acknowledgement named, as those of pinned tables do, or -1. */
    long acknowledgedOffset = -1;

    /** Whether a {@link Loss} took it. */
    boolean lost;

    /** Set by the acknowledgement or by the first reader, whichever comes first. */
    @Nullable
    Position position;

    /** The shard in which it was first known to be saved, or -1. */
    int savedIn = -1;

    /** That shard's slots. A restore may take it out of the map. */
    @Nullable
    ShardRange savedAmong;

    private final Supplier<ShardMap> shards;
    private final Table table;
    private final Bytes key;
    private final @Nullable Bytes value;
    private final List<Header> headers;

    Write(
            int id,
            String writer,
            Table table,
            Bytes key,
            @Nullable String filler,
            long sentAt,
            Supplier<ShardMap> shards) {
        this.shards = shards;
        this.id = id;
        this.writer = writer;
        this.table = table;
        this.partition =
                PartitionIds.of(table.id(), table.pinned() ? pinnedPartitionOf(id, table) : table.partitionOf(key));
        this.key = key;
        this.value = filler == null ? null : Bytes.utf8(id + ":" + filler);
        this.headers =
                filler == null ? List.of(new Header("id", Bytes.utf8(id + ":")), new Header("none", null)) : List.of();
        this.sentAt = sentAt;
    }

    /** Producers take the partitions of a pinned table in turn, so that each key is in several. */
    public static int pinnedPartitionOf(int id, Table table) {
        return id % table.partitions();
    }

    /** Returns the id that a delivered change carries, or -1. */
    static int idIn(@Nullable Bytes value, List<Header> headers) {
        Bytes carrier = value != null
                ? value
                : headers.isEmpty()
                        ? Bytes.EMPTY
                        : requireNonNullElse(headers.get(0).value(), Bytes.EMPTY);
        String start = carrier.slice(0, Math.min(10, carrier.length())).text();
        try {
            return Integer.parseInt(start, 0, Math.max(0, start.indexOf(':')), 10);
        } catch (NumberFormatException garbled) {
            return -1;
        }
    }

    public Table table() {
        return table;
    }

    public Bytes key() {
        return key;
    }

    public @Nullable Bytes value() {
        return value;
    }

    public List<Header> headers() {
        return headers;
    }

    /** Returns whether it was acknowledged, and is known to stand at a position. */
    public boolean isPlaced() {
        return isAcknowledged() && position != null;
    }

    /** Returns the shard that has saved it, or if that is not known the one that would now. */
    public int shard() {
        return savedIn >= 0 ? savedIn : shardAt(Long.MAX_VALUE);
    }

    /** Returns the shards that may have saved it. */
    IntStream possibleShards() {
        return savedIn >= 0
                ? IntStream.of(savedIn)
                : shards.get().ranges().stream()
                        .filter(range -> range.contains(slot()))
                        .mapToInt(ShardRange::shard);
    }

    /** Returns whether it was saved in a shard that had another write's slot too. */
    boolean isInShardOf(Write other) {
        ShardRange range = shards.get().range(shard());
        return range != null && range.contains(other.slot());
    }

    int shardAt(long stamp) {
        return shards.get().at(stamp).shardAt(slot());
    }

    long slot() {
        return table.slotOf(PartitionIds.partition(partition));
    }

    public boolean isAcknowledged() {
        return acknowledgedAt != NEVER;
    }

    /** Returns where the write was saved, once it has been acknowledged or read. */
    public Position position() {
        return requireNonNull(position);
    }

    @Override
    public String toString() {
        return "write %d of %s to %s %s%s at %s"
                .formatted(id, writer, table.name(), key.text(), isAcknowledged() ? "" : " (unacknowledged)", position);
    }
}
