package braid.control.tables;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Editor;
import braid.model.Feed;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Stamped;
import braid.topic.offset.Offsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * On the catalog's leader: looks after topics that have gone from {@code compact} to {@code delete}. As on Kafka, their compacted
 * records stay until they pass the retention. It first settles which records those can be, and gives the values up once none is left.
 */
final class CompactionEndings {
    private static final long SETTLE_MICROS = 200_000;

    /** Also the least time between the two steps, in which a trim that the old rules had decided comes to light. */
    private static final long LOOK_MICROS = 5_000_000;

    private final NodeContext context;
    private final Catalog catalog;
    private final Editor editor;
    private final Map<Integer, Keeping> ended;
    private Set<Keeping> seenBefore = Set.of();

    CompactionEndings(NodeContext context, Editor editor) {
        this.context = context;
        this.catalog = context.catalog();
        this.editor = editor;
        this.ended = Keeping.follow(catalog, Keeping::hasEnded);
    }

    void start() {
        editor.whileLeading(SETTLE_MICROS, () -> forEach(Keeping::needsKeys, this::settle));
        editor.whileLeading(LOOK_MICROS, () -> {
            Set<Keeping> seen = seenBefore;
            seenBefore = Set.copyOf(ended.values());
            return forEach(each -> !each.needsKeys() && seen.contains(each), this::finishIfDue);
        });
    }

    private CompletableFuture<?> forEach(
            Predicate<Keeping> isDue, BiFunction<Feed, Keeping, CompletableFuture<Done>> step) {
        return Futures.all(ended.values().stream()
                .filter(isDue)
                .flatMap(keeping ->
                        Stream.ofNullable(catalog.feed(keeping.table())).map(topic -> step.apply(topic, keeping)))
                .toList());
    }

    /** All that the old rules have trimmed lies below the stamp, and all that is saved later above it. */
    private CompletableFuture<Done> settle(Feed topic, Keeping keeping) {
        return closeAll(topic, Stamps.NONE)
                .thenCompose(highest -> closeAll(topic, highest).thenApply(all -> highest))
                .thenCompose(stamp -> replace(keeping, keeping.endedAt(stamp)));
    }

    private CompletableFuture<Long> closeAll(Feed topic, long atLeast) {
        return context.leaders()
                .acrossMoves(map -> Futures.all(topic.shardsOfTables(map.now()).stream()
                        .map(shard -> context.leaders().call(new Close(shard, atLeast)))
                        .toList()))
                .thenApply(closed -> closed.stream().mapToLong(Stamped::stamp).reduce(1, Math::max));
    }

    private CompletableFuture<Done> finishIfDue(Feed topic, Keeping keeping) {
        CompletableFuture<Boolean> anyLeft = completedFuture(false);
        for (int partition : IntStream.range(0, topic.kafkaPartitions()).toArray()) {
            anyLeft = anyLeft.thenCompose(
                    found -> found ? completedFuture(true) : Offsets.hasCompactedRecords(context, topic, partition));
        }
        return anyLeft.thenCompose(found -> found
                ? completedFuture(new Done())
                : replace(
                        keeping,
                        keeping.isHeld()
                                ? keeping.keptUnder(null, true, keeping.changed())
                                : keeping.discardedBy(keeping.changed())));
    }

    private CompletableFuture<Done> replace(Keeping before, Keeping after) {
        return editor.edit(draft -> {
            if (Keeping.of(catalog, before.table()).equals(before)) {
                draft.put(Keeping.KIND, before.table(), after);
            }
        });
    }
}
