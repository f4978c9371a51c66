package braid.history;

import braid.host.Disk;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.agrona.collections.Long2LongHashMap;

/**
 * Both ends of copying a shard's history between replicas, part by part: a file's header is part 0, and its windows
 * follow. The receiver writes only over what is missing or unsound, so a copy can stop at any point, harms nothing, and
 * is taken up where it stopped. Every failure that is not a bug is a {@link BraidException}.
 */
public final class Copies {
    /** An outline, and where this replica has each of its windows. */
    private record Shape(HistoryView view, Outline outline, long[] offsets) {}

    /** What {@link #check} has read: the parts of a file before {@code nextPart}, from the one that it began with. */
    public record Checked(Outline outline, int nextPart, long bytes) {}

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
        return onCopier(view -> wholeFile(view, stamp).outline);
    }

    /** Does the same, or else describes what comes before the file's damage. That may be what another replica lacks. */
    public CompletableFuture<Outline> outlineDespiteDamage(long stamp) {
        return despiteDamage(stamp, Shape::outline);
    }

    /** Reads a part of the file with this start from the disk, and checks it. */
    public CompletableFuture<Bytes> read(long start, int part) {
        return despiteDamage(start, shape -> {
            if (shape.outline.start() != start || part < 0 || part >= shape.outline.parts()) {
                throw notHere();
            }
            return read(shape, part);
        });
    }

    /** Checks some parts of the file that holds what follows a stamp. Finding them costs more than reading one. */
    public CompletableFuture<Checked> check(long stamp, int firstPart, int mostParts) {
        return onCopier(view -> {
            Shape shape = wholeFile(view, stamp);
            int end = Math.min(firstPart + mostParts, shape.outline.parts());
            long bytes = HistoryFile.use(archive.disk(), shard, shape.outline.start(), file -> {
                long sum = 0;
                for (int part = firstPart; part < end; part++) {
                    sum += part == 0
                            ? file.wholeHeader().length()
                            : file.checkWindow(shape.offsets[part - 1], shape.outline.stampAfter(part - 1));
                }
                return sum;
            });
            return new Checked(shape.outline, end, bytes);
        });
    }

    private Bytes read(Shape shape, int part) {
        if (part == 0) {
            return HistoryFile.encodeHeader(shape.view.header(shape.outline.start(), archive.disk(), bytes -> {}));
        }
        return HistoryFile.use(
                archive.disk(),
                shard,
                shape.outline.start(),
                file -> file.window(shape.offsets[part - 1], shape.outline.stampAfter(part - 1))
                        .readForCopy(file));
    }

    /**
     * Notes on the disk that a file is being repaired, until {@link #finish}. If that sync fails, the mended pages stay
     * readable though they were never saved, and nothing else would tell the next process.
     */
    public CompletableFuture<Void> beginRepair(Outline outline) {
        return onWriter(() -> writer.beginRepair(outline.start())).thenAccept(noted -> {});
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
        history.eraser().onCopying(outline.start());
        return onWriter(() -> writer.receive(outline, part, bytes))
                .whenComplete((sound, error) -> history.eraser().onCopying(outline.start()))
                .thenAccept(sound -> {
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
                    if (outline.ended()) {
                        file = writer.end(outline.start(), outline.parts() - 1, endedAtMillis);
                    }
                    writer.endRepair(outline.start());
                    return file;
                })
                .thenAccept(this::onCopied);
    }

    private void onCopied(StoredFile file) {
        inventory.onWritten(file);
        history.sizes().forget(file.start());
        history.onMoved();
    }

    /** The first try notes any damage for this replica's own repair. */
    private <T> CompletableFuture<T> despiteDamage(long stamp, Function<Shape, T> job) {
        return onCopier(view -> job.apply(wholeFile(view, stamp)))
                .exceptionallyCompose(refusal -> onCopier(view -> job.apply(soundPart(view, stamp))));
    }

    private Shape wholeFile(HistoryView view, long stamp) {
        long start = startBefore(view, stamp);
        Summary summary = HistoryFile.use(archive.disk(), shard, start, file -> view.summary(start, file));
        view.checkChain(summary, stamp);
        return new Shape(
                view, new Outline(start, summary.ends(), view.openWindows(start) < 0, false), summary.offsets());
    }

    /** An ended file is whole without its summary if its windows reach the next file. */
    private Shape soundPart(HistoryView view, long stamp) {
        long start = startBefore(view, stamp);
        int open = view.openWindows(start);
        List<Extent> windows = HistoryFile.use(
                archive.disk(), shard, start, file -> file.soundWindows(open < 0 ? Summary.MAX_WINDOWS : open));
        Summary summary = Summary.of(shard, start, windows, new Long2LongHashMap(0));
        boolean ended =
                open < 0 && summary.through() > stamp && Arrays.binarySearch(view.starts(), summary.through()) >= 0;
        return new Shape(view, new Outline(start, summary.ends(), ended, !ended), summary.offsets());
    }

    private long startBefore(HistoryView view, long stamp) {
        boolean trimmed = stamp < view.trimmedThrough() && stamp < view.firstStart();
        if (trimmed || stamp >= view.manifest().through()) {
            throw notHere();
        }
        return view.startBefore(stamp);
    }

    private <T> CompletableFuture<T> onCopier(Function<HistoryView, T> job) {
        return history.guarded(view -> archive.copier().submit(() -> job.apply(view)));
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
