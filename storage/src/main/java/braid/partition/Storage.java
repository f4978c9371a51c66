package braid.partition;

import braid.history.Archive;
import braid.history.Manifest;
import braid.history.RunningClock;
import braid.host.Disk;
import braid.host.Host;
import braid.host.Worker;
import braid.model.Dates;
import braid.readiness.Visits;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The partition logs of all a node's replicas. */
public final class Storage {
    private static final long READ_AHEAD_BYTES = 32 << 20;

    private final Visits visits = new Visits();
    private final Archive archive;
    private final Host host;

    /** All the nodes of a cluster must use the same number of windows for each file, from 1 to 64. Blocks. */
    public Storage(Host host, int windowsPerFile, Supplier<Dates> dates) {
        this.host = host;
        archive = new Archive(host, visits, windowsPerFile, READ_AHEAD_BYTES, dates);
    }

    /** Is for storage outside a cluster, whose stamps are their own dates. */
    public Storage(Host host, int windowsPerFile) {
        this(host, windowsPerFile, () -> Dates.NONE);
    }

    /** Opens a shard's logs, empty or from the result of a {@link PartitionLogs#seal}. Does not wait for the disk. */
    public PartitionLogs open(int shard, @Nullable Bytes state) {
        return new PartitionLogs(
                archive.open(shard, state == null ? Manifest.EMPTY : Manifest.decode(state)), visits, host);
    }

    /** Returns the clock on which the files' endings are noted. */
    public RunningClock clock() {
        return archive.clock();
    }

    /** Returns the shards that have history files on the disk. Blocks. */
    public List<Integer> shardsWithFiles() throws IOException {
        return archive.shardsWithFiles();
    }

    /** Returns the number of visits to a partition's log, in memory or on disk. */
    public long partitionReads() {
        return visits.total();
    }

    /** Returns how often a partition was looked at for news, in memory or in a file's summary or directories. */
    public long partitionsExamined() {
        return visits.examined();
    }

    /** Returns how often a partition was examined or visited though readiness should have ruled it out. */
    public long emptyPartitionReads() {
        return visits.empty();
    }

    /** Returns the bytes read from history files on behalf of readers. */
    public long bytesRead() {
        return archive.bytesRead();
    }

    /** Returns whether a window has found no room on the disk, and is waiting for it. */
    public boolean isWaitingForRoom() {
        return archive.isWaitingForRoom();
    }

    /** Returns a worker for other files, whose jobs on the {@link #watchedDisk} count toward {@link #isHung}. */
    public Worker watchedWorker(String name) {
        return archive.watchedWorker(name);
    }

    public Disk watchedDisk() {
        return archive.disk();
    }

    /** Returns whether a read or a write of a history file has not ended for seconds. */
    public boolean isHung() {
        return archive.areWritesHung() || archive.areReadsHung();
    }

    /** Returns the highest id of a kept segment that holds some of a history file that has since been deleted, or 0. */
    public int lastSegmentWithDeletions() {
        return archive.lastSegmentWithDeletions();
    }

    /** Returns the bytes written in order to leave trimmed tables out of files. */
    public long bytesRewritten() {
        return archive.bytesRewritten();
    }

    /** Returns the size of the history files, with what they have in the journal. */
    public long bytesStored() {
        return archive.bytesStored();
    }
}
