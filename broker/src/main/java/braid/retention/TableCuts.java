package braid.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.RetentionRules;
import braid.catalog.TableCut;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Feed;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.NodeContext;
import braid.retention.RetentionProtocol.CutTables;
import braid.shard.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the {@link TableCut}s: it tells the catalog what size has taken from the shards that it leads, and knows what the
 * others have told. A shard trims first and tells afterwards, so no trim waits for this.
 */
final class TableCuts {
    /** Each cut is a change of the catalog, which every node hears of. */
    private static final long PAUSE_MICROS = 5 * Retention.ROUND_MICROS;

    /** Stamps as they were after so many recoveries. */
    private record Basis(TableStamps stamps, int recoveries) {}

    private final NodeContext context;
    private final Function<Shard, TrimProposer> proposers;

    /** By shard, the trims that the catalog's cuts are known to account for. */
    private final Map<Integer, Basis> told = new HashMap<>();

    private @Nullable Basis known;
    private boolean isTelling;
    private long restsUntilMicros = Long.MIN_VALUE;

    TableCuts(NodeContext context, Function<Shard, TrimProposer> proposers) {
        this.context = context;
        this.proposers = proposers;
        context.catalog().onChange(TableCut.KIND, table -> known = null);
    }

    private TableStamps all() {
        int recoveries = context.catalog().recoveries().size();
        if (known == null || known.recoveries != recoveries) {
            known = new Basis(TableCut.allIn(context.catalog()), recoveries);
        }
        return known.stamps;
    }

    /** Returns what a shard has given up of some partitions' tables, though it may still have the files. */
    TableStamps in(Shard shard, PartitionSet partitions) {
        return context.catalog().rules() == null || !context.catalog().hasBeenCurrent()
                ? TableStamps.NONE
                : all().only(partitions::hasSomeOf).atMost(shard.logs().lastStamp());
    }

    void round(List<Shard> shards, RetentionRules rules) {
        List<Shard> led =
                shards.stream().filter(shard -> shard.replica().isLeader()).toList();
        led.forEach(this::closeCuts);
        told.keySet().retainAll(led.stream().map(Shard::id).toList());
        if (rules.limitAnySize() && !isTelling && context.loop().nowMicros() >= restsUntilMicros) {
            isTelling = true;
            Futures.whenDone(context.loop(), tell(led, rules), done -> isTelling = false, refused -> isTelling = false);
        }
    }

    /** A shard that was out of reach, and whose clock is behind, would otherwise go on saving changes that are given up at once. */
    private void closeCuts(Shard shard) {
        long highest = all().highest();
        if (shard.closedStamp() < highest && shard.span().takesChanges()) {
            var unused = shard.close(highest);
        }
    }

    private CompletableFuture<?> tell(List<Shard> led, RetentionRules rules) {
        int recoveries = context.catalog().recoveries().size();
        Map<Integer, Basis> looked = new HashMap<>();
        List<CompletableFuture<TableStamps>> taken = new ArrayList<>();
        for (Shard shard : led) {
            Basis now = new Basis(shard.logs().history().trims(), recoveries);
            Basis before = told.get(shard.id());
            if (!now.equals(before)) {
                TableStamps seen = before == null || before.recoveries != recoveries ? TableStamps.NONE : before.stamps;
                // A shard whose files cannot be read just now must not hold up the others.
                taken.add(takenBySize(shard, now.stamps, seen, rules)
                        .thenApply(stamps -> {
                            looked.put(shard.id(), now);
                            return stamps;
                        })
                        .exceptionallyCompose(error -> Futures.cause(error) instanceof BraidException
                                ? completedFuture(TableStamps.NONE)
                                : CompletableFuture.failedFuture(error)));
            }
        }
        return highestOf(taken)
                .thenCompose(cuts -> send(cuts.beyond(all()), recoveries))
                .thenRun(() -> told.putAll(looked));
    }

    private CompletableFuture<?> send(TableStamps cuts, int recoveries) {
        if (cuts.isUniform()) {
            return completedFuture(null);
        }
        restsUntilMicros = context.loop().nowMicros() + PAUSE_MICROS;
        return context.leaders().call(new CutTables(cuts, recoveries));
    }

    /** Finds each table's last trimmed change, unless that is past retention or has been looked at. */
    private CompletableFuture<TableStamps> takenBySize(
            Shard shard, TableStamps trims, TableStamps seen, RetentionRules rules) {
        TrimProposer proposer = proposers.apply(shard);
        ShardRange range = context.catalog().shardMap().range(shard.id());
        TableStamps harmless = proposer.lapsedThrough(shard, PartitionSet.ALL)
                .max(seen)
                .atLeast(range == null ? Long.MAX_VALUE : range.since());
        List<CompletableFuture<TableStamps>> parts = new ArrayList<>();
        trims.split(context.catalog().tableIds()).forEach((trim, partitions) -> {
            if (trim > harmless.lowestIn(partitions)) {
                parts.add(shard.logs()
                        .history()
                        .withLastTrimmed(partitions, lasts -> byTable(lasts, trim))
                        .thenApply(lasts -> lasts.only(table -> lasts.of(table) > harmless.of(table)
                                && isHashed(table)
                                && (rules.cluster().limitsSize()
                                        || rules.of(table).limitsSize())
                                && !proposer.isPastRetention(lasts.of(table), rules.of(table)))));
            }
        });
        return highestOf(parts);
    }

    /** A pinned table's Kafka partitions each lie in one shard, so they have their beginnings as it is. */
    private boolean isHashed(int table) {
        Feed feed = context.catalog().feed(table);
        return feed != null && !feed.isPinned();
    }

    /** Leaves out what belongs to a trim that came meanwhile, and may be another table's. */
    private static TableStamps byTable(List<Position> lasts, long trim) {
        Map<Integer, Long> byTable = new HashMap<>();
        lasts.stream()
                .filter(last -> last.stamp() <= trim)
                .forEach(last -> byTable.merge(PartitionIds.table(last.partition()), last.stamp(), Math::max));
        return TableStamps.of(Stamps.NONE, byTable);
    }

    private static CompletableFuture<TableStamps> highestOf(List<CompletableFuture<TableStamps>> parts) {
        return Futures.all(parts).thenApply(all -> all.stream().reduce(TableStamps.NONE, TableStamps::max));
    }
}
