package braid.compaction;

import braid.compaction.TableValues.Gap;
import braid.compaction.TableValues.Listing;
import braid.link.Futures;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.shard.Registers;
import braid.shard.Shard;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the latest values that a shard has lost though it has their log, as when it was recovered from a replica that was still copying. */
public final class ValueLosses {
    private ValueLosses() {}

    /** Returns for each table the stamp up to which values may be lost, whether or not a flush has noted that yet. The whole log counts. */
    public static CompletableFuture<TableStamps> in(Shard shard) {
        Map<Integer, Long> byTable = new HashMap<>();
        Registers logged = new Registers(shard.loggedRegisters(""));
        return Futures.all(TableValues.tablesIn(shard).stream()
                        .map(table -> new TableValues(shard, table))
                        .map(values -> values.lastTrimmed().thenAccept(trimmed -> {
                            Listing listing = TableValues.listingIn(logged, values.table());
                            boolean isUnnoted = listing != null && listing.through() < trimmed;
                            byTable.put(values.table(), isUnnoted ? trimmed : notedIn(listing));
                        }))
                        .toList())
                .thenApply(all -> TableStamps.of(Stamps.NONE, byTable));
    }

    static long notedIn(@Nullable Listing listing) {
        Gap gap = listing == null ? null : listing.gap();
        return gap != null && gap.isLoss() && !gap.isKeyless() ? gap.through() : Stamps.NONE;
    }
}
