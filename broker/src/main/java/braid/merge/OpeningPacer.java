package braid.merge;

import braid.host.Loop;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;

/**
 * Paces the opening of flows and mergers. One request may open thousands, each of a thousand tables. All at once they
 * would keep the nodes busy for so long that they lose touch with each other.
 *
 * <p>Jobs run in order, and at once while there is time to spare. Each returns about how many microseconds it costs
 * the cluster, or 0 if it was no longer wanted.
 */
public final class OpeningPacer {
    /** Subscribing to another node, and all that follows until the first page. */
    public static final int SUBSCRIPTION_MICROS = 120;

    /** So much may be spent in one turn of the loop. */
    private static final long BURST_MICROS = 4_000;

    private final Loop loop;
    private final ArrayDeque<IntSupplier> mergers = new ArrayDeque<>();
    private final ArrayDeque<IntSupplier> flows = new ArrayDeque<>();
    private long paidUntil = Long.MIN_VALUE / 2;
    private boolean running;

    public OpeningPacer(Loop loop) {
        this.loop = loop;
    }

    /** Opens a client's flow, once no merger waits. */
    public void addFlow(IntSupplier job) {
        add(flows, job);
    }

    /** A merger goes first, since it serves a flow that has waited for its turn already. */
    void addMerger(IntSupplier job) {
        add(mergers, job);
    }

    private void add(ArrayDeque<IntSupplier> queue, IntSupplier job) {
        queue.add(job);
        if (!running) {
            running = true;
            run();
        }
    }

    private void run() {
        long now = loop.nowMicros();
        paidUntil = Math.max(paidUntil, now);
        while (!mergers.isEmpty() || !flows.isEmpty()) {
            if (paidUntil - now >= BURST_MICROS) {
                loop.schedule(paidUntil - now, this::run);
                return;
            }
            int cost = (mergers.isEmpty() ? flows : mergers).remove().getAsInt();
            paidUntil += cost;
        }
        running = false;
    }
}
