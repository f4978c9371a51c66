package braid.placement;

import braid.catalog.Catalog;
import braid.catalog.RangeMove;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.ShardRange;
import braid.model.Table;
import braid.peer.NodeContext;
import java.util.stream.LongStream;

/** On the catalog's leader: keeps any shard from having too many partitions. Each table lies evenly over all slots. */
public final class PartitionRoom {
    /** A shard's checkpoint has a few bytes for each partition ever written, and must fit in one record. */
    private static final long MOST_OF_A_SHARD = 500_000;

    /** The {@link RangeMover} can pass on the ends of so many to one successor. */
    private static final long MOST_OF_A_SUCCESSOR = 400_000;

    /** For so long after it was last asked for, room is kept for a table that had to wait. */
    private static final long WISH_MICROS = 60_000_000;

    private final NodeContext context;
    private final Catalog catalog;
    private long wished;
    private long wishedUntil;

    public PartitionRoom(NodeContext context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    /** Throws unless a table with so many partitions may be created now. After {@code BUSY}, the {@link Balancer} makes room. */
    public void require(int added) {
        long partitions = added + catalog.partitions();
        if (partitions > MOST_OF_A_SHARD * catalog.foundingShards()) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE,
                    "The tables would have %d partitions in all, dropped ones included, and %d shards hold %d. Take fewer, or a cluster with more shards."
                            .formatted(
                                    partitions, catalog.foundingShards(), MOST_OF_A_SHARD * catalog.foundingShards()));
        }
        if (widestShard() * partitions <= MOST_OF_A_SHARD * slots()) {
            return;
        }
        if (!context.config().tuning().moves().followLoad()) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE,
                    "A shard would have over %d partitions. Take fewer, or split the widest with 'braid shard split'."
                            .formatted(MOST_OF_A_SHARD));
        }
        wished = Math.max(partitions, wished());
        wishedUntil = context.loop().nowMicros() + WISH_MICROS;
        throw new BraidException(
                ErrorCode.BUSY,
                "Shards are being split to make room for so many partitions. That takes all their nodes.",
                100);
    }

    /** Returns the most slots that a new shard may have. */
    long mostSlots() {

        return MOST_OF_A_SUCCESSOR
                * slots()
                / Math.max(MOST_OF_A_SUCCESSOR / 2, Math.max(catalog.partitions(), wished()));
    }

    /** Returns the most slots that a shard has which takes changes, or is about to. */
    long widestShard() {
        return LongStream.concat(
                        catalog.shardMap().ranges().stream()
                                .filter(ShardRange::isOpen)
                                .mapToLong(range -> range.to() - range.from()),
                        catalog.all(RangeMove.UNDER_WAY, "").stream()
                                .flatMap(move -> move.successors().stream())
                                .mapToLong(next -> next.to() - next.from()))
                .max()
                .orElse(0);
    }

    private long wished() {
        return context.loop().nowMicros() < wishedUntil ? wished : 0;
    }

    private long slots() {
        return catalog.foundingShards() * Table.SLOTS_PER_SHARD;
    }
}
