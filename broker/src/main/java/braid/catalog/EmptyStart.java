package braid.catalog;

import braid.catalog.Catalog.Recovery;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.ShardRange;
import braid.model.Table;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A forced recovery found no log of a shard, so its partitions have lost all their values. Its new log has no trace of that, and its
 * successors lack the same values.
 *
 * @param ticket a stamp of the catalog's log that lies between the tickets of earlier and of later requests
 */
public record EmptyStart(ShardRange range, long ticket) {
    /** Returns why a shard has no complete snapshot of a table, or null if no empty start says so. */
    public static @Nullable BraidException refusalOfSnapshot(int shard, int id, Catalog catalog) {
        ShardRange own = catalog.shardMap().range(shard);
        Table table = catalog.table(id);
        return own == null || table == null
                ? null
                : refusal("A snapshot of table", table, catalog, start -> start.hasPartitionsOf(table, own));
    }

    /** Throws if a consumer that begins a partition of a compacted topic would lack keys. */
    public static void requireNoneIn(Feed topic, int partition, Catalog catalog) {
        Table table = topic.tables().get(0);
        long slot = table.slotOf(partition);
        BraidException refusal =
                refusal("A copy of compacted topic", table, catalog, start -> start.range.overlaps(slot, slot + 1));
        if (refusal != null) {
            throw refusal;
        }
    }

    private static @Nullable BraidException refusal(
            String what, Table table, Catalog catalog, Predicate<EmptyStart> concerns) {
        Schema.Definition made = catalog.get(Schema.FEED, table.id());
        long accepted = Keeping.of(catalog, table.id()).accepted();
        return allIn(catalog).stream()
                .filter(start -> made != null && Math.max(made.ticket(), accepted) <= start.ticket)
                .filter(concerns)
                .findFirst()
                .map(start -> new BraidException(
                        ErrorCode.CONFLICT,
                        ("%s '%s' would be incomplete: a forced recovery started shard %d empty. Salvage its values or"
                                        + " write every key again, then run 'braid table set %2$s --keep latest --complete'.")
                                .formatted(what, table.name(), start.range.shard())))
                .orElse(null);
    }

    private static List<EmptyStart> allIn(Catalog catalog) {
        return catalog.recoveries().stream()
                .filter(Recovery::beganEmpty)
                .flatMap(recovery -> RecoveredRanges.rangesEver(catalog).stream()
                        .filter(range -> range.shard() == recovery.shard())
                        .map(range ->
                                new EmptyStart(range, ~recovery.recordedAt().get(0))))
                .toList();
    }

    private boolean hasPartitionsOf(Table table, ShardRange within) {
        return range.overlaps(within.from(), within.to())
                && table.countIn(Math.max(range.from(), within.from()), Math.min(range.to(), within.to())) > 0;
    }
}
