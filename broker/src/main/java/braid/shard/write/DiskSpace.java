package braid.shard.write;

import braid.host.Host;
import braid.link.Futures;
import braid.partition.Storage;
import braid.replication.FreeSpace;
import java.io.IOException;

/**
 * Tells whether the disk has room for history. The journal is no guide to that, since its files are written in advance.
 *
 * <p>The free space is polled, so that a quiet node knows before a write comes. A write that has found no room counts
 * as well, because a quota does not show in the free space.
 */
public final class DiskSpace implements FreeSpace {
    private static final long POLL_MICROS = 250_000;

    /** A byte is saved in the journal and in history, and a node follows about two shards for each that it leads. */
    private static final int DISK_BYTES_PER_ADMITTED_BYTE = 6;

    /** An entry is saved in the journal and in history, and the journal may copy it before that. */
    private static final int DISK_BYTES_PER_ENTRY_BYTE = 3;

    private final Host host;
    private final Storage storage;
    private final long neededBytes;
    private long freeBytes = Long.MAX_VALUE;
    private long admittedBytes;
    private long entryBytes;

    public DiskSpace(Host host, Storage storage, long neededBytes) {
        this.host = host;
        this.storage = storage;
        this.neededBytes = neededBytes;
        poll();
    }

    @Override
    public boolean isFull() {
        return freeBytes < neededBytes || storage.isWaitingForRoom();
    }

    @Override
    public boolean isHung() {
        return storage.isHung();
    }

    @Override
    public long freeBytes() {
        return freeBytes;
    }

    @Override
    public boolean admitEntries(long bytes) {
        if (entryBytes > freeBytes / DISK_BYTES_PER_ENTRY_BYTE) {
            return false;
        }
        entryBytes += bytes;
        return true;
    }

    /**
     * Counts a write against the free space, or returns false if those since the last poll may have used that up. When
     * a little room appears, all waiting writers send at once. Unchecked, they would also fill the journal's spare
     * files, and leave no room for the entry that trims.
     */
    public boolean admit(long bytes) {
        if (admittedBytes > freeBytes / DISK_BYTES_PER_ADMITTED_BYTE) {
            return false;
        }
        admittedBytes += bytes;
        return true;
    }

    private void poll() {
        Futures.whenDone(
                host.loop(),
                host.worker("disk-space").submit(this::readFreeBytes),
                answer -> {
                    freeBytes = answer;
                    admittedBytes = 0;
                    entryBytes = 0;
                    host.loop().schedule(POLL_MICROS, this::poll);
                },
                host.loop()::fail);
    }

    private long readFreeBytes() {
        try {
            return host.disk().freeBytes();
        } catch (IOException unknown) {
            return Long.MAX_VALUE; // The next write will tell.
        }
    }
}
