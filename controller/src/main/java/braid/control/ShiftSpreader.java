package braid.control;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.metadata.Editor;
import braid.shard.DateProtocol.SpreadShifts;
import braid.shard.Shards;

/**
 * On the catalog's leader: passes the shards' shifts on to all nodes, so that their stamps keep in step. The record dates no
 * change, and nothing waits for it. If a recovery loses it, the shards' leaders send it again.
 */
final class ShiftSpreader {
    private ShiftSpreader() {}

    static void serve(Shards shards, Catalog catalog, Editor editor) {
        shards.serve(SpreadShifts.class, (own, request) -> {
            catalog.hearOf(request.shifts());
            return editor.edit(draft -> {
                if (catalog.hasUnspreadShifts()) {
                    draft.put(Schema.DATES, Schema.HEARD, catalog.dates());
                }
            });
        });
    }
}
