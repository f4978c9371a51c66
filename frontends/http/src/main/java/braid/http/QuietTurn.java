package braid.http;

import braid.client.Batch;

/**
 * Keeps a part of a worker's page from a stream with a backlog. Before a batch takes the page beyond its first half, the other streams have
 * a turn, in which their small batches may fill the second half, however much newer they are. Otherwise a hot key's stream, which is the oldest
 * and always has more, would fill every page.
 */
final class QuietTurn {
    /** How long the turn waits for streams that are opening. Those that miss it grow older, and so are opened sooner for later pages. */
    static final long WAIT_MICROS = 25_000;

    /** A page with so many bytes of changes may soon be full, whatever its limit. */
    private static final int BEGINS_AT_BYTES = 128 << 10;

    private static final int TURN_BYTES = 1 << 20;

    private enum State {
        TO_COME,
        ON,
        OVER
    }

    private final long limit;
    private State state;
    private int backlog;

    /** What may still be taken before the turn, or during it. */
    private long changesLeft;

    private long bytesLeft = BEGINS_AT_BYTES;

    QuietTurn(long limit, int streams) {
        this.state = streams > 1 ? State.TO_COME : State.OVER;
        this.limit = limit;
        this.changesLeft = limit / 2;
    }

    /** Returns whether a batch must wait for the turn, which it may have begun. */
    boolean holdsBack(Batch batch) {
        if (state == State.TO_COME && !fits(batch)) {
            backlog = batch.stream();
            changesLeft = (limit - 1) / 2; // The backlog gets a change at least.
            bytesLeft = TURN_BYTES;
            state = changesLeft > 0 ? State.ON : State.OVER;
        }
        return isOn();
    }

    boolean isOn() {
        return state == State.ON;
    }

    boolean admits(Batch batch) {
        return batch.stream() != backlog && fits(batch);
    }

    void onTaken(Batch batch) {
        changesLeft -= batch.page().changes();
        bytesLeft -= batch.page().rawBytes();
    }

    void end() {
        state = State.OVER;
    }

    private boolean fits(Batch batch) {
        return batch.page().changes() <= changesLeft && batch.page().rawBytes() <= bytesLeft;
    }
}
