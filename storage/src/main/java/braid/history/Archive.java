package braid.history;

import static braid.model.Invariants.check;

import braid.host.Disk;
import braid.host.Host;
import braid.host.Loop;
import braid.host.Worker;
import braid.index.BranchCache;
import braid.index.IndexLayer;
import braid.index.PartitionIndex;
import braid.model.Dates;
import braid.readiness.Visits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the histories of all a node's shards share: the disk, the workers, the caches and the counters. */
public final class Archive {
    /** A copy that has failed is tried again within this time. */
    private static final long COPY_RETRIED_MICROS = 1_000_000;

    public static final int MAX_WINDOWS_PER_FILE = Summary.MAX_WINDOWS;

    /** Several, so that one can compress while others wait for the disk. */
    private static final int WRITERS = 4;

    private static final int MOST_FINDERS = 8;

    /** Enough for 20 million partitions. Beyond that, a look-up may read two pages of a layer. */
    private static final int BRANCH_CACHE_BYTES = 4 << 20;

    private final Host host;
    private final Supplier<Dates> dates;
    private final RunningClock clock;
    private final BranchCache branches = new BranchCache(BRANCH_CACHE_BYTES);
    private final int windowsPerFile;
    private final LongAdder bytesRead = new LongAdder();
    private final ReadWorkers readers;
    private final Prefetcher prefetcher;
    private final List<History> histories = new ArrayList<>();
    private final Set<Sealer> waitingForRoom = new HashSet<>();
    private int copiesWithoutRoom;
    private long editions;
    private long bytesRewritten;
    private int lastSegmentWithDeletions;

    public Archive(Host host, Visits visits, int windowsPerFile, long readAheadBytes, Supplier<Dates> dates) {
        check(windowsPerFile >= 1 && windowsPerFile <= MAX_WINDOWS_PER_FILE, "windows per file", windowsPerFile);
        this.host = host;
        this.dates = dates;
        this.clock = new RunningClock(host);
        this.windowsPerFile = windowsPerFile;
        this.readers = new ReadWorkers(host, new HistoryReader(host.disk(), visits, bytesRead, readAheadBytes));
        this.prefetcher = new Prefetcher(host.loop(), readers);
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
        return Stream.concat(HistoryFile.shardsOn(host.disk()).stream(), IndexLayer.shardsOn(host.disk()).stream())
                .distinct()
                .toList();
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

    /** Returns whether some shard's window, or a copy of its history, has found no room on the disk, and is waiting for it. */
    public boolean isWaitingForRoom() {
        return !waitingForRoom.isEmpty() || copiesWithoutRoom > 0;
    }

    void setWaitingForRoom(Sealer sealer, boolean waiting) {
        if (waiting) {
            waitingForRoom.add(sealer);
        } else {
            waitingForRoom.remove(sealer);
        }
    }

    PartitionIndex newIndex(int shard, LongPredicate isFileStart) {
        return new PartitionIndex(host, shard, writer(shard), branches, isFileStart);
    }

    /** Returns up to so many of the workers that find the ends for which a log waits. */
    List<Worker> finders(int shard, int wanted) {
        int all = Math.max(2, Math.min(MOST_FINDERS, host.cores()));
        return IntStream.range(0, Math.min(wanted, all))
                .mapToObj(each -> host.worker("index-find-" + Math.floorMod(shard + each, all)))
                .toList();
    }

    Worker indexReader() {
        return host.worker("index-read");
    }

    Loop loop() {
        return host.loop();
    }

    Dates dates() {
        return dates.get();
    }

    Disk disk() {
        return host.disk();
    }

    int windowsPerFile() {
        return windowsPerFile;
    }

    long nextEdition() {
        return ++editions;
    }

    /** Returns the one worker that changes a shard's files. */
    Worker writer(int shard) {
        return host.worker("history-write-" + Math.floorMod(shard, WRITERS));
    }

    /** Returns the worker that reads for other replicas and for the scrub, so that neither delays a reader. */
    Worker copier() {
        return host.worker("history-copy");
    }

    /** Returns the worker that measures and rewrites ended files, so that neither delays a seal. */
    Worker rewriter() {
        return host.worker("history-rewrite");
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

    /** A copy that fails gives its room back, so the free space does not show that the replica is stuck. */
    void onNoRoomForCopy() {
        copiesWithoutRoom++;
        loop().schedule(COPY_RETRIED_MICROS, () -> copiesWithoutRoom--);
        onDiskFull();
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
