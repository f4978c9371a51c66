package braid.host.real;

import braid.model.Limits;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The memory that all of a node's frontends have for pages above {@link Limits#OUTSIZE_BYTES}. Readers take turns at it, in the order
 * of asking, and one always fits. A holder waits only for its client, and must give up if that stalls while others wait.
 * Any thread may call.
 */
public final class OutsizeRoom {
    /** How long a holder may get nowhere while others wait. */
    public static final long STALL_MICROS = 10_000_000;

    private final LongSupplier limit;
    private final Set<Turn> waiting = new LinkedHashSet<>();
    private long taken;

    /** One reader's claim, which it must close. */
    public final class Turn {
        private final long bytes;
        private final Executor owner;
        private final Runnable onCome;
        private volatile boolean hasCome;
        private volatile boolean closed;

        private Turn(long bytes, Executor owner, Runnable onCome) {
            this.bytes = bytes;
            this.owner = owner;
            this.onCome = onCome;
        }

        public boolean hasCome() {
            return hasCome;
        }

        public boolean holdsUpOthers() {
            synchronized (OutsizeRoom.this) {
                return hasCome && !waiting.isEmpty();
            }
        }

        /** Gives the room back, or leaves the queue. Only for its owner's thread. */
        public void close() {
            synchronized (OutsizeRoom.this) {
                taken -= hasCome ? bytes : 0;
                hasCome = false;
                closed = true;
                waiting.remove(this);
                giveTurns();
            }
        }

        private boolean tryTake() {
            hasCome = taken == 0 || taken + bytes <= limit.getAsLong();
            taken += hasCome ? bytes : 0;
            return hasCome;
        }
    }

    OutsizeRoom(LongSupplier limit) {
        this.limit = limit;
    }

    /**
     * Asks for room for a page when expanded, and for the next, which its subscription may send meanwhile. Unless the turn
     * {@linkplain Turn#hasCome has come} on return, {@code onCome} runs when it does. Another thread may make it come in between, so
     * {@code onCome} can also run for a turn that was seen to have come.
     */
    public synchronized Turn ask(long rawBytes, Executor owner, Runnable onCome) {
        Turn turn = new Turn(rawBytes + Limits.PINNED_BATCH_BYTES, owner, onCome);
        if (!waiting.isEmpty() || !turn.tryTake()) {
            waiting.add(turn);
        }
        return turn;
    }

    private void giveTurns() {
        while (!waiting.isEmpty() && waiting.iterator().next().tryTake()) {
            Turn next = waiting.iterator().next();
            waiting.remove(next);
            next.owner.execute(() -> {
                if (!next.closed) {
                    next.onCome.run();
                }
            });
        }
    }
}
