package braid.erasure;

import braid.catalog.Catalog;
import braid.catalog.Erasure;
import braid.catalog.Schema;
import braid.compaction.CompactionProtocol.FindValue;
import braid.compaction.CompactionProtocol.ValueFound;
import braid.erasure.CleanupProtocol.DropReadBuffers;
import braid.erasure.CleanupProtocol.NoteErasure;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErasedKey;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.KeyDigest;
import braid.model.PartitionIds;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.Table;
import braid.peer.NodeContext;
import braid.protocol.Arguments;
import braid.protocol.ErasureProtocol.Erase;
import braid.protocol.ErasureProtocol.ErasurePlan;
import braid.protocol.ErasureProtocol.ErasureState;
import braid.protocol.ErasureProtocol.ErasureStatus;
import braid.protocol.ErasureProtocol.Erasures;
import braid.protocol.ErasureProtocol.ListErasures;
import braid.protocol.ErasureProtocol.ListSpellings;
import braid.protocol.ErasureProtocol.PlanErasure;
import braid.protocol.ErasureProtocol.ReadErasure;
import braid.protocol.ErasureProtocol.ShardEnd;
import braid.protocol.ErasureProtocol.SpellingsListed;
import braid.shard.ShardProtocol.Close;
import braid.source.SourceTables;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * On the catalog's leader: answers clients about erasures. A client first gets a plan, which says where each shard's log ends, and then has
 * that much erased. So however often and late its request arrives, it takes no later write.
 */
final class ErasureRequests {
    private static final int MOST_UNFINISHED = 1_000;
    private static final long PATIENCE_MICROS = 1_000_000;

    private record Noted(Bytes key, long through) {}

    private final NodeContext context;
    private final Catalog catalog;
    private final Editor editor;
    private final Cleanups cleanups;
    private final SourceTables sources;

    ErasureRequests(NodeContext context, Editor editor, Cleanups cleanups) {
        this.context = context;
        this.catalog = context.catalog();
        this.editor = editor;
        this.cleanups = cleanups;
        this.sources = new SourceTables(context);
    }

    void start() {
        editor.serve(ListErasures.class, asked -> catalog.refresh().thenApply(fresh -> erasuresOf(asked.table())));
        editor.serve(
                ListSpellings.class,
                asked -> catalog.refresh()
                        .thenCompose(fresh -> sources.spellingsOf(table(asked.table(), asked.key()), asked.key()))
                        .thenApply(SpellingsListed::new));
        editor.serve(PlanErasure.class, asked -> catalog.refresh().thenCompose(fresh -> plan(asked)));
        editor.serve(Erase.class, asked -> catalog.refresh().thenCompose(fresh -> erase(asked)));
        editor.serve(
                ReadErasure.class,
                asked -> catalog.refresh()
                        .thenApply(fresh -> statusOf(nameOf(table(asked.table(), asked.key()), asked.key()))));
    }

    static BraidException outdated() {
        return new BraidException(
                ErrorCode.FENCED, "The cluster has changed since the erasure was planned. Ask for it again.");
    }

    private Erasures erasuresOf(int table) {
        return new Erasures(Stream.of(Erasure.FINISHED, Erasure.UNFINISHED)
                .flatMap(kind -> catalog.all(kind, table + "/").stream())
                .map(each -> new ErasedKey(table, ErasedKey.ANY_PARTITION, each.key(), each.through()))
                .toList());
    }

    private CompletableFuture<ErasurePlan> plan(PlanErasure asked) {
        Feed feed = table(asked.table(), asked.key());
        int recoveries = catalog.recoveries().size();
        return sources.spellingsOf(feed, asked.key())
                .thenCompose(keys -> context.leaders()
                        .acrossMoves(map -> Futures.all(holders(map, feed, keys).stream()
                                .map(range -> range.isOpen()
                                        ? context.leaders()
                                                .call(new Close(range.shard(), Stamps.NONE))
                                                .thenApply(end -> new ShardEnd(range.shard(), end.stamp()))
                                        : CompletableFuture.completedFuture(new ShardEnd(range.shard(), range.until())))
                                .toList())))
                .thenApply(ends -> new ErasurePlan(feed.identity(), recoveries, ends));
    }

    private CompletableFuture<ErasureStatus> erase(Erase asked) {
        Feed feed = tableOf(asked);
        requireRoom();
        return sources.spellingsOf(feed, asked.key())
                .thenCompose(keys -> Futures.all(keys.stream()
                        .map(key -> note(asked.plan(), feed, key).thenApply(through -> new Noted(key, through)))
                        .toList()))
                .thenCompose(noted -> editor.edit(draft -> {
                            tableOf(asked);
                            noted.forEach(each ->
                                    putOnRecord(draft, feed, each, asked.plan().recoveries()));
                        })
                        .thenCompose(done -> dropBuffers(
                                new DropReadBuffers(
                                        feed.id(),
                                        noted.stream().mapToLong(Noted::through).reduce(Stamps.NONE, Math::max)),
                                catalog.members().stream()
                                        .map(Schema.Member::node)
                                        .toList(),
                                Cleanup.allNodesKnow(context) ? ReadBuffers.LAYERS : 0)))
                .thenApply(done -> statusOf(nameOf(feed, asked.key())));
    }

    /** Has the shards of a key log its erasure, and returns the highest stamp that is erased. */
    private CompletableFuture<Long> note(ErasurePlan plan, Feed feed, Bytes key) {
        Table table = feed.tables().get(0);
        int partition = table.pinned() ? ErasedKey.ANY_PARTITION : table.partitionOf(key);
        Map<Integer, Long> ends = new HashMap<>();
        plan.ends().forEach(end -> ends.put(end.shard(), end.stamp()));
        List<NoteErasure> notes = new ArrayList<>();
        for (ShardRange range : holders(catalog.shardMap(), feed, List.of(key))) {
            Long end = ends.get(range.shard());
            if (end == null || end <= Stamps.NONE) {
                throw outdated();
            }
            notes.add(new NoteErasure(
                    range.shard(),
                    new ErasedKey(table.id(), partition, KeyDigest.of(key), end),
                    range.isOpen(),
                    plan.recoveries()));
        }
        long through = notes.stream().mapToLong(note -> note.key().through()).reduce(Stamps.NONE, Math::max);
        return oweIfLive(feed, key, through)
                .thenCompose(owed -> Futures.all(
                        notes.stream().map(note -> context.leaders().call(note)).toList()))
                .exceptionallyCompose(error ->
                        CompletableFuture.failedFuture(Futures.isRefusal(error, ErrorCode.MOVED) ? outdated() : error))
                .thenApply(noted -> through);
    }

    /**
     * An erasure takes a row's latest value too, so a source must read a live row again. That is recorded before the value goes, since a
     * second attempt could not tell. The erasure spares what is read from then on. A shard that cannot say counts as having the row.
     */
    private CompletableFuture<?> oweIfLive(Feed feed, Bytes key, long through) {
        Table table = feed.tables().get(0);
        if (table.pinned() || !sources.mayWriteTo(feed)) {
            return CompletableFuture.completedFuture(null);
        }
        int partition = table.partitionOf(key);
        FindValue find = new FindValue(
                catalog.shardMap().now().shardOf(table, partition),
                PartitionIds.of(table.id(), partition),
                key.text(),
                through);
        return Futures.within(
                        context.loop(),
                        PATIENCE_MICROS,
                        context.leaders().call(find).thenApply(ValueFound::exists),
                        true)
                .thenCompose(isLive -> isLive
                        ? editor.edit(draft -> sources.oweRow(draft, feed, key)).thenRun(() -> {})
                        : CompletableFuture.<Void>completedFuture(null));
    }

    /** A node that does not answer drops its buffers when it reads the erasure in the catalog. */
    private CompletableFuture<Done> dropBuffers(DropReadBuffers drop, List<Integer> nodes, int rounds) {
        if (rounds == 0) {
            return CompletableFuture.completedFuture(new Done());
        }
        return Futures.all(nodes.stream()
                        .map(node -> Futures.within(
                                context.loop(),
                                PATIENCE_MICROS,
                                context.peers().call(node, drop).thenApply(done -> List.of(node)),
                                List.<Integer>of()))
                        .toList())
                .thenCompose(answered -> dropBuffers(
                        drop, answered.stream().flatMap(List::stream).toList(), rounds - 1));
    }

    private void putOnRecord(Draft draft, Feed table, Noted noted, int recoveries) {
        Erasure erasure = new Erasure(
                table.id(),
                KeyDigest.of(noted.key),
                noted.through,
                recoveries,
                context.clock().millis(),
                0);
        Erasure known = lastOf(erasure.name());
        if (known == null || known.recoveries() != erasure.recoveries() || known.through() < erasure.through()) {
            draft.put(Erasure.UNFINISHED, erasure.name(), erasure);
        }
    }

    private void requireRoom() {
        List<Erasure> unfinished = catalog.all(Erasure.UNFINISHED, "");
        if (unfinished.stream().filter(each -> !each.isInterrupted(catalog)).count() >= MOST_UNFINISHED) {
            throw new BraidException(
                    ErrorCode.BUSY,
                    "%d erasures are unfinished, which is the limit. %s"
                            .formatted(MOST_UNFINISHED, cleanups.waitingFor())
                            .strip(),
                    1_000);
        }
    }

    private ErasureStatus statusOf(String name) {
        Erasure erasure = lastOf(name);
        if (erasure == null) {
            return new ErasureStatus(ErasureState.NONE, 0, 0, "");
        }
        ErasureState state = erasure.erasedAtMillis() != 0
                ? ErasureState.ERASED
                : erasure.isInterrupted(catalog) ? ErasureState.INTERRUPTED : ErasureState.ERASING;
        return new ErasureStatus(
                state,
                erasure.askedAtMillis(),
                erasure.erasedAtMillis(),
                state == ErasureState.ERASING ? cleanups.waitingFor() : "");
    }

    private @Nullable Erasure lastOf(String name) {
        Erasure unfinished = catalog.get(Erasure.UNFINISHED, name);
        return unfinished != null ? unfinished : catalog.get(Erasure.FINISHED, name);
    }

    private static String nameOf(Feed table, Bytes key) {
        return KeyDigest.of(key).nameIn(table.id());
    }

    /** Returns the shards that may have a change of some keys, ended or not. */
    private static List<ShardRange> holders(ShardMap map, Feed feed, List<Bytes> keys) {
        Table table = feed.tables().get(0);
        return map.ranges().stream()
                .filter(range -> table.pinned()
                        ? !table.partitionsIn(range.from(), range.to()).isEmpty()
                        : keys.stream().anyMatch(key -> range.has(table, table.partitionOf(key))))
                .toList();
    }

    private Feed tableOf(Erase asked) {
        Feed feed = table(asked.table(), asked.key());
        if (feed.identity() != asked.plan().identity()) {
            throw new BraidException(
                    ErrorCode.CONFLICT, "Table '" + feed.name() + "' has just been dropped and made anew.");
        } else if (asked.plan().recoveries() != catalog.recoveries().size()) {
            throw outdated();
        }
        return feed;
    }

    private Feed table(String name, Bytes key) {
        Arguments.require(key.length() > 0, "The key is empty.");
        Feed feed = catalog.feed(name);
        if (feed == null) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "There is no table named '" + name + "'. See 'braid table list'.");
        }
        Arguments.require(feed.isTable(), "'%s' is a feed. Erase the key in each of its tables.", name);
        return feed;
    }
}
