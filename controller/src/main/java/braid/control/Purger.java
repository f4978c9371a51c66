package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.Fact;
import braid.catalog.Schema;
import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Member;
import braid.catalog.Schema.Purged;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.Stamps;
import braid.placement.NodeLifecycle;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * On the catalog's leader: erases the tombstones of removed records. A copy that is too old to have seen them all is then
 * sent the whole catalog, so tombstones are left for one round, in which every running node hears of them.
 * It also has the {@link braid.metadata.RequestOrdering} forget their subjects, which may have been dropped.
 */
final class Purger {
    private static final long ROUND_MICROS = 5_000_000;

    /** No request is retried for so long. */
    private static final long ORDERS_ROUND_MICROS = 300_000_000;

    private final CatalogCopy catalog;
    private final Editor editor;

    private long versionLastRound = Stamps.NONE;
    private long ticketLastRound;

    Purger(CatalogCopy catalog, Editor editor) {
        this.catalog = catalog;
        this.editor = editor;
    }

    void start() {
        editor.onLeading(() -> removedMembers().isEmpty()
                ? completedFuture(null)
                : editor.edit(draft -> NodeLifecycle.retire(draft, catalog, removedMembers())));
        editor.whileLeading(ROUND_MICROS, this::round);
        editor.whileLeading(ORDERS_ROUND_MICROS, this::forgetOldOrders);
    }

    private CompletableFuture<?> forgetOldOrders() {
        long old = ticketLastRound;
        ticketLastRound = editor.orders().lastNamed();
        return old == 0
                ? completedFuture(null)
                : editor.edit(draft -> editor.orders().forgetThrough(draft, old));
    }

    private CompletableFuture<?> round() {
        long heardByAll = versionLastRound;
        versionLastRound = catalog.version();
        return catalog.tombstonesThrough(heardByAll).isEmpty()
                ? completedFuture(null)
                : editor.edit(draft -> purge(draft, catalog.tombstonesThrough(heardByAll)));
    }

    private static void purge(Draft draft, List<Fact> tombstones) {
        tombstones.forEach(tombstone -> draft.erase(tombstone.key()));
        tombstones.stream()
                .mapToLong(Fact::stamp)
                .max()
                .ifPresent(through -> draft.put(Schema.PURGED, "", new Purged(through)));
    }

    private List<Integer> removedMembers() {
        return catalog.all(Schema.MEMBER, "").stream()
                .filter(member -> member.duty() == Duty.REMOVED)
                .map(Member::node)
                .toList();
    }
}
