package braid.host.real;

import braid.link.X;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * The accepted connections of one thread that have something to write. A round's writes to hundreds of readers take milliseconds, for which
 * a commit or the next round's batches must not wait. So nodes come first, and clients are written in slices, between which the thread
 * reads its sockets. What a client is sent meanwhile joins the same write. See journal/cheap-rounds.md.
 */
final class FlushQueue {
    /** About eight writes. */
    private static final long SLICE_NANOS = 100_000;

    /** While clients wait, writing to them gets so many times the time of all other work. */
    private static final int TIMES_OTHER_WORK = 2;

    interface Socket {
        boolean leadsToNode();

        void flush();
    }

    private final LongSupplier nanos;
    private final Queue<Socket> nodes = new ArrayDeque<>();
    private final Queue<Socket> clients = new ArrayDeque<>();
    private boolean interrupted;
    private long interruptedAt;

    FlushQueue(LongSupplier nanos) {
        this.nanos = nanos;
    }

    void add(Socket socket) {
        (socket.leadsToNode() ? nodes : clients).add(socket);
    }

    /** Writes to all nodes and some clients, and returns whether any connection is left. */
    boolean flushSlice() {
        flushAll(nodes);
        if (!clients.isEmpty()) {
            long now = nanos.getAsLong();
            long end = now + Math.max(X.get("slice", SLICE_NANOS), interrupted ? TIMES_OTHER_WORK * (now - interruptedAt) : 0);
            do {
                clients.remove().flush();
                interruptedAt = nanos.getAsLong();
            } while (!clients.isEmpty() && interruptedAt - end < 0);
        }
        interrupted = !clients.isEmpty();
        return interrupted || !nodes.isEmpty();
    }

    void flushAll() {
        flushAll(nodes);
        flushAll(clients);
    }

    static void flushAll(Queue<? extends Socket> sockets) {
        for (Socket next = sockets.poll(); next != null; next = sockets.poll()) {
            next.flush();
        }
    }
}
