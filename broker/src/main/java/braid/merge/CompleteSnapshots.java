package braid.merge;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.compaction.CompactionProtocol.RequireComplete;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.Feed;
import braid.model.ShardMap;
import braid.model.Table;
import braid.model.View;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds out whether a snapshot is right, as far as a stream's own shards cannot tell. A record without a key, such as a TRUNCATE, lies in
 * one shard and concerns the rows of all, so every shard of a table that may have one is asked. A node's streams share the answer.
 */
final class CompleteSnapshots {
    private static final int MOST_REMEMBERED = 256;
    private static final long PATIENCE_MICROS = 300_000;

    private record Snapshot(List<Integer> tables, long stamp) {}

    private final Loop loop;
    private final Leaders leaders;
    private final Catalog catalog;
    private final Map<Snapshot, CompletableFuture<Void>> answers = new LinkedHashMap<>();

    CompleteSnapshots(NodeContext context) {
        this.loop = context.loop();
        this.leaders = context.leaders();
        this.catalog = context.catalog();
    }

    /** Brings this node's copy of the catalog up to date, or says in a moment that it has not. */
    CompletableFuture<Boolean> refreshSoon() {
        return Futures.within(loop, PATIENCE_MICROS, catalog.refresh().handle((fresh, down) -> down == null), false);
    }

    /** Refuses views in which a key may have two rows. It goes by this node's copy of the catalog only if that has no objection. */
    static CompletableFuture<Void> requireKeysInPlace(Catalog catalog, Feed feed, List<View> views) {
        Runnable check = () -> {
            if (views.stream().anyMatch(view -> view.stream() >= View.WHOLE_FEED)) {
                feed.tables().stream()
                        .filter(table -> table.pinned()
                                && Keeping.of(catalog, table.id()).latest())
                        .flatMap(table -> Stream.ofNullable(catalog.feed(table.id())))
                        .forEach(own -> Keeping.of(catalog, own.id()).keyFacts().requireOnePartitionEach(own, catalog));
            }
        };
        return completedFuture(null)
                .thenRun(check)
                .exceptionallyCompose(objection -> catalog.refresh().thenRun(check));
    }

    /** Call it only with a stamp that a shard has closed, since the others close it too. */
    CompletableFuture<Void> require(Feed feed, View view, ShardMap map, long stamp) {
        Snapshot snapshot = new Snapshot(feed.tables().stream().map(Table::id).toList(), stamp);
        CompletableFuture<Void> answer = answers.get(snapshot);
        if (answer == null || answer.isCompletedExceptionally()) {
            answer = mayHaveKeyless(snapshot.tables, feed).thenCompose(tables -> ask(tables, feed, map, stamp));
            answers.put(snapshot, answer);
            if (answers.size() > MOST_REMEMBERED) {
                answers.remove(answers.keySet().iterator().next());
            }
        }
        return answer.thenCompose(complete -> requireKeysInPlace(catalog, feed, List.of(view)));
    }

    /** While the catalog is down any table may. Only the catalog knows whether the keys of a pinned table have moved. */
    private CompletableFuture<List<Integer>> mayHaveKeyless(List<Integer> tables, Feed feed) {
        return (feed.tables().stream().anyMatch(Table::pinned)
                        ? catalog.refresh().thenApply(fresh -> true)
                        : refreshSoon())
                .thenApply(isFresh -> tables.stream()
                        .filter(table -> !isFresh
                                || !Keeping.of(catalog, table).keyFacts().areAllKeyed(catalog))
                        .toList());
    }

    private CompletableFuture<Void> ask(List<Integer> tables, Feed feed, ShardMap map, long stamp) {
        List<Integer> shards = tables.isEmpty() ? List.of() : feed.shardsOfTables(map.at(stamp));
        return Futures.all(shards.stream()
                        .map(shard -> leaders.call(new RequireComplete(shard, tables, stamp, 0, Long.MAX_VALUE)))
                        .toList())
                .thenRun(() -> {});
    }
}
