package braid.history;

import braid.host.Disk;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Both ends of copying a shard's history between replicas, part by part: a file's header is part 0, and its windows
 * follow. The receiver writes only over what is missing or unsound, so a copy can stop at any point, harms nothing, and
 * is taken up where it stopped. Every failure that is not a bug is a {@link BraidException}.
 */
public final class Copies {
    private final Archive archive;
    private final int shard;
    private final History history;
    private final Inventory inventory;
    private final HistoryWriter writer;

    Copies(Archive archive, int shard, History history, Inventory inventory, HistoryWriter writer) {
        this.archive = archive;
        this.shard = shard;
        this.history = history;
        this.inventory = inventory;
        this.writer = writer;
    }

    /** Describes the durable file that holds what follows a stamp. */
    public CompletableFuture<Outline> outline(long stamp) {
        return history.guarded(historyView -> archive.copier().submit(() -> {
            Summary summary = summaryAfter(historyView, stamp);
            return new Outline(summary.start(), summary.ends(), historyView.openWindows(summary.start()) < 0);
        }));
    }

    /** Reads a part of the file with this start from the disk, and checks it. */
    public CompletableFuture<Bytes> read(long start, int part) {
        return history.guarded(historyView -> archive.copier().submit(() -> {
            Summary summary = summaryAfter(historyView, start);
            if (summary.start() != start || part < 0 || part > summary.ends().length) {
                throw notHere();
            }
            return HistoryFile.use(
                    archive.disk(),
                    shard,
                    start,
                    file -> part == 0
                            ? file.wholeHeader()
                            : file.window(summary.offsets()[part - 1], summary.after(part - 1))
                                    .readForCopy(file));
        }));
    }

    /** Returns whether a file like this has ended here too, and is durable. Does not look at the windows' blocks.
     * So one beyond this replica's checkpoint does not count if it has holes: nothing has held on to their segments. */
    public CompletableFuture<Boolean> hasEnded(Outline outline) {
        boolean knownDurable = outline.through() <= history.durable().openStart();
        return onWriter(() -> {
                    StoredFile file = writer.describe(outline.start());
                    if (knownDurable || !outline.endsLike(file)) {
                        return file;
                    }
                    StoredFile saved = writer.endAgain(file, outline.parts() - 1);
                    return Loans.NONE.equals(saved.loans()) ? saved : StoredFile.unended(file.start(), file.bytes());
                })
                .thenApply(file -> {
                    if (outline.endsLike(file)) {
                        onCopied(file);
                    }
                    return outline.endsLike(file);
                });
    }

    /** Returns whether a part is here and sound, so that {@link #finish} makes it durable. Parts must be checked or written in order. */
    public CompletableFuture<Boolean> has(Outline outline, int part) {
        return onWriter(() -> writer.keep(outline, part));
    }

    /** Writes a part that another replica has {@link #read}, and checks that it is the one expected. */
    public CompletableFuture<Void> write(Outline outline, int part, Bytes bytes) {
        inventory.onWriting(outline.start());
        return onWriter(() -> writer.receive(outline, part, bytes)).thenAccept(sound -> {
            if (!sound) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE, "A part of shard " + shard + "'s history arrived damaged.");
            }
        });
    }

    /** Makes a file durable once all its parts are here. One that had ended here before keeps its own time. */
    public CompletableFuture<Void> finish(Outline outline, long endedAtMillis) {
        return onWriter(() -> {
                    StoredFile file = writer.sync(outline.start(), true);
                    return outline.ended() ? writer.end(outline.start(), outline.parts() - 1, endedAtMillis) : file;
                })
                .thenAccept(this::onCopied);
    }

    private void onCopied(StoredFile file) {
        inventory.onWritten(file);
        history.onMoved();
    }

    private Summary summaryAfter(HistoryView historyView, long stamp) {
        boolean trimmed = stamp < historyView.trimmedThrough() && stamp < historyView.firstStart();
        if (trimmed || stamp >= historyView.manifest().through()) {
            throw notHere();
        }
        long start = historyView.startBefore(stamp);
        Summary summary = HistoryFile.use(archive.disk(), shard, start, file -> historyView.summary(start, file));
        historyView.checkChain(summary, stamp);
        return summary;
    }

    private <T> CompletableFuture<T> onWriter(Callable<T> job) {
        if (history.isDeleted()) {
            return CompletableFuture.failedFuture(notHere());
        }
        return archive.writer(shard).submit(job).exceptionallyCompose(error -> {
            Throwable cause = Futures.cause(error);
            if (cause instanceof Disk.FullException) {
                archive.onDiskFull();
                return Futures.refused(ErrorCode.DISK_FULL, "There is no room for the history of shard " + shard + ".");
            }
            return cause instanceof DamageException
                    ? Futures.refused(ErrorCode.UNAVAILABLE, "A file changed while it was copied: " + cause)
                    : CompletableFuture.failedFuture(error);
        });
    }

    private BraidException notHere() {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "This replica of shard " + shard + " has trimmed that history, or has not sealed it yet.");
    }
}
