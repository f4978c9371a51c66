package braid.history;

import braid.host.Disk;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Writes one shard's seals in order. One that meets a full disk or a damaged file waits, and tries again. */
final class Sealer {
    private static final int BACKED_UP_SEALS = 16;
    private static final long RETRY_MICROS = 250_000;

    private final Archive archive;
    private final int shard;
    private final HistoryWriter writer;
    private final BiConsumer<Manifest, @Nullable StoredFile> onDurable;
    private final Consumer<DamageException> onDamage;
    private final ArrayDeque<Seal> queue = new ArrayDeque<>();
    private boolean busy;
    private boolean failed;
    private boolean diskFull;

    Sealer(
            Archive archive,
            int shard,
            HistoryWriter writer,
            BiConsumer<Manifest, @Nullable StoredFile> onDurable,
            Consumer<DamageException> onDamage) {
        this.archive = archive;
        this.shard = shard;
        this.writer = writer;
        this.onDurable = onDurable;
        this.onDamage = onDamage;
    }

    void add(Seal seal) {
        queue.add(seal);
        if (!busy) {
            busy = true;
            archive.loop().execute(this::next);
        }
    }

    boolean isBackedUp() {
        return diskFull || queue.size() >= BACKED_UP_SEALS;
    }

    Loans loans() {
        return queue.stream().map(Seal::loans).reduce(Loans.NONE, Loans::plus);
    }

    /** Returns the files that the log has ended, but the disk not yet, with the size that is given for each one's start. */
    List<StoredFile> filesEnding(LongUnaryOperator bytesOf) {
        return queue.stream()
                .filter(Seal::endsFile)
                .map(seal -> new StoredFile(
                        seal.before().openStart(),
                        seal.after().openStart(),
                        bytesOf.applyAsLong(seal.before().openStart()),
                        seal.nowMillis()))
                .toList();
    }

    /** Gives up the waiting seals, because the history that they belong to is being replaced or deleted. */
    void abandon() {
        List<Seal> abandoned = List.copyOf(queue);
        queue.clear();
        for (Seal seal : abandoned) {
            seal.done()
                    .completeExceptionally(new BraidException(
                            ErrorCode.UNAVAILABLE, "The history of shard " + shard + " was replaced or removed."));
        }
    }

    private void next() {
        while (!queue.isEmpty() && !queue.element().needsDisk()) {
            finish(null);
        }
        Seal seal = queue.peek();
        if (seal == null) {
            busy = false;
            setDiskFull(false);
            return;
        }
        Futures.whenDone(archive.loop(), seal.journaled(), saved -> write(seal), archive.loop()::fail);
    }

    /** Takes along the seals that have queued up behind one, so that a slow disk gets fewer syncs. After a failure it does not. */
    private void write(Seal first) {
        if (!isNext(first)) {
            next();
            return;
        }
        List<Seal> seals = new ArrayList<>();
        for (Seal seal : queue) {
            if (!seal.journaled().isDone()) {
                break;
            }
            seals.add(seal);
            if (seal.endsFile() || failed) {
                break;
            }
        }
        CompletableFuture<Runnable> outcome = archive.writer(shard)
                .submit(() -> Seal.write(seals, shard, writer))
                .handle((file, error) -> () -> onWritten(seals, file, error));
        Futures.whenDone(archive.loop(), outcome, Runnable::run, archive.loop()::fail);
    }

    private void onWritten(List<Seal> seals, @Nullable StoredFile file, @Nullable Throwable error) {
        failed = error != null;
        Throwable cause = error == null ? null : Futures.cause(error);
        setDiskFull(cause instanceof Disk.FullException);
        if (cause != null && !diskFull && !(cause instanceof DamageException)) {
            archive.loop().fail(cause);
        } else if (!isNext(seals.get(0))) {
            next(); // It was abandoned meanwhile.
        } else if (cause == null) {
            for (int left = seals.size(); left > 0; left--) {
                finish(left == 1 ? file : null);
            }
            next();
        } else {
            skipTrimmed();
            if (cause instanceof DamageException damage) {
                onDamage.accept(damage);
            } else {
                archive.onDiskFull();
            }
            archive.loop().schedule(RETRY_MICROS, this::next);
        }
    }

    private boolean isNext(Seal seal) {
        return !queue.isEmpty() && queue.element().done() == seal.done();
    }

    private void setDiskFull(boolean full) {
        diskFull = full;
        archive.setWaitingForRoom(this, full);
    }

    /** Passes over the seals of files that a later entry has trimmed already: neither room nor a repair may come. */
    private void skipTrimmed() {
        long trimmedThrough = queue.getLast().after().trimmedThrough();
        long firstKept = queue.stream()
                .mapToLong(seal -> seal.after().openStart())
                .filter(start -> start <= trimmedThrough)
                .max()
                .orElse(0);
        while (!queue.isEmpty() && queue.element().before().openStart() < firstKept) {
            finish(null);
        }
    }

    private void finish(@Nullable StoredFile file) {
        Seal seal = queue.remove();
        onDurable.accept(seal.after(), file);
        seal.done().complete(seal.after());
    }
}
