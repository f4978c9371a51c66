package braid.catalog;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.ShardRange;
import braid.model.Table;
import braid.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * A forced recovery found no log of a shard, so its partitions have lost all their values. Its new log has no trace of that.
 *
 * @param ticket a stamp of the catalog's log that lies between the tickets of earlier and of later requests
 */
@Since(9)
public record EmptyStart(ShardRange range, long ticket) {
    /** By shard, for its last such recovery. It outlasts the shard, whose successors lack the same values. */
    @Since(9)
    public static final Kind<EmptyStart> KIND = new Kind<>("empty-start/", EmptyStart.class);

    /** Returns why a shard has no complete snapshot of a table, or null if no empty start says so. */
    public static @Nullable BraidException refusalOfSnapshot(int shard, int id, Catalog catalog) {
        for (EmptyStart start : catalog.all(KIND, "")) {
            ShardRange own = catalog.shardMap().range(shard);
            Schema.Definition made = catalog.get(Schema.FEED, id);
            Table table = catalog.table(id);
            if (own != null
                    && made != null
                    && table != null
                    && Math.max(made.ticket(), Keeping.of(catalog, id).accepted()) <= start.ticket
                    && start.hasPartitionsOf(table, own)) {
                return new BraidException(
                        ErrorCode.CONFLICT,
                        ("A snapshot of table '%s' would be incomplete: a forced recovery started shard %d empty. Salvage its values or"
                                        + " write every key again, then run 'braid table set %1$s --keep latest --complete'.")
                                .formatted(table.name(), start.range.shard()));
            }
        }
        return null;
    }

    private boolean hasPartitionsOf(Table table, ShardRange within) {
        return range.overlaps(within.from(), within.to())
                && table.countIn(Math.max(range.from(), within.from()), Math.min(range.to(), within.to())) > 0;
    }
}
