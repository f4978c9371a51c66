package braid.history;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Disk;
import braid.journal.KeptSegments;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one shard's history needs of the journal's kept segments, and the way to stop needing one. */
public final class Borrowing {
    private final Archive archive;
    private final int shard;
    private final History history;
    private final Inventory inventory;
    private final Sealer sealer;
    private final HistoryWriter writer;

    Borrowing(Archive archive, int shard, History history, Inventory inventory, Sealer sealer, HistoryWriter writer) {
        this.archive = archive;
        this.shard = shard;
        this.history = history;
        this.inventory = inventory;
        this.sealer = sealer;
        this.writer = writer;
    }

    /**
     * Returns all loans from a segment on, those of waiting seals too. Later seals borrow only from segments that have
     * not been released by now. Returns null while some file's loans are unknown, as after a start or before a repair.
     */
    public @Nullable Loans from(int segment) {
        if (!inventory.listed().isDone()) {
            return null;
        }
        Loans all = sealer.loans().from(segment);
        for (StoredFile file : inventory.written(history.durable())) {
            if (file.loans() == null) {
                return null;
            }
            all = all.plus(file.loans().from(segment));
        }
        return all;
    }

    /** Copies out of the oldest kept segment what the files need of it, so that it can be deleted. */
    public CompletableFuture<Void> giveBack(int segment) {
        if (sealer.loans().include(segment)) {
            return Futures.refused(ErrorCode.BUSY, "A window of shard " + shard + " is still to be written.");
        }
        return inventory.written(history.durable()).stream()
                .filter(file -> file.loans() != null && file.loans().include(segment))
                .findFirst()
                .map(file -> bringHome(file.start(), segment).thenCompose(done -> giveBack(segment)))
                .orElse(completedFuture(null));
    }

    /** Finds the files that point into a kept segment which is gone, and do not have those changes themselves. */
    CompletableFuture<List<DamageException>> findLost() {
        HistoryView view = history.historyView();
        List<StoredFile> borrowers = inventory.written(view.manifest()).stream()
                .filter(file -> file.start() >= view.starts()[0])
                .filter(file -> file.loans() != null && file.loans().last() > 0)
                .toList();
        return borrowers.isEmpty()
                ? completedFuture(List.of())
                : archive.copier().submit(() -> lostAmong(borrowers, view));
    }

    /** Segments are given back oldest first. So if a file has the last window that points to a missing one, it has all. */
    private List<DamageException> lostAmong(List<StoredFile> borrowers, HistoryView view) throws IOException {
        Set<Integer> present = KeptSegments.idsOn(archive.disk());
        List<DamageException> lost = new ArrayList<>();
        for (StoredFile stored : borrowers) {
            if (requireNonNull(stored.loans()).areWithin(present)) {
                continue;
            }
            try {
                HistoryFile.use(archive.disk(), shard, stored.start(), file -> {
                    Optional<Extent> last = file.windows(view.windowCount(stored.start(), file)).stream()
                            .filter(window -> !window.loans().areWithin(present))
                            .reduce((earlier, later) -> later);
                    return last.isPresent() ? file.window(last.get()).readWhole(file) : Bytes.EMPTY;
                });
            } catch (DamageException found) {
                lost.add(found);
            }
        }
        return lost;
    }

    private CompletableFuture<Void> bringHome(long start, int segment) {
        return history.guarded(view -> start < view.starts()[0]
                        ? Futures.<Boolean>refused(ErrorCode.BUSY, "A file of shard " + shard + " is about to go.")
                        : archive.writer(shard).submit(() -> {
                            writer.bringHome(view, start, segment);
                            return true;
                        }))
                .exceptionallyCompose(error -> Futures.cause(error) instanceof Disk.FullException
                        ? Futures.refused(
                                ErrorCode.DISK_FULL, "There is no room for the history of shard " + shard + ".")
                        : CompletableFuture.failedFuture(error))
                .thenAccept(done -> inventory.onBroughtHome(start, segment));
    }
}
