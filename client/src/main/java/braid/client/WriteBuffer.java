package braid.client;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries writes from any thread to the loop, and counts their bytes until they have an outcome.
 *
 * <p>A shard may take more only while it holds less than is still free. So one stuck shard gets half of the buffer, two
 * get a third each, and the others always have room.
 */
final class WriteBuffer {
    private final long capacity;
    private List<PendingWrites> queue = new ArrayList<>();
    private long[] heldByAccount = new long[0];
    /** By account: the last entry of the queue, if later writes may join it. */
    private @Nullable PendingWrites[] open = new PendingWrites[0];

    private FlushInterval generation = new FlushInterval();
    private OpenShards among = OpenShards.NONE;
    private long held;
    private boolean drainIsDue;
    private @Nullable BraidException closed;

    WriteBuffer(long capacity) {
        this.capacity = capacity;
    }

    /** Takes a write, and returns whether the caller must wake the loop. */
    synchronized boolean add(PendingWrites write, boolean mayBlock) {
        int account = write.place - PendingWrites.UNPLACED;
        if (account >= heldByAccount.length) {
            heldByAccount = Arrays.copyOf(heldByAccount, 2 * account + 1);
            open = Arrays.copyOf(open, heldByAccount.length);
        }
        while (closed == null && heldByAccount[account] >= capacity - held) {
            awaitRoom(mayBlock);
        }
        if (closed != null) {
            throw new BraidException(closed.code(), closed.getMessage());
        }
        write.enter(generation);
        write.account = account;
        heldByAccount[account] += write.weight();
        held += write.weight();
        enqueue(write);
        boolean wake = !drainIsDue;
        drainIsDue = true;
        return wake;
    }

    synchronized FlushInterval generation() {
        return generation;
    }

    /** Draws a flush's line: returns the generation of the writes so far, which no later write joins. */
    synchronized FlushInterval endGeneration() {
        FlushInterval ended = generation;
        generation = new FlushInterval();
        ended.next = generation;
        Arrays.fill(open, null);
        return ended;
    }

    /** Returns the new writes. If they were {@link #isBusy many}, the loop must drain again without being woken. */
    synchronized List<PendingWrites> drain() {
        List<PendingWrites> writes = queue;
        queue = new ArrayList<>(writes.size());
        writes.forEach(drained -> open[drained.account] = null);
        drainIsDue = isBusy(writes);
        return writes;
    }

    static boolean isBusy(List<PendingWrites> drained) {
        return drained.size() > 1
                || (drained.size() == 1 && drained.get(0).results.size() > 1);
    }

    synchronized void release(List<PendingWrites> writes) {
        for (PendingWrites write : writes) {
            heldByAccount[write.account] -= write.weight();
            held -= write.weight();
        }
        notifyAll();
    }

    synchronized void close(BraidException reason) {
        closed = reason;
        notifyAll();
    }

    synchronized boolean isClosed() {
        return closed != null;
    }

    private void enqueue(PendingWrites write) {
        if (write.among != among) { // The same key may now have another place.
            among = write.among;
            Arrays.fill(open, null);
        }
        PendingWrites last = open[write.account];
        if (write.place == PendingWrites.UNPLACED) {
            Arrays.fill(open, null); // It may turn out to be any shard's, and no later write may pass it.
            queue.add(write);
        } else if (last == null || !last.tryJoin(write)) {
            open[write.account] = write;
            queue.add(write);
        }
    }

    @SuppressWarnings("WaitNotInLoop") // The caller loops.
    private void awaitRoom(boolean mayBlock) {
        if (!mayBlock) {
            throw new BraidException(
                    ErrorCode.OVERLOADED,
                    "The write was not taken: %d bytes of earlier writes are not saved yet. Wait for some of them."
                            .formatted(held));
        }
        try {
            wait();
        } catch (InterruptedException e) {
            throw LoopGate.interrupted();
        }
    }
}
