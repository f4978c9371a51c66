package braid.control;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.link.Dispatcher;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.CompactionRules;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.TableProtocol.KeptTables;
import braid.protocol.TableProtocol.ListKeptTables;
import braid.protocol.TableProtocol.SetKeeping;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Records which tables keep their latest values. The shards' leaders follow the catalog by themselves. */
final class KeepingEditor {
    private KeepingEditor() {}

    static void start(Dispatcher dispatcher, Catalog catalog, Editor editor) {
        // While the catalog is down, this node's copy will do.
        dispatcher.serve(
                ListKeptTables.class,
                (link, list) -> catalog.refresh()
                        .handle((fresh, behind) -> new KeptTables(list.among().stream()
                                .filter(name -> isKept(catalog.feed(name), catalog))
                                .toList())));
        editor.serve(
                SetKeeping.class,
                request -> editor.order(
                        "the values of table '" + request.table() + "'",
                        request.ticket(),
                        draft -> set(draft, request, catalog)));
    }

    /** Makes a table's topic a compacted one, or with null gives up its latest values. */
    static void compact(Draft draft, Keeping before, @Nullable CompactionRules rules, long ticket) {
        int table = before.table();
        if (!Objects.equals(rules, before.compaction())) {
            draft.put(
                    Keeping.KIND,
                    table,
                    rules == null
                            ? new Keeping(table, false, ticket, ticket, 0, null)
                            : new Keeping(table, true, ticket, before.discarded(), before.accepted(), rules));
        }
    }

    private static boolean isKept(@Nullable Feed own, Catalog catalog) {
        return own != null && Keeping.of(catalog, own.id()).latest();
    }

    private static void set(Draft draft, SetKeeping request, Catalog catalog) {
        Feed own = catalog.feed(request.table());
        if (own == null || !own.isTable()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "There is no table named '" + request.table() + "'. See 'braid table list'.");
        }
        Keeping before = Keeping.of(catalog, own.id());
        long ticket = request.ticket();
        if (!request.latest()) {
            draft.put(Keeping.KIND, own.id(), new Keeping(own.id(), false, ticket, ticket, 0, null));
        } else if (!before.latest() || request.complete()) {
            draft.put(
                    Keeping.KIND,
                    own.id(),
                    new Keeping(
                            own.id(),
                            true,
                            ticket,
                            before.discarded(),
                            request.complete() ? ticket : 0,
                            before.compaction()));
        }
    }
}
