package braid.recovery.forced;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.link.Futures;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.peer.NodeContext;
import braid.recovery.RecoveryProtocol.FoundRecoveries;
import braid.recovery.Succession;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.shard.loss.RecoveryNote;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each shard's {@link RecoveryNote} up to date, and gives a recovered catalog the records that it has lost. A shard
 * that they concern is {@linkplain Shard#isHeld held} until then.
 */
final class LostRecoveries {
    private static final Logger LOG = LoggerFactory.getLogger(LostRecoveries.class);
    private static final long LOOK_MICROS = 250_000;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final Set<Integer> busy = new HashSet<>();

    LostRecoveries(NodeContext context, Shards shards, CatalogCopy catalog) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
    }

    void start(Editor editor) {
        shards.serve(FoundRecoveries.class, (shard, found) -> editor.edit(draft -> record(draft, found.note())));
        catalog.onChange(() -> context.loop().execute(this::look));
        context.loop().every(LOOK_MICROS, this::look);
    }

    private void look() {
        for (Shard shard : shards.all()) {
            if (shard.id() != Catalog.SHARD && shard.replica().isLeader() && !isStray(shard) && busy.add(shard.id())) {
                Futures.whenDone(
                        context.loop(),
                        compare(shard),
                        done -> busy.remove(shard.id()),
                        refusal -> busy.remove(shard.id()));
            }
        }
    }

    /** A successor that the catalog lacks may be of a history that was given up, whose recoveries concern nobody. */
    private boolean isStray(Shard shard) {
        int founding = catalog.foundingShards();
        boolean isSuccessor = shard.span().hasBegunInLog() || (founding > 0 && shard.id() >= founding);
        return isSuccessor && catalog.holding(shard.id()) == null;
    }

    private CompletableFuture<?> compare(Shard shard) {
        RecoveryNote note = RecoveryNote.in(shard.registers());
        if (!note.isKnownTo(catalog)) {
            return context.leaders().callOnce(new FoundRecoveries(note)).thenCompose(recorded -> catalog.refresh());
        }
        int length = catalog.recoveries().size();
        long term = shard.replica().term();
        boolean isOutdated = length > note.records().size() || (length > 0 && !note.isOfEra(term));
        return isOutdated && !Succession.of(catalog, shard.id()).lacks(term)
                ? shard.update(List.of(RecoveryNote.of(shard, catalog).put()))
                : completedFuture(null);
    }

    /** They are old news, so they put nothing in doubt again. */
    private void record(Draft draft, RecoveryNote note) {
        if (note.isKnownTo(catalog)) {
            return;
        }
        List<Forced> merged = note.mergedInto(catalog);
        LOG.warn(
                "Found {} recoveries or restores that the catalog had lost",
                merged.size() - catalog.recoveries().size());
        for (int number = 0; number < merged.size(); number++) {
            Forced each = merged.get(number);
            draft.put(Schema.RECOVERY, number, each.numbered(number));
        }
    }
}
