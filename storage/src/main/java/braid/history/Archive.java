package braid.history;

import static braid.model.Invariants.check;

import braid.host.Disk;
import braid.host.HeapShare;
import braid.host.Host;
import braid.host.Loop;
import braid.host.Worker;
import braid.model.Dates;
import braid.readiness.Visits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** What the histories of all a node's shards share: the disk, the workers, the caches and the counters. */
public final class Archive {
    public static final int MAX_WINDOWS_PER_FILE = Summary.MAX_WINDOWS;

    /** Several, so that one can compress while others wait for the disk. */
    private static final int WRITERS = 4;

    private final Host host;
    private final Disk disk;
    private final Supplier<Dates> dates;
    private final RunningClock clock;
    private final int windowsPerFile;
    private final LongAdder bytesRead = new LongAdder();
    private final ReadWorkers readers;
    private final Prefetcher prefetcher;
    private final List<History> histories = new ArrayList<>();
    private final Set<Sealer> waitingForRoom = new HashSet<>();
    private final Map<Integer, WatchedWorker> writeLanes = new HashMap<>();
    private final Map<String, WatchedWorker> otherLanes = new HashMap<>();
    private long editions;
    private long bytesRewritten;
    private int lastSegmentWithDeletions;

    public Archive(Host host, Visits visits, int windowsPerFile, long readAheadBytes, Supplier<Dates> dates) {
        check(windowsPerFile >= 1 && windowsPerFile <= MAX_WINDOWS_PER_FILE, "windows per file", windowsPerFile);
        this.host = host;
        this.disk = WatchedWorker.watching(host.disk());
        this.dates = dates;
        this.clock = new RunningClock(host);
        this.windowsPerFile = windowsPerFile;
        this.readers = new ReadWorkers(
                host,
                new HistoryReader(
                        disk,
                        visits,
                        bytesRead,
                        () -> HeapShare.HISTORY_READ_AHEAD.of(host, readAheadBytes),
                        () -> HeapShare.HISTORY_INDEXES.of(host)));
        this.prefetcher = new Prefetcher(host.loop(), readers, () -> HeapShare.HISTORY_PREFETCHED.of(host));
    }

    /** Opens a shard's history as of a durable checkpoint. Touches the disk only in the background. */
    public History open(int shard, Manifest manifest) {
        History history = new History(this, shard, manifest);
        histories.add(history);
        return history;
    }

    public RunningClock clock() {
        return clock;
    }

    /** Blocks. */
    public List<Integer> shardsWithFiles() throws IOException {
        return HistoryFile.shardsOn(host.disk());
    }

    /** Returns the bytes read from history files on behalf of readers. */
    public long bytesRead() {
        return bytesRead.sum();
    }

    /** Returns the bytes written in order to leave trimmed tables out of files. */
    public long bytesRewritten() {
        return bytesRewritten;
    }

    public long bytesStored() {
        return histories.stream().mapToLong(History::bytesStored).sum();
    }

    /** Returns the highest id of a kept segment that holds some of a history file that has since been deleted, or 0. */
    public int lastSegmentWithDeletions() {
        return lastSegmentWithDeletions;
    }

    /** Returns whether some shard's window has found no room on the disk, and is waiting for it. */
    public boolean isWaitingForRoom() {
        return !waitingForRoom.isEmpty();
    }

    public boolean areWritesHung() {
        return WatchedWorker.isAnyHung(writeLanes.values()) || WatchedWorker.isAnyHung(otherLanes.values());
    }

    public boolean areReadsHung() {
        return readers.isHung();
    }

    void setWaitingForRoom(Sealer sealer, boolean waiting) {
        if (waiting) {
            waitingForRoom.add(sealer);
        } else {
            waitingForRoom.remove(sealer);
        }
    }

    Loop loop() {
        return host.loop();
    }

    Dates dates() {
        return dates.get();
    }

    public Disk disk() {
        return disk;
    }

    int windowsPerFile() {
        return windowsPerFile;
    }

    long nextEdition() {
        return ++editions;
    }

    /** Returns a worker for files of other kinds. If its jobs hang on the {@link #disk}, that counts as a hung write. */
    public Worker watchedWorker(String name) {
        return otherLanes.computeIfAbsent(name, this::watched);
    }

    /** Returns the one worker that changes a shard's files. */
    Worker writer(int shard) {
        return writeLanes.computeIfAbsent(Math.floorMod(shard, WRITERS), lane -> watched("history-write-" + lane));
    }

    private WatchedWorker watched(String name) {
        return new WatchedWorker(host.loop(), host.worker(name));
    }

    /** Returns the worker that rewrites ended files, so that this delays no seal. */
    Worker rewriter() {
        return writeLanes.computeIfAbsent(WRITERS, lane -> watched("history-rewrite"));
    }

    /** Returns the worker that reads for other replicas and for the scrub, so that neither delays a reader. */
    Worker copier() {
        return host.worker("history-copy");
    }

    ReadWorkers readers() {
        return readers;
    }

    Prefetcher prefetcher() {
        return prefetcher;
    }

    /** Any shard's trimmed files may be what stands between a seal and the room that it needs. */
    void onDiskFull() {
        histories.forEach(History::deleteTrimmedEarly);
    }

    void onLoansEnded(Loans loans) {
        lastSegmentWithDeletions = Math.max(lastSegmentWithDeletions, loans.last());
    }

    void onRewritten(long bytes) {
        bytesRewritten += bytes;
    }

    void onDeleted(History history) {
        histories.remove(history);
    }
}
