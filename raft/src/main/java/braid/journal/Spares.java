package braid.journal;

import braid.host.Disk;
import braid.host.Host;
import braid.host.Worker;
import braid.link.Futures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps files ready for the next segments, on a worker of its own, so that a commit never waits for one. */
final class Spares {
    /** This many files beyond those that are wanted are kept for good, for the next segments. */
    private static final int MOST_EXTRA = 10;

    /** More are kept until they have lain unused for this long. To replace one costs as much as to fill it. */
    private static final long UNUSED_MICROS = 2_000_000;

    private static final long RETRY_MICROS = 250_000;

    private final Host host;
    private final Disk disk;
    private final Worker worker;
    private final int segmentBytes;
    private final ArrayDeque<SegmentFile> ready = new ArrayDeque<>();
    private final ArrayDeque<SegmentFile> returned = new ArrayDeque<>();
    /** Files that get zeros in place of their content before they are ready again. */
    private final Set<SegmentFile> toErase = new HashSet<>();

    private @Nullable SegmentFile inHand;
    /** The fewest that were ready since the last look for unused files. */
    private int fewestReady;

    private boolean trimScheduled;
    private int wanted;
    private boolean preparing;
    private boolean erasesInHand;
    private boolean retryScheduled;
    private boolean full;

    Spares(Host host, int segmentBytes, int wanted) {
        this.wanted = wanted;
        this.host = host;
        this.disk = host.disk();
        this.worker = host.worker("journal-spares");
        this.segmentBytes = segmentBytes;
    }

    void want(int files) {
        if (files != wanted) {
            wanted = files;
            full &= ready.size() < wanted;
            replenish();
        }
    }

    @Nullable
    SegmentFile take() {
        SegmentFile file = surrender();
        replenish();
        return file;
    }

    /** Gives up a file for the room that it takes, and so does not make another at once. */
    @Nullable
    SegmentFile surrender() {
        SegmentFile file = ready.poll();
        fewestReady = Math.min(fewestReady, ready.size());
        return file;
    }

    /** Takes back files whose content nothing depends on, also after a crash. */
    void giveBack(List<SegmentFile> files) {
        returned.addAll(files);
        replenish();
    }

    /** Erases every used file that is here now, and these others once they are given back. */
    void eraseAll(Collection<SegmentFile> inUse) {
        returned.addAll(ready);
        ready.clear();
        toErase.addAll(returned);
        toErase.addAll(inUse);
        if (inHand != null) {
            toErase.add(inHand);
        }
        replenish();
    }

    boolean isErasing() {
        return !toErase.isEmpty() || (preparing && erasesInHand);
    }

    /** Returns the size of the files that are ready, or soon will be without new room. */
    long bytes() {
        return (long) (ready.size() + returned.size() + (inHand == null ? 0 : 1)) * segmentBytes;
    }

    /** Returns whether a file is wanted for which there is no room. */
    boolean isFull() {
        return full;
    }

    void replenish() {
        if (preparing || (returned.isEmpty() && ready.size() >= wanted)) {
            return;
        }
        preparing = true;
        SegmentFile used = returned.poll();

        boolean erase = toErase.remove(used);
        inHand = used;
        erasesInHand = erase;
        Futures.whenDone(host.loop(), worker.submit(() -> prepare(used, erase)), this::onPrepared, host.loop()::fail);
    }

    private void onPrepared(@Nullable SegmentFile file) {
        if (file != null) {
            (toErase.contains(file) ? returned : ready).add(file);
        } else {
            toErase.remove(inHand);
        }
        inHand = null;
        full = ready.size() < wanted && (full || file == null);
        preparing = false;
        trimLater();
        if (file != null || !returned.isEmpty()) {
            replenish();
        } else if (!retryScheduled) {
            retryScheduled = true;
            host.loop().schedule(RETRY_MICROS, () -> {
                retryScheduled = false;
                replenish();
            });
        }
    }

    private void trimLater() {
        if (!trimScheduled && ready.size() > wanted + MOST_EXTRA) {
            trimScheduled = true;
            fewestReady = ready.size();
            host.loop().schedule(UNUSED_MICROS, this::trim);
        }
    }

    private void trim() {
        for (int unused = Math.min(fewestReady, ready.size()); unused > wanted + MOST_EXTRA; unused--) {
            SegmentFile file = ready.remove();
            Futures.whenDone(host.loop(), worker.submit(() -> discard(disk, file)), gone -> {}, host.loop()::fail);
        }
        trimScheduled = false;
        trimLater();
    }

    /** Brings a used or new file to its size, or returns null if there is no room. */
    private @Nullable SegmentFile prepare(@Nullable SegmentFile used, boolean erase) throws IOException {
        SegmentFile file = used;
        try {
            file = used == null ? create(disk) : used;
            file.resize(segmentBytes);
            if (used == null) {
                disk.syncFolder();
            } else if (erase) {
                file.erase(0, segmentBytes);
            }
            return file;
        } catch (Disk.FullException noRoom) {
            return discard(disk, file);
        }
    }

    static @Nullable SegmentFile discard(Disk disk, @Nullable SegmentFile file) throws IOException {
        if (file != null) {
            file.file().close();
            disk.delete(file.name());
        }
        return null;
    }

    /** Makes an empty file under the first free name. */
    static SegmentFile create(Disk disk) throws IOException {
        List<String> taken = disk.list(SegmentFile.PREFIX);
        int slot = 0;
        while (taken.contains(SegmentFile.PREFIX + slot)) {
            slot++;
        }
        return SegmentFile.open(disk, SegmentFile.PREFIX + slot);
    }
}
