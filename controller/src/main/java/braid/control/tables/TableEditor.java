package braid.control.tables;

import braid.catalog.CatalogCopy;
import braid.catalog.DeletedRecords;
import braid.catalog.DroppedTables;
import braid.catalog.GivenSettings;
import braid.catalog.Keeping;
import braid.catalog.Kind;
import braid.catalog.OwedRows;
import braid.catalog.ProgressTable;
import braid.catalog.RetentionRules;
import braid.catalog.SourcedTable;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.RequestOrdering;
import braid.model.BraidException;
import braid.model.ClusterSettings;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.TableRetention;
import braid.model.TopicPolicy;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.protocol.Arguments;
import braid.protocol.CompactedProtocol.ChangePolicy;
import braid.protocol.CompactedProtocol.Policy;
import braid.protocol.CompactedProtocol.ReadPolicy;
import braid.protocol.TableProtocol.ChangeRetention;
import braid.protocol.TableProtocol.DropTable;
import braid.protocol.TableProtocol.PreviewDrop;
import braid.protocol.TableProtocol.PreviewRetention;
import braid.protocol.TableProtocol.ReadRetentions;
import braid.protocol.TableProtocol.RetentionChange;
import braid.protocol.TableProtocol.Retentions;
import braid.protocol.TableProtocol.TableDrop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the catalog's leader: previews and makes changes of a table's retention and its topic's settings, and drops tables. */
final class TableEditor {
    private static final Logger LOG = LoggerFactory.getLogger(TableEditor.class);

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final BiConsumer<Draft, Feed> removeFeed;

    TableEditor(NodeContext context, CatalogCopy catalog, Editor editor, BiConsumer<Draft, Feed> removeFeed) {
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
        this.removeFeed = removeFeed;
    }

    void start() {
        // While the catalog is down, this node's copy will do.
        context.dispatcher()
                .serve(
                        ReadRetentions.class,
                        (link, read) -> catalog.refresh()
                                .handle((fresh, behind) -> new Retentions(read.tables().stream()
                                        .map(catalog::feed)
                                        .map(feed -> feed == null ? TableRetention.DEFAULT : retentionOf(feed))
                                        .toList())));

        context.dispatcher()
                .serve(
                        ReadPolicy.class,
                        (link, read) -> catalog.refresh()
                                .exceptionally(behind -> null)
                                .thenCompose(known -> catalog.requireFeed(read.feed()))
                                .thenApply(feed -> new Policy(
                                        feed.isTable()
                                                ? GivenSettings.policyOf(catalog, feed.id())
                                                : new TopicPolicy(retentionOf(feed), null, List.of()))));
        editor.serve(
                ChangePolicy.class,
                change -> editor.order(
                        RequestOrdering.feed(change.table()), change.ticket(), draft -> change(draft, change)));
        editor.serve(PreviewRetention.class, asked -> catalog.refresh().thenCompose(fresh -> preview(asked)));
        editor.serve(
                ChangeRetention.class,
                change -> editor.order(
                        RequestOrdering.feed(change.table()), change.ticket(), draft -> change(draft, change)));
        editor.serve(
                PreviewDrop.class, asked -> catalog.refresh().thenCompose(fresh -> previewDrop(table(asked.table()))));
        editor.serve(
                DropTable.class,
                drop -> editor.edit(draft -> {
                            drop(draft, drop);
                            editor.orders().checkAge(draft, drop.ticket());
                        })
                        .thenApply(done -> {
                            LOG.info("Table {} is dropped", drop.table());
                            return done;
                        }));
    }

    /** Gives a policy's retention and settings to a table that has none of its own in a draft. */
    static void setPolicy(Draft draft, Feed table, TopicPolicy policy) {
        policy.checked().requireFitting(table);
        setRetention(draft, table, policy.retention());

        if (!policy.given().isEmpty()) {
            draft.put(GivenSettings.KIND, table.id(), new GivenSettings(policy.given()));
        }
    }

    private static void setRetention(Draft draft, Feed table, TableRetention retention) {
        if (!retention.checked().equals(TableRetention.DEFAULT)) {
            draft.put(RetentionRules.OF_TABLE, table.id(), new RetentionRules.OfTable(table.id(), retention));
        }
    }

    /** A feed of several tables has the least of theirs. */
    private TableRetention retentionOf(Feed feed) {
        return feed.isTable() || catalog.settings() == null
                ? RetentionRules.of(catalog, feed.id())
                : new TableRetention(
                        RetentionRules.shortestMillisOf(catalog, feed),
                        feed.tables().stream()
                                .map(table -> RetentionRules.of(catalog, table.id()))
                                .filter(TableRetention::limitsSize)
                                .mapToLong(TableRetention::bytes)
                                .min()
                                .orElse(ClusterSettings.NO_SIZE_LIMIT));
    }

    private CompletableFuture<RetentionChange> preview(PreviewRetention asked) {
        Feed table = table(asked.table());
        TableRetention before = RetentionRules.of(catalog, table.id());
        TableRetention after = new TableRetention(
                        Objects.requireNonNullElse(asked.millis(), before.millis()),
                        Objects.requireNonNullElse(asked.bytes(), before.bytes()))
                .checked();
        boolean shortens = after.keepsLessThan(before, catalog.retentionMillis());
        return (shortens ? lossesOf(table).under(after) : CompletableFuture.completedFuture(TableLosses.Losses.NONE))
                .thenApply(losses -> new RetentionChange(
                        table.name(),
                        table.identity(),
                        before,
                        after,
                        shortens,
                        losses.changes(),
                        losses.uncountedShards(),
                        losses.safeLagMillis()));
    }

    private void change(Draft draft, ChangeRetention change) {
        Feed table = table(change.table());
        TableRetention now = RetentionRules.of(catalog, table.id());
        if (table.identity() != change.identity() || !(now.equals(change.before()) || now.equals(change.after()))) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Table '" + table.name() + "' or its retention has changed since the preview. Look at it again.");
        }

        TopicPolicy policy = GivenSettings.policyOf(catalog, table.id());
        boolean replacesSize = change.after().bytes() != now.bytes() && policy.valueBytes() > 0;
        TopicPolicy sized = replacesSize ? policy.sizedAs(change.after()) : policy;
        if (change.after().millis() != now.millis()
                && policy.expiresValuesWithin(change.after(), catalog.retentionMillis())) {
            replacePolicy(draft, table, sized.keepingAllFor(change.after()), change.ticket());
        } else if (replacesSize) {
            replacePolicy(draft, table, sized, change.ticket());
        } else {
            removeRecord(draft, RetentionRules.OF_TABLE, table);
            setRetention(draft, table, change.after());
        }
    }

    private void change(Draft draft, ChangePolicy change) {
        Feed table = table(change.table());
        TopicPolicy now = GivenSettings.policyOf(catalog, table.id());
        if (table.identity() != change.identity() || !(now.equals(change.before()) || now.equals(change.after()))) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Topic " + table.name() + " has just been changed by another request. Try again.");
        }
        replacePolicy(draft, table, change.after(), change.ticket());
        Definitions.checkRoom(catalog, draft);
    }

    private void replacePolicy(Draft draft, Feed table, TopicPolicy policy, long ticket) {
        removeRecord(draft, RetentionRules.OF_TABLE, table);
        removeRecord(draft, GivenSettings.KIND, table);
        setPolicy(draft, table, policy);
        KeepingEditor.compact(draft, catalog, table.id(), policy, ticket);
    }

    private CompletableFuture<TableDrop> previewDrop(Feed table) {
        requireUnused(table);
        return lossesOf(table)
                .byDrop()
                .thenApply(losses ->
                        new TableDrop(table.name(), table.identity(), losses.changes(), losses.uncountedShards()));
    }

    private void drop(Draft draft, DropTable drop) {
        Feed named = catalog.feed(drop.table());
        if (named != null && named.identity() == drop.identity()) {
            Feed table = table(drop.table());
            requireUnused(table);
            removeFeed.accept(draft, table);
            Stream.of(
                            RetentionRules.OF_TABLE,
                            GivenSettings.KIND,
                            Keeping.KIND,
                            DeletedRecords.KIND,
                            ProgressTable.KIND,
                            SourcedTable.KIND)
                    .forEach(kind -> removeRecord(draft, kind, table));
            catalog.all(OwedRows.KIND, table.id() + "/").forEach(rows -> draft.remove(OwedRows.KIND, rows.name()));
            draft.put(
                    DroppedTables.KIND,
                    "",
                    catalog.droppedTables().and(table.tables().get(0)));
        }
    }

    private void removeRecord(Draft draft, Kind<?> kind, Feed table) {
        if (catalog.get(kind, table.id()) != null) {
            draft.remove(kind, table.id());
        }
    }

    /** The feeds are not named, since the caller may have no right to know of them. */
    private void requireUnused(Feed table) {
        long users = catalog.feeds().stream()
                .filter(feed -> !feed.isTable() && feed.tables().stream().anyMatch(each -> each.id() == table.id()))
                .count();
        if (users > 0) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Table '%s' is in %s, which must be dropped first. 'braid feed list' shows each feed's tables."
                            .formatted(table.name(), Words.count(users, "other feed")));
        }
    }

    private Feed table(String name) {
        Feed feed = catalog.feed(name);
        if (feed == null) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "There is no table named '" + name + "'. See 'braid table list'.");
        }
        Arguments.require(feed.isTable(), "'%s' is a feed, not a table. See 'braid feed --help'.", name);
        return feed;
    }

    private TableLosses lossesOf(Feed table) {
        return new TableLosses(context, table.id());
    }
}
