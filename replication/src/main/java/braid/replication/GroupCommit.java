package braid.replication;

import braid.host.Loop;
import braid.journal.Journal;
import braid.link.Futures;
import braid.wire.ByteWriter;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes every replica's records to the journal, and syncs them together, one sync at a time. */
final class GroupCommit {
    private static final int STUCK_TICKS = 20;

    /** The replicas, as far as syncs concern them. */
    interface Listener {
        void onSyncStarted();

        void onSynced();

        /** Must write again all that is still needed from before this segment. */
        void onReleasing(long segment);
    }

    private final Loop loop;
    private final Journal journal;
    private final Listener listener;
    private final ByteWriter scratch = new ByteWriter();
    private final Linger linger = new Linger();
    private List<Runnable> waiters = new ArrayList<>();
    private Loop.@Nullable Timer lingering;
    private boolean written;
    private boolean syncing;
    private int ticksSyncing;
    private long releasing;

    GroupCommit(Loop loop, Journal journal, Listener listener) {
        this.loop = loop;
        this.journal = journal;
        this.listener = listener;
        this.releasing = journal.releaseWanted();
    }

    void write(Stored record, Footprint footprint) {
        scratch.clear();
        Records.write(scratch, Stored.class, record);
        footprint.add(record, journal.append(scratch.view()));
        written = true;
    }

    /** Notes that a leader's entries have come, as a sign of which others will. */
    void onEntriesFrom(int node) {
        linger.onEntries(node, loop.nowMicros());
    }

    /** Runs an action once all that has been written is durable. */
    void whenDurable(Runnable action) {
        waiters.add(action);
    }

    void expectObsoleteWithin(long bytes) {
        journal.expectObsoleteWithin(bytes);
    }

    boolean isFull() {
        return journal.isFull();
    }

    boolean isStuck() {
        return isFull() || ticksSyncing >= STUCK_TICKS;
    }

    void tick() {
        ticksSyncing = syncing ? ticksSyncing + 1 : 0;
    }

    /** Starts a sync if one is needed, now or after a short wait. */
    void flush() {
        if (syncing || (!written && waiters.isEmpty())) {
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
        long segment = journal.releaseWanted();
        if (segment > releasing) {
            releasing = segment;
            listener.onReleasing(segment);
            whenDurable(() -> journal.releaseBefore(segment));
        }
        List<Runnable> served = waiters;
        waiters = new ArrayList<>();
        written = false;
        syncing = true;
        listener.onSyncStarted();
        Futures.whenDone(loop, journal.sync(), durable -> onSynced(served), loop::fail);
    }

    private void onSynced(List<Runnable> served) {
        syncing = false;
        ticksSyncing = 0;
        listener.onSynced();
        served.forEach(Runnable::run);
    }
}
