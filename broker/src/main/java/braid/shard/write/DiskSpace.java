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
 *
 * <p>Freeing room can need room: a file is rewritten before it goes, and no trim passes a change whose value has not been flushed. So
 * a node keeps a {@link ReserveFile} for those jobs. What is missing from it counts as used, so writes never get that room.
 */
public final class DiskSpace implements FreeSpace {
    private static final long POLL_MICROS = 250_000;

    /** A byte is saved in the journal and in history, and a node follows about two shards for each that it leads. */
    private static final int DISK_BYTES_PER_ADMITTED_BYTE = 6;

    /** An entry is saved in the journal and in history, and the journal may copy it before that. */
    private static final int DISK_BYTES_PER_ENTRY_BYTE = 3;

    /** The reserve is filled again once no job has asked for it for this long. */
    private static final long LOAN_MICROS = 3_000_000;

    private static final long UNKNOWN = -1;

    private record Reading(long freeBytes, long reservedBytes) {}

    private final Host host;
    private final Storage storage;
    private final long neededBytes;
    private final ReserveFile reserve;
    private long wantedReserve = UNKNOWN;
    private long lentUntilMicros = Long.MIN_VALUE;
    private Reading last = new Reading(Long.MAX_VALUE, 0);
    private long freeBytes = Long.MAX_VALUE;
    private long admittedBytes;
    private long entryBytes;

    public DiskSpace(Host host, Storage storage, long neededBytes) {
        this.host = host;
        this.storage = storage;
        this.neededBytes = neededBytes;
        this.reserve = new ReserveFile(host.disk());
        poll();
    }

    /** Sets the size of the reserve. Until then it stays as it was found. */
    public void reserve(long bytes) {
        wantedReserve = bytes;
    }

    /** Frees the reserve for a job that must run on a full disk, and returns whether there is room by now. Call it for each attempt. */
    public boolean borrowReserve() {
        lentUntilMicros = host.loop().nowMicros() + LOAN_MICROS;
        return last.freeBytes >= neededBytes;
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
        long goal = host.loop().nowMicros() < lentUntilMicros ? 0 : wantedReserve;
        boolean mayGrow = !storage.isWaitingForRoom();
        Futures.whenDone(
                host.loop(),
                host.worker("disk-space").submit(() -> read(goal, mayGrow)),
                answer -> {
                    last = answer;
                    freeBytes = Math.max(0, answer.freeBytes - Math.max(0, wantedReserve - answer.reservedBytes));
                    admittedBytes = 0;
                    entryBytes = 0;
                    host.loop().scheduleOnGrid(POLL_MICROS, this::poll);
                },
                host.loop()::fail);
    }

    private Reading read(long goal, boolean mayGrow) {
        try {
            if (goal != UNKNOWN) {
                reserve.approach(goal, mayGrow ? Math.max(0, readFreeBytes() - neededBytes) : 0);
            }
            return new Reading(readFreeBytes(), reserve.size());
        } catch (IOException unwritable) {
            return new Reading(readFreeBytes(), 0);
        }
    }

    private long readFreeBytes() {
        try {
            return host.disk().freeBytes();
        } catch (IOException unknown) {
            return Long.MAX_VALUE; // The next write will tell.
        }
    }
}
