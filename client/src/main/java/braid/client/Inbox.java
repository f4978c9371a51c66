package braid.client;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries batches from the loop to the thread that polls. Each stream can be held at a hand-off.
 *
 * <p>Streams take turns by bytes (start-time fair queueing). A backlog's page may have thousands of changes and a quiet stream's only one,
 * so by pages the quiet stream would wait for the whole backlog.
 */
final class Inbox {
    /** One stream's batches. */
    final class Slot {
        private final ArrayDeque<Batch> batches = new ArrayDeque<>();
        private final Runnable onRoom;
        private int bytes;
        private int bytesUntilRoom = Integer.MAX_VALUE;
        /** The value of {@link #clock} at which its next batch is due. */
        private long due;

        private long arrival;
        private boolean held;
        private boolean inTurn;
        private boolean removed;

        private Slot(Runnable onRoom) {
            this.onRoom = onRoom;
        }

        void add(Batch batch) {
            synchronized (Inbox.this) {
                if (!removed) {
                    batches.add(batch);
                    bytes += batch.page().weight();
                    waiting++;
                    waitingBytes += batch.page().weight();
                    if (batch.page().weight() > Limits.OUTSIZE_BYTES) {
                        gate.execute(Inbox.this::tellConsumer); // A node's frontend must count it, even while busy.
                    }
                    offer();
                }
            }
        }

        /** Returns the bytes that wait, and asks for {@code onRoom} to run once {@code step} bytes have been taken. */
        int bytesWaiting(int step) {
            synchronized (Inbox.this) {
                bytesUntilRoom = step;
                return bytes;
            }
        }

        /** Lets the stream go on, and returns whether it was held. */
        boolean pass() {
            synchronized (Inbox.this) {
                boolean wasHeld = held;
                held = false;
                offer();
                return wasHeld;
            }
        }

        void remove() {
            synchronized (Inbox.this) {
                removed = true;
                waiting -= batches.size();
                waitingBytes -= batches.stream()
                        .mapToLong(batch -> batch.page().weight())
                        .sum();
                batches.clear();
                turns.remove(this);
            }
        }

        private void offer() {
            if (!inTurn && !held && !batches.isEmpty()) {
                inTurn = true;
                due = Math.max(due, clock);
                arrival = arrivals++;
                turns.add(this);
                wake();
            }
        }

        private Batch take() {
            Batch batch = batches.remove();
            waiting--;
            waitingBytes -= batch.page().weight();
            bytes -= batch.page().weight();
            bytesUntilRoom -= batch.page().weight();
            if (bytesUntilRoom <= 0) {
                bytesUntilRoom = Integer.MAX_VALUE;
                gate.execute(onRoom);
            }
            clock = Math.max(clock, due);
            due += Math.max(batch.page().rawBytes(), batch.page().weight());
            held = batch.holdsStream();
            inTurn = false;
            offer();
            return batch;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);

    final LoopGate gate;
    private final PriorityQueue<Slot> turns = new PriorityQueue<>(
            (a, b) -> a.due != b.due ? Long.compare(a.due, b.due) : Long.compare(a.arrival, b.arrival));
    private final ArrayDeque<Slot> passedOver = new ArrayDeque<>();

    /** How many bytes a stream has been given that has always had some waiting. */
    private long clock;

    private long arrivals;
    private Runnable onReady = () -> {};
    private int waiting;
    private long waitingBytes;
    /** Whether the consumer found nothing, and has not been told of anything since. */
    private boolean asleep;

    private boolean nudged;
    private boolean complete;
    private boolean closed;
    private @Nullable BraidException failure;

    Inbox(LoopGate gate) {
        this.gate = gate;
    }

    /** Returns a slot whose callback runs on the loop. */
    Slot newSlot(Runnable onRoom) {
        return new Slot(onRoom);
    }

    /** Returns the next batch or null. Throws a failure once the batches that came before it are taken. */
    @Nullable
    Batch take() {
        return take(batch -> true);
    }

    /** The same, but passes over the streams whose next batch is not wanted. */
    synchronized @Nullable Batch take(Predicate<Batch> wanted) {
        try {
            while (!closed && !turns.isEmpty()) {
                if (wanted.test(turns.element().batches.element())) {
                    asleep = false;
                    return turns.remove().take();
                }
                passedOver.add(turns.remove());
            }
        } finally {
            while (!passedOver.isEmpty()) {
                turns.add(passedOver.remove());
            }
        }
        sleep();
        return null;
    }

    /** Notes that the consumer has nothing to do, or throws if it never will. */
    synchronized void sleep() {
        if (failure != null) {
            throw failure;
        }
        asleep = true;
        if (nudged) {
            nudged = false;
            wake();
        }
    }

    /** Repeats a poll that does not wait, until it has a batch or time is up. */
    @Nullable
    Batch await(Source source, Duration timeout) {
        gate.checkMayBlock();
        long deadline = System.nanoTime() + Math.min(TimeUnit.NANOSECONDS.convert(timeout), Long.MAX_VALUE / 2);
        Batch batch = source.poll();
        while (batch == null && !source.isFinished() && awaitWakeUp(deadline)) {
            batch = source.poll();
        }
        return batch;
    }

    /** Sets the consumer's callback, and what ends its source if that throws. */
    synchronized void onReady(Runnable callback, Runnable closeSource) {
        onReady = () -> {
            if (!tryRun(callback)) {
                tryRun(closeSource);
                tryRun(callback); // So that a poll tells it of the end.
            }
        };
        asleep = true;
        wake();
    }

    /** Makes the consumer poll again, though no batch has come. */
    synchronized void nudge() {
        nudged = !asleep;
        wake();
    }

    /** Says that no more batches will be added. */
    synchronized void complete() {
        complete = true;
        nudge();
    }

    synchronized long waitingBytes() {
        return waitingBytes;
    }

    synchronized boolean isFinished() {
        return complete && waiting == 0;
    }

    synchronized void fail(BraidException why) {
        if (failure == null) {
            failure = why;
            nudge();
            notifyAll(); // The loop may be about to stop.
        }
    }

    /** Fails at once, whatever is waiting, and calls back no more. */
    synchronized void close(BraidException why) {
        closed = true;
        onReady = () -> {};
        fail(why);
    }

    private synchronized boolean awaitWakeUp(long deadline) {
        try {
            while (asleep) {
                long left = deadline - System.nanoTime();
                if (left <= 0) {
                    return false;
                }
                TimeUnit.NANOSECONDS.timedWait(this, left);
            }
            return true;
        } catch (InterruptedException e) {
            throw LoopGate.interrupted();
        }
    }

    /** Wakes the consumer after the loop's present turn, so that all pages that came together cost one wake-up. */
    private void wake() {
        if (asleep) {
            asleep = false;
            gate.execute(this::tellConsumer);
        }
    }

    /** The loop also serves the client's other readers and its writer, so a consumer's exception must not end it. */
    private boolean tryRun(Runnable consumer) {
        try {
            consumer.run();
            return true;
        } catch (VirtualMachineError fatal) {
            throw fatal;
        } catch (Throwable thrown) { // Other languages let checked exceptions out.
            if (!isClosed()) {
                LOG.error("A reader or worker has ended, because its onReady callback threw", thrown);
            }
            close(new BraidException(
                    ErrorCode.CLOSED, "Reading has ended, because onReady's callback threw " + thrown));
            return false;
        }
    }

    private synchronized boolean isClosed() {
        return closed;
    }

    private void tellConsumer() {
        Runnable callback;
        synchronized (this) {
            notifyAll();
            callback = onReady;
        }
        callback.run();
    }
}
