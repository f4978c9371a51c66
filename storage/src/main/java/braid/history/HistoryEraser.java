package braid.history;

import braid.link.Futures;
import braid.model.ErasedKeys;
import braid.model.Stamps;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Gets erased values out of one replica's files. It stores nothing: each process looks through every file that may have one, and
 * looks again after any part of it has come from another replica. Until a file is known to be clean, reads apply the erasures.
 */
public final class HistoryEraser {
    private final Archive archive;
    private final int shard;
    private final History history;
    private final Inventory inventory;
    private final HistoryWriter writer;

    /** By the start of a file, the {@link ErasedKeys#asOf} of the erasures that it is known to have no value of. */
    private final NavigableMap<Long, Long> cleanAsOf = new TreeMap<>();

    private ErasedKeys erased = ErasedKeys.NONE;
    private long lastNoted;
    private long cleanThrough;
    private long copiedParts;

    /** Files from here on may be sealed again from the log after a restart. */
    private long checkpointedStart;

    HistoryEraser(Archive archive, int shard, History history, Inventory inventory, HistoryWriter writer) {
        this.archive = archive;
        this.shard = shard;
        this.history = history;
        this.inventory = inventory;
        this.writer = writer;
    }

    public ErasedKeys erased() {
        return erased;
    }

    /** Takes the erasures that the log has now. */
    public void follow(ErasedKeys present) {
        erased = present;
        lastNoted = present.all().stream().mapToLong(ErasedKeys.Noted::stamp).reduce(Stamps.NONE, Math::max);
        cleanThrough = Stamps.NONE;
    }

    /** Returns a stamp up to which the files have no erased value. */
    public long cleanThrough() {
        return cleanThrough;
    }

    /** Returns a number that rises whenever a file may have got values from another replica. */
    public long copiedParts() {
        return copiedParts;
    }

    /** Works through the files that may have an erased value. Call it every second or so. */
    public void round() {
        if (erased.all().isEmpty()) {
            cleanAsOf.clear();
        } else if (!history.isDeleted() && history.isCheckedAtStart()) {
            List<StoredFile> files = checkpointedFiles();
            cleanAsOf
                    .headMap(files.isEmpty() ? Long.MAX_VALUE : files.get(0).start())
                    .clear();
            cleanThrough = Stamps.NONE;
            for (int i = 0; i < files.size() && isClean(files.get(i), lastNoted); i++) {
                cleanThrough = files.get(i).end();
            }
            eraseInTurn(files.stream()
                    .filter(file -> !isClean(file, lastNoted))
                    .sorted(Comparator.comparingLong(this::cleanAsOf))
                    .iterator());
        }
    }

    /** Returns how many files may have a value of the erasures that were logged up to a stamp, at which the shard has a checkpoint. */
    public CompletableFuture<Long> filesLeft(long stamp) {
        long unclean = checkpointedFiles().stream()
                .filter(file -> !isClean(file, Math.min(stamp, lastNoted)))
                .count();
        long firstRetained = history.historyView().starts()[0];
        // A trimmed file stays until the trim is checkpointed, and a draft of one until its rewrite has ended.
        CompletableFuture<Long> trimmed = archive.writer(shard)
                .submit(() -> writer.list().stream()
                        .filter(start -> start < Math.min(stamp, firstRetained))
                        .count());
        return trimmed.thenApply(count ->
                unclean + count + (history.rewriter().isDraftingBefore(Math.min(stamp, firstRetained)) ? 1 : 0));
    }

    void onCheckpointed(Manifest manifest) {
        checkpointedStart = Math.max(checkpointedStart, manifest.openStart());
    }

    void onCopying(long start) {
        cleanAsOf.remove(start);
        cleanThrough = Stamps.NONE;
        copiedParts++;
    }

    void onRestored() {
        cleanAsOf.clear();
        cleanThrough = Stamps.NONE;
        checkpointedStart = Stamps.NONE;
        copiedParts++;
    }

    private List<StoredFile> checkpointedFiles() {
        return inventory.retained(history.trimmedThrough(), history.durable().openStart()).stream()
                .filter(file -> file.start() < checkpointedStart)
                .toList();
    }

    private long cleanAsOf(StoredFile file) {
        return cleanAsOf.getOrDefault(file.start(), Stamps.NONE);
    }

    private boolean isClean(StoredFile file, long notedThrough) {
        return file.start() >= erased.through() || cleanAsOf(file) >= notedThrough;
    }

    /** A file that is damaged or finds no room waits for the next round, and does not hold up the others. */
    private void eraseInTurn(Iterator<StoredFile> files) {
        while (files.hasNext() && !history.rewriter().isBusy() && !history.isDeleted()) {
            StoredFile file = files.next();
            if (file.isEnded() && file.start() < checkpointedStart && !history.isDamaged(file)) {
                ErasedKeys news = erased.notedAfter(cleanAsOf(file));
                long copiedBefore = copiedParts;
                Runnable next = () -> archive.loop().execute(() -> eraseInTurn(files));
                Futures.whenDone(
                        archive.loop(),
                        history.rewriter().erase(file, news),
                        isErased -> {
                            if (isErased && copiedParts == copiedBefore) {
                                cleanAsOf.put(file.start(), news.asOf());
                            }
                            next.run();
                        },
                        damaged -> next.run());
                return;
            }
        }
    }
}
