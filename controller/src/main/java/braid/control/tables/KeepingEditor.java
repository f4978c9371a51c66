package braid.control.tables;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.catalog.KeyFacts;
import braid.catalog.OwedRows;
import braid.compaction.CompactionProtocol.FlushValues;
import braid.compaction.CompactionProtocol.FlushedValues;
import braid.compaction.CompactionProtocol.RecallKeeping;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.CompactionRules;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.model.TopicPolicy;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.CreateTable;
import braid.protocol.CompactedProtocol.AllowKeyless;
import braid.protocol.TableProtocol.KeptTables;
import braid.protocol.TableProtocol.ListKeptTables;
import braid.protocol.TableProtocol.SetKeeping;
import braid.shard.ShardProtocol.Close;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Records which tables keep their latest values. The shards' leaders follow the catalog by themselves. No setting deletes values
 * before their time: only an operator who gives them up does.
 */
final class KeepingEditor {
    private final NodeContext context;
    private final Catalog catalog;
    private final Editor editor;

    KeepingEditor(NodeContext context, Editor editor) {
        this.context = context;
        this.catalog = context.catalog();
        this.editor = editor;
    }

    void start() {
        // While the catalog is down, this node's copy will do.
        context.dispatcher()
                .serve(
                        ListKeptTables.class,
                        (link, list) -> catalog.refresh()
                                .handle((fresh, behind) -> new KeptTables(list.among().stream()
                                        .filter(name -> isKept(catalog.feed(name)))
                                        .toList())));
        editor.serve(
                SetKeeping.class,
                request -> request.latest() && request.complete() && Keeping.hasAllFields(catalog)
                        ? accept(request)
                        : order(request, before -> set(before, request)));
        editor.serve(
                RecallKeeping.class,
                request -> editor.edit(draft -> {
                    Keeping before = Keeping.of(catalog, request.table());
                    if (catalog.table(request.table()) != null
                            && !before.latest()
                            && before.discarded() <= request.discarded()) {
                        put(draft, before, before.keptUnder(null, true, before.changed() + 1));
                    }
                }));
        editor.serve(
                AllowKeyless.class,
                request -> editor.edit(draft -> {
                    Keeping before = Keeping.of(catalog, request.table());
                    put(draft, before, before.with(before.keyFacts().withKeyless()));
                }));
    }

    /** Gives a new table the record that it asks for, if any. */
    static void create(Draft draft, Catalog catalog, int table, CreateTable request) {
        CompactionRules rules = request.policy().compaction();
        if (rules != null || request.keepsLatest()) {
            Keeping kept = Keeping.none(table).keptUnder(rules, request.keepsLatest(), request.ticket());
            draft.put(
                    Keeping.KIND,
                    table,
                    Keeping.hasAllFields(catalog)
                            ? kept.with(KeyFacts.ofNewTable(catalog))
                                    .limitedTo(request.policy().valueBytes())
                            : kept);
        }
    }

    /** Makes a table's topic a compacted one, or with null ends that. {@link CompactionEndings} sees to the rest. */
    static void compact(Draft draft, Catalog catalog, int table, TopicPolicy policy, long ticket) {
        Keeping before = Keeping.of(catalog, table);
        CompactionRules rules = policy.compaction();
        Keeping after = before;
        if (!Objects.equals(rules, before.policy())) {
            after = rules == null
                    ? before.keptUnder(before.compaction(), before.isForSnapshots(), ticket)
                            .endedAt(Keeping.UNSETTLED)
                    : before.keptUnder(rules, before.isForSnapshots(), ticket);
        }
        put(
                draft,
                before,
                after.compaction() != null && Keeping.hasAllFields(catalog)
                        ? after.limitedTo(policy.valueBytes())
                        : after);
    }

    /** Notes among how many partitions a pinned table's keys are placed from now on, or that they have {@linkplain KeyFacts#MOVED moved}. */
    static void notePlacing(Draft draft, Catalog catalog, int table, int partitions) {
        Keeping before = Keeping.of(catalog, table);
        if (Keeping.hasAllFields(catalog) || (partitions == KeyFacts.MOVED && before.latest())) {
            put(draft, before, before.with(before.keyFacts().placedAmong(partitions)));
        }
    }

    /**
     * Only a flush finds what is missing, and the acceptance covers only what has been found before it. One that makes a compacted topic
     * readable again after a loss says nothing of how long its values are wanted, and lets its consumers have what is left.
     */
    private CompletableFuture<Done> accept(SetKeeping request) {
        return order(request, before -> before.latest() ? before : held(before, request))
                .thenCompose(kept -> context.leaders().acrossMoves(map -> {
                    Feed own = tableOf(request);
                    Keeping now = Keeping.of(catalog, own.id());
                    boolean isExact = now.isForSnapshots()
                            && !now.keyFacts().needsVouching(own)
                            && now.keyFacts().vouchedBy() != request.ticket();
                    return Futures.all(own.shardsOfTables(map.now()).stream()
                            .map(shard -> context.leaders()
                                    .call(new Close(shard, Stamps.NONE))
                                    .thenCompose(closed -> context.leaders()
                                            .call(new FlushValues(shard, own.id(), closed.stamp(), isExact))))
                            .toList());
                }))
                .thenCompose(shards -> order(request, before -> {
                    if (before.accepted() == request.ticket()
                            || before.keyFacts().vouchedBy() == request.ticket()) {
                        return before;
                    }
                    boolean hasLoss = shards.stream().anyMatch(FlushedValues::hasLoss);
                    // That refusal comes first, so the operator has not been told of any gap.
                    return before.keyFacts().needsVouching(tableOf(request)) && (before.isForSnapshots() || !hasLoss)
                            ? held(before, request)
                                    .with(before.keyFacts().vouchedBy(request.ticket(), tableOf(request)))
                            : (hasLoss ? before : held(before, request)).acceptedBy(request.ticket());
                }));
    }

    /** Before the cluster has version 9, the values of a compacted topic cannot be held, but its loss can be accepted. */
    private static Keeping set(Keeping before, SetKeeping request) {
        if (!request.latest()) {
            return before.discardedBy(request.ticket());
        }
        return request.complete()
                ? (before.latest() ? before : held(before, request)).acceptedBy(request.ticket())
                : held(before, request);
    }

    private static Keeping held(Keeping before, SetKeeping request) {
        return before.isForSnapshots()
                ? before
                : before.keptUnder(before.compaction(), true, request.ticket()).endedAt(before.compactedThrough());
    }

    private CompletableFuture<Done> order(SetKeeping request, UnaryOperator<Keeping> change) {
        return editor.order("the values of table '" + request.table() + "'", request.ticket(), draft -> {
            Keeping before = Keeping.of(catalog, tableOf(request).id());
            put(draft, before, change.apply(before));
            String abandoned = OwedRows.nameOfAbandoned(before.table());
            if (request.complete() && catalog.get(OwedRows.KIND, abandoned) != null) {
                draft.remove(OwedRows.KIND, abandoned);
            }
        });
    }

    private static void put(Draft draft, Keeping before, Keeping after) {
        if (!after.equals(before)) {
            draft.put(Keeping.KIND, after.table(), after);
        }
    }

    private boolean isKept(@Nullable Feed own) {
        return own != null && Keeping.of(catalog, own.id()).latest();
    }

    private Feed tableOf(SetKeeping request) {
        Feed own = catalog.feed(request.table());
        if (own == null || !own.isTable()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "There is no table named '" + request.table() + "'. See 'braid table list'.");
        }
        return own;
    }
}
