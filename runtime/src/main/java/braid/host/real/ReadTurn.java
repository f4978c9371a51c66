package braid.host.real;

import java.util.concurrent.Executor;

/**
 * A large request's turn to be read from its socket, so that a flood waits in its sockets and nobody is evicted for it. The turn
 * reserves the request's length until it starts. One that does not keep arriving loses its turn, and is from then on read as a
 * {@link MemoryBudget.Share} like any other. Only the socket's thread may call, except to {@link #end} it.
 */
public final class ReadTurn {
    /** This much of a request is read without a turn. So a length alone reserves nothing. */
    public static final int FIRST_BYTES = 2 << 10;

    /** How often {@link #look} is to be called. */
    public static final long LOOK_MILLIS = 20;

    /** A turn lasts one look longer for each so many bytes that arrive. */
    private static final int BYTES_A_LOOK = 16 << 10;

    private static final int FIRST_LOOKS = 2;
    private static final int MOST_LOOKS = 10;

    private final AdmissionQueue.Reservation reservation;
    private boolean begun;
    private boolean lost;
    private int credit = FIRST_LOOKS * BYTES_A_LOOK;
    private volatile boolean ended;

    /** Queues for a turn. If it does not begin at once, {@code onBegun} is handed to the socket's thread when it does. */
    public ReadTurn(MemoryBudget budget, String account, long bytes, Executor socketThread, Runnable onBegun) {
        reservation = budget.arriving().reserve(account, bytes);
        if (!hasBegun()) {
            reservation.afterWaiting(() -> socketThread.execute(onBegun));
        }
    }

    /** Returns whether the request may be read on. */
    public boolean hasBegun() {
        begun = begun || ended || reservation.isGranted();
        return begun;
    }

    public boolean isLost() {
        return lost;
    }

    public void onBytes(int count) {
        credit = Math.min(credit + count, MOST_LOOKS * BYTES_A_LOOK);
    }

    /** To be called at intervals until the request is whole. It counts looks and not time, since the node itself may stall. */
    public void look() {
        if (begun && !lost) {
            credit -= BYTES_A_LOOK;
            if (credit <= 0) {
                lost = true;
                end();
            }
        }
    }

    public void end() {
        ended = true;
        reservation.close();
    }
}
