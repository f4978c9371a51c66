package braid.journal;

import braid.host.Disk;
import braid.host.Host;
import braid.host.Worker;
import braid.link.Futures;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The segments whose files are not reused, so that history can point into them instead of writing the same bytes again.
 *
 * <p>Such a file grows as it is written, which makes each sync dearer. So the journal takes one only while that pays:
 * while most of what it writes is going to last, and there is much of it. Once released, the segment is <em>retired</em>:
 * it gets another name, so that start-up never reads it, and stays until {@link #deleteBefore}.
 */
public final class KeptSegments {
    /** Above every id. */
    public static final int NONE = Integer.MAX_VALUE;

    private static final String RETIRED_PREFIX = "blocks.";
    private static final long PERIOD_MICROS = 500_000;
    private static final long RETRY_MICROS = 250_000;
    private static final int SURVEY_STEP = 256;

    private final Host host;
    private final Disk disk;
    private final Worker worker;

    private final NavigableMap<Integer, Long> retiredSizes = new TreeMap<>();
    private final NavigableSet<Integer> inUse = new TreeSet<>(List.of(NONE));
    /** The lowest id of each deletion that is under way. */
    private final NavigableSet<Integer> deleting = new TreeSet<>();

    private long segmentBytes;
    private long leastBytesPerSecond = Long.MAX_VALUE;
    private long retiredBytes;
    private int lastId;
    private int lastTaken;
    private int evictedThrough;
    private @Nullable SegmentFile ready;
    private boolean preparing;
    private boolean worthwhile;
    private long periodStart;
    private long appendedInPeriod;
    private long lastingInPeriod;

    /** Blocks. The files are those that the journal has found, in use or not. */
    KeptSegments(Host host, List<SegmentFile> found) throws IOException {
        this.host = host;
        this.disk = host.disk();
        this.worker = host.worker("journal-kept");

        this.periodStart = host.loop().nowMicros();
        disk.list(RETIRED_PREFIX).stream()
                .map(name -> SegmentFile.idIn(name, RETIRED_PREFIX))
                .filter(id -> id > 0)
                .forEach(id -> retiredSizes.put(id, 0L));
        lastId = retiredSizes.isEmpty() ? 0 : retiredSizes.lastKey();
        for (SegmentFile file : found) {
            if (file.isKept()) {
                inUse.add(file.keptId());
                lastId = Math.max(lastId, file.keptId());
            }
        }
        lastTaken = lastId;
        survey(List.copyOf(retiredSizes.keySet()));
    }

    /** Opens a kept segment, retired or not, or throws {@link NoSuchFileException}. Blocks, and is safe on any thread. */
    public static Disk.File open(Disk disk, int id) throws IOException {
        try {
            return disk.open(SegmentFile.KEPT_PREFIX + id);
        } catch (NoSuchFileException retired) {
            return disk.open(RETIRED_PREFIX + id);
        }
    }

    /** Returns the ids of the kept segments on a disk, retired or not. Blocks, and is safe on any thread. */
    public static Set<Integer> idsOn(Disk disk) throws IOException {
        Set<Integer> ids = new TreeSet<>();
        for (String prefix : List.of(SegmentFile.KEPT_PREFIX, RETIRED_PREFIX)) {
            disk.list(prefix).forEach(name -> ids.add(SegmentFile.idIn(name, prefix)));
        }
        return ids;
    }

    /** Allows kept segments of a size, while lasting bytes come at a rate. With 0, all are kept that can be. */
    public void allow(long bytes, long fromBytesPerSecond) {
        segmentBytes = bytes;
        leastBytesPerSecond = fromBytesPerSecond;
        worthwhile = fromBytesPerSecond == 0;
    }

    /** Counts bytes of recent records that history would rather point to than copy. */
    public void noteLasting(long bytes) {
        lastingInPeriod += bytes;
    }

    /** Returns the lowest id of all if that segment is retired, or else {@link #NONE}. */
    public int oldestRetired() {
        return retiredSizes.isEmpty() || retiredSizes.firstKey() > inUse.first() ? NONE : retiredSizes.firstKey();
    }

    public long retiredBytes() {
        return retiredBytes;
    }

    /** Deletes the retired segments below an id, as far as they are older than all in use. */
    public void deleteBefore(int id) {
        var unwanted = retiredSizes.headMap(Math.min(id, inUse.first()));
        List<Integer> ids = List.copyOf(unwanted.keySet());
        unwanted.values().forEach(size -> retiredBytes -= size);
        unwanted.clear();
        if (!ids.isEmpty()) {
            deleting.add(ids.get(0));
            run(() -> delete(ids), done -> deleting.remove(ids.get(0)));
        }
    }

    /** Returns the id up to which segments are to go as soon as they can, since they may have erased values. */
    public int evictedThrough() {
        return evictedThrough;
    }

    /** Asks that all segments go that have been written to, and returns the last one's id, or 0. */
    int evictAll() {
        evictedThrough = lastTaken;
        return evictedThrough;
    }

    boolean hasAnyThrough(int id) {
        return inUse.first() <= id || retiredSizes.floorKey(id) != null || deleting.floor(id) != null;
    }

    long segmentBytes() {
        return segmentBytes;
    }

    /** Counts a record, and returns how large a kept segment may now grow: 0 if it should end. */
    long onAppend(int bytes) {
        long elapsed = host.loop().nowMicros() - periodStart;
        if (elapsed >= PERIOD_MICROS) {
            boolean mostlyLasting = 4 * lastingInPeriod >= 3 * appendedInPeriod;
            worthwhile = (mostlyLasting ? lastingInPeriod * 1_000_000 / elapsed : 0) >= leastBytesPerSecond;
            periodStart += elapsed;
            appendedInPeriod = 0;
            lastingInPeriod = 0;
        }
        appendedInPeriod += bytes;
        return worthwhile ? segmentBytes : 0;
    }

    /** Goes back to reused files, which need no room, for a period at least. */
    void onNoRoom() {
        worthwhile = false;
        lastingInPeriod = 0;
    }

    /** Returns an empty file for a segment, if one is worth keeping and a file is ready. */
    @Nullable
    SegmentFile take(long segment) {
        if (!worthwhile) {
            return null;
        }
        SegmentFile file = ready;
        ready = null;
        lastTaken = file == null ? lastTaken : file.keptId();
        if (!preparing) {
            preparing = true;
            // Not below the segment's number, so that ids go on rising after all kept segments have been deleted.
            int id = Math.toIntExact(Math.max(lastId + 1L, segment));
            lastId = id;
            run(() -> create(id), made -> {
                ready = made;
                if (made != null) {
                    inUse.add(id);
                }
                preparing = false;
            });
        }
        return file;
    }

    /** Takes back the file of a segment that has been released. */
    void retire(SegmentFile file) {
        run(() -> rename(file), size -> {
            if (size == null) {
                host.loop().schedule(RETRY_MICROS, () -> retire(file));
            } else {
                inUse.remove(file.keptId());
                setSize(file.keptId(), size);
            }
        });
    }

    private void survey(List<Integer> ids) {
        if (ids.isEmpty()) {
            return;
        }
        List<Integer> step = ids.subList(0, Math.min(SURVEY_STEP, ids.size()));
        run(() -> sizesOf(step), sizes -> {
            for (int i = 0; i < step.size(); i++) {
                if (retiredSizes.containsKey(step.get(i))) {
                    setSize(step.get(i), sizes.get(i));
                }
            }
            survey(ids.subList(step.size(), ids.size()));
        });
    }

    private void setSize(int id, long size) {
        Long before = retiredSizes.put(id, size);
        retiredBytes += size - (before == null ? 0 : before);
    }

    private @Nullable SegmentFile create(int id) throws IOException {
        try {
            SegmentFile file = SegmentFile.open(disk, SegmentFile.KEPT_PREFIX + id);
            disk.syncFolder();
            return file;
        } catch (Disk.FullException noRoom) {
            return null;
        }
    }

    /** Returns the file's size, or null if there is no room. If a crash undoes this, start-up retires it again. */
    private @Nullable Long rename(SegmentFile file) throws IOException {
        file.file().close();
        try {
            disk.rename(file.name(), RETIRED_PREFIX + file.keptId());
            return sizesOf(List.of(file.keptId())).get(0);
        } catch (Disk.FullException noRoom) {
            return null;
        }
    }

    private List<Long> sizesOf(List<Integer> ids) throws IOException {
        List<Long> sizes = new ArrayList<>();
        for (int id : ids) {
            try (Disk.File file = disk.open(RETIRED_PREFIX + id)) {
                sizes.add(file.size());
            } catch (NoSuchFileException deletedMeanwhile) {
                sizes.add(0L);
            }
        }
        return sizes;
    }

    private boolean delete(List<Integer> ids) throws IOException {
        for (int id : ids) {
            disk.delete(RETIRED_PREFIX + id);
        }
        disk.syncFolder();
        return true;
    }

    private <T extends @Nullable Object> void run(Callable<T> job, Consumer<T> then) {
        Futures.whenDone(host.loop(), worker.submit(job), then, host.loop()::fail);
    }
}
