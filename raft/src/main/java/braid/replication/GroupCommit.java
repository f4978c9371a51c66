package braid.replication;

import braid.host.Loop;
import braid.journal.Journal;
import braid.journal.KeptSegments;
import braid.link.Futures;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Writes every replica's records to the journal, and syncs them together, one sync at a time. */
final class GroupCommit {
    private static final int STUCK_TICKS = 20;
    private static final int HUNG_TICKS = 50;
    private static final int LONGEST_SLOW_SYNC_TICKS = 100;
    private static final int SLOWNESS_REMEMBERED_TICKS = 600;

    /** The replicas, as far as syncs concern them. */
    interface Listener {
        void onSyncStarted();

        void onSynced();

        /** Returns the steps that write again all that is still needed from before this segment. */
        List<Runnable> copiesFor(long segment);

        /** Returns about how much those steps write, if they are for the open segment. */
        long bytesToCopy();
    }

    private final Loop loop;
    private final Journal journal;
    private final Listener listener;

    private final Linger linger = new Linger();
    private final int copyBytes;
    private final Queue<Runnable> copies = new ArrayDeque<>();
    private List<Runnable> waiters = new ArrayList<>();
    private Loop.@Nullable Timer lingering;
    private FreeSpace freeSpace = FreeSpace.AMPLE;
    private boolean written;
    private boolean syncing;
    private int ticksSyncing;
    private int slowTicksLeft;
    private boolean isHistoryHung;
    private long syncStartedAt;
    private long slowestSync;
    private long lastSync;
    private long releasing;
    private long bytesWritten;
    private boolean copying;
    private boolean changedSincePurge;

    GroupCommit(Loop loop, Journal journal, int copyBytes, Listener listener) {
        this.loop = loop;
        this.journal = journal;
        this.copyBytes = copyBytes;
        this.listener = listener;
        this.releasing = journal.releaseWanted();
    }

    void write(Stored record, Footprint footprint) {
        ByteWriter out = ByteWriter.gathering(1); // Each payload is a part, which shows where it lands.
        Records.write(out, Stored.class, record);
        List<Bytes> parts = out.parts();
        footprint.add(record, parts, journal.append(parts));
        bytesWritten += out.size();
        written = true;
        changedSincePurge |= !copying;
    }

    /** Notes that a leader's entries have come, as a sign of which others will. */
    void onEntriesFrom(int node) {
        linger.onEntries(node, loop.nowMicros());
    }

    /** Runs an action once all that has been written is durable. */
    void whenDurable(Runnable action) {
        waiters.add(action);
    }

    /** Returns whether a record has come since the last purge that may have made an earlier one obsolete. */
    boolean isChangedSincePurge() {
        return changedSincePurge;
    }

    void purge() {
        changedSincePurge = false;
        journal.purge();
    }

    BooleanSupplier purgeAll() {
        changedSincePurge = false;
        return journal.purgeAll();
    }

    KeptSegments keptSegments() {
        return journal.kept();
    }

    void expectObsoleteWithin(long bytes) {
        journal.expectObsoleteWithin(bytes);
    }

    boolean isFull() {
        return journal.isFull() || freeSpace.isFull();
    }

    boolean isWaitingForRoom() {
        return journal.isWaitingForRoom();
    }

    void watchDisk(FreeSpace space) {
        freeSpace = space;
    }

    FreeSpace freeSpace() {
        return freeSpace;
    }

    /** Returns whether half a segment would be left without new room, which is plenty for the catalog. */
    boolean leavesRoomAfter(long bytes) {
        return journal.preparedBytes() - bytes >= journal.segmentBytes() / 2;
    }

    boolean isStuck() {
        return isFull() || ticksSyncing >= STUCK_TICKS || isHistoryHung;
    }

    boolean wasSlowLately() {
        return slowTicksLeft > 0;
    }

    /** Returns whether all that is wrong with the disk, if anything, is a sync of a few seconds. */
    boolean isAtWorstSlow() {
        return !isFull() && !isHistoryHung && ticksSyncing < LONGEST_SLOW_SYNC_TICKS;
    }

    boolean isHung() {
        return (ticksSyncing >= HUNG_TICKS || isHistoryHung) && !isFull();
    }

    long takeSlowestSyncMicros() {
        long slowest = Math.max(slowestSync, syncing ? loop.nowMicros() - syncStartedAt : 0);
        slowestSync = 0;
        return slowest;
    }

    long recentSyncMicros() {
        return Math.max(lastSync, syncing ? loop.nowMicros() - syncStartedAt : 0);
    }

    void tick() {
        ticksSyncing = syncing ? ticksSyncing + 1 : 0;
        slowTicksLeft = ticksSyncing >= STUCK_TICKS ? SLOWNESS_REMEMBERED_TICKS : Math.max(0, slowTicksLeft - 1);
        isHistoryHung = freeSpace.isHung();
    }

    /** Starts a sync if one is needed, now or after a short wait. */
    void flush() {
        if (syncing || (!written && waiters.isEmpty() && copies.isEmpty() && !isReleaseDue())) {
            return;
        }
        long wait = linger.microsLeft(loop.nowMicros());
        if (wait == 0) {
            sync();
        } else if (lingering == null) {
            lingering = loop.schedule(wait, this::sync);
        }
    }

    private void sync() {
        if (lingering != null) {
            lingering.cancel();
            lingering = null;
        }
        copyForward();
        List<Runnable> served = waiters;
        waiters = new ArrayList<>();
        written = false;
        syncing = true;
        syncStartedAt = loop.nowMicros();
        listener.onSyncStarted();
        Futures.whenDone(loop, journal.sync(), durable -> onSynced(served), loop::fail);
        journal.hurry();
    }

    /** Copies only so much with each sync, so that many shards make neither a stall nor a huge buffer. */
    private void copyForward() {
        if (copies.isEmpty() && isReleaseDue()) {
            long segment = journal.releaseWanted();
            releasing = segment;
            copies.addAll(listener.copiesFor(segment));
            copies.add(() -> whenDurable(() -> journal.releaseBefore(segment)));
        }
        long limit = bytesWritten + copyBytes;
        copying = true;
        while (!copies.isEmpty() && bytesWritten < limit) {
            copies.remove().run();
        }
        copying = false;
    }

    /** A copy that does not fit would free nothing, and hold up all that comes after it. */
    private boolean isReleaseDue() {
        return journal.releaseWanted() > releasing
                && (!isFull() || listener.bytesToCopy() - journal.preparedBytes() <= freeSpace.freeBytes());
    }

    private void onSynced(List<Runnable> served) {
        syncing = false;
        lastSync = loop.nowMicros() - syncStartedAt;
        slowestSync = Math.max(slowestSync, lastSync);
        ticksSyncing = 0;
        listener.onSynced();
        served.forEach(Runnable::run);
    }
}
