package braid.control.tables;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.ProgressTable;
import braid.catalog.Schema;
import braid.link.Futures;
import braid.metadata.Editor;
import braid.model.Feed;
import braid.protocol.AdminProtocol.Reshape;
import braid.protocol.AdminProtocol.Shape;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resizes to one stream the feeds that were made before the catalog knew their {@link ProgressTable}, as under release 0.7.0. */
final class ProgressFeeds {
    private static final Logger LOG = LoggerFactory.getLogger(ProgressFeeds.class);

    /** An attempt that a dead shard holds up stalls the feed's other streams for a while. */
    private static final long APART_MICROS = 5_000_000;

    private final Catalog catalog;
    private final Editor editor;
    private final BiFunction<Feed, Reshape, CompletableFuture<?>> reshape;
    private boolean mayHaveSome = true;

    ProgressFeeds(Catalog catalog, Editor editor, BiFunction<Feed, Reshape, CompletableFuture<?>> reshape) {
        this.catalog = catalog;
        this.editor = editor;
        this.reshape = reshape;
    }

    void start() {
        catalog.onChange(ProgressTable.KIND, table -> mayHaveSome = true);
        catalog.onChange(Schema.FEED, feed -> mayHaveSome = true);
        editor.whileLeading(APART_MICROS, this::resizeAll);
    }

    private CompletableFuture<?> resizeAll() {
        if (!mayHaveSome || catalog.all(ProgressTable.KIND, "").isEmpty()) {
            return completedFuture(null);
        }
        List<Feed> wide = catalog.feeds().stream()
                .filter(feed -> feed.streams() > 1
                        && !ProgressTable.vouchingAmong(feed.tables(), catalog).isEmpty())
                .toList();
        mayHaveSome = !wide.isEmpty();
        return Futures.all(wide.stream().map(this::resize).toList());
    }

    private CompletableFuture<Void> resize(Feed feed) {
        return editor.ticket()
                .thenCompose(ticket -> reshape.apply(feed, new Reshape(ticket, feed.name(), new Shape.Resize(1), false))
                        .thenRun(() -> LOG.warn(
                                "Feed {} has one stream now, since a source's progress would overtake the changes of others",
                                feed.name())));
    }
}
