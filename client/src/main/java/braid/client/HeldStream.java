package braid.client;

import braid.model.Cursor;
import braid.model.HandOff;
import braid.model.Position;
import braid.protocol.GroupProtocol.Grant;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Tenure;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One stream that a worker holds under one epoch, and how far it is done. Guarded by its {@link HeldStreams}. */
final class HeldStream {
    final Grant grant;
    Tenure tenure = Tenure.HELD;
    /** The group took the stream before the worker had released it. The consumer may not know yet. */
    boolean fenced;

    /** As of the last grant, since an operator can end the doubt. */
    volatile boolean startInDoubt;

    @Nullable
    Subscription subscription;

    @Nullable
    HandOff waitingAt;

    /**
     * It began at a cursor of the workers' own, which no node has accepted yet. That may be of a lost history, and so must not pass for
     * the arrival at a hand-off.
     */
    boolean isUnconfirmed;

    /** The checkpoint that the group last named. Null if the workers keep their own cursors. */
    @Nullable
    Cursor saved;

    private final ArrayDeque<Position> unreportedArrivals = new ArrayDeque<>();
    private @Nullable Cursor delivered;
    private @Nullable Cursor done;
    private @Nullable Batch lastWithChanges;

    /** The one before that, while it is not done. A skip may empty the last, which then says nothing of those before it. */
    private @Nullable Batch earlierWithChanges;

    private long busyThrough = -1;

    HeldStream(Grant grant) {
        this.grant = grant;
    }

    void onOpened(Subscription opened, Cursor start) {
        subscription = opened;
        delivered = start;
        done = start;
    }

    void onDelivered(Batch batch) {
        if (!batch.isEmpty()) {
            earlierWithChanges =
                    lastWithChanges == null || isDoneThrough(lastWithChanges.cursor()) ? null : lastWithChanges;
            lastWithChanges = batch;
            busyThrough = batch.end().stamp();
        } else if (!batch.skipped().isEmpty()) {
            busyThrough =
                    batch.end().stamp(); // The checkpoint must pass the skipped change, or it would expire with it.
        }
        delivered = batch.cursor();
        isUnconfirmed = false;
        if (batch.holdsStream()) {
            unreportedArrivals.add(batch.end());
        }
    }

    /** Records progress, and returns false if the cursor lies beyond what was delivered. */
    boolean markDone(Cursor cursor) {
        if (delivered == null || done == null || cursor.compareTo(delivered) > 0) {
            return false;
        }
        if (cursor.compareTo(done) > 0) {
            done = cursor;
        }
        return true;
    }

    /** Returns, once, that everything before a hand-off is done. Other streams may be waiting to hear it. */
    boolean hasJustArrived() {
        Cursor reached = unreportedArrivals.isEmpty() ? null : progress();
        return reached != null
                && unreportedArrivals.removeIf(arrival -> !reached.position().isBefore(arrival));
    }

    boolean isDeliveredThrough(long stamp) {
        return delivered != null
                && !delivered.isInSnapshot()
                && delivered.position().completeStamp() >= stamp;
    }

    /** Returns how far it is done, if that covers a change which the checkpoint does not. */
    @Nullable
    Cursor unsaved() {
        return saved != null
                        && done != null
                        && done.compareTo(saved) > 0
                        && saved.position().completeStamp() < busyThrough
                ? done
                : null;
    }

    boolean isDoneThrough(Cursor cursor) {
        return done != null && done.compareTo(cursor) >= 0;
    }

    /** The coordinator checks for itself a cursor from before the last of so many recoveries. If that is lost, the doctor can then say so. */
    Report report(int recoveries) {
        boolean isWithheld = isUnconfirmed && done != null && done.recoveries() >= recoveries;
        return new Report(
                grant.stream(), grant.epoch(), tenure, isWithheld ? null : progress(), waitingAt, busyThrough);
    }

    /** Once the last change is done, so are the empty batches after it, without the consumer having to save them. */
    private @Nullable Cursor progress() {
        if (done != null
                && (lastWithChanges == null || !lastWithChanges.hasChangeAfter(done.position()))
                && (earlierWithChanges == null || !earlierWithChanges.hasChangeAfter(done.position(), List.of()))) {
            earlierWithChanges = null;
            lastWithChanges = null;
            done = delivered;
        }
        return done;
    }
}
