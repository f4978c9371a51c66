package braid.control;

import braid.catalog.Catalog;
import braid.catalog.DroppedTables;
import braid.catalog.Keeping;
import braid.catalog.RetentionRules;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.RequestOrdering;
import braid.model.BraidException;
import braid.model.ClusterSettings;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.TableRetention;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.protocol.Arguments;
import braid.protocol.TableProtocol.ChangeRetention;
import braid.protocol.TableProtocol.DropTable;
import braid.protocol.TableProtocol.PreviewDrop;
import braid.protocol.TableProtocol.PreviewRetention;
import braid.protocol.TableProtocol.ReadRetentions;
import braid.protocol.TableProtocol.RetentionChange;
import braid.protocol.TableProtocol.Retentions;
import braid.protocol.TableProtocol.TableDrop;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the catalog's leader: previews and makes changes of a table's retention , and drops tables. */
final class TableEditor {
    private static final Logger LOG = LoggerFactory.getLogger(TableEditor.class);

    private final NodeContext context;
    private final Catalog catalog;
    private final Editor editor;
    private final BiConsumer<Draft, Feed> removeFeed;

    TableEditor(NodeContext context, Editor editor, BiConsumer<Draft, Feed> removeFeed) {
        this.context = context;
        this.catalog = context.catalog();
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

    static void setRetention(Draft draft, Feed table, TableRetention retention) {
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

        removeRetention(draft, table);
        setRetention(draft, table, change.after());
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
            removeRetention(draft, table);
            if (catalog.get(Keeping.KIND, table.id()) != null) {
                draft.remove(Keeping.KIND, table.id());
            }
            draft.put(
                    DroppedTables.KIND,
                    "",
                    catalog.droppedTables().and(table.tables().get(0)));
        }
    }

    private void removeRetention(Draft draft, Feed table) {
        if (catalog.get(RetentionRules.OF_TABLE, table.id()) != null) {
            draft.remove(RetentionRules.OF_TABLE, table.id());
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
