package braid.shard.subscription;

import braid.host.Loop;
import braid.model.Piece;
import braid.shard.ShardProtocol.News;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Spaces out what all of a node's watches read from history, first come first served. Each slice is still to be merged,
 * compressed and sent on the loop, so without a pace one team that catches up would take the time that live readers
 * need. Live readers come first: with large values they too can need a file, and then they pass the queue, without
 * using up the time of those in it.
 */
public final class HistoryPace {
    /** A timer fires late, and turns are short. So much lost time is made up for, or the rate could never be reached. */
    private static final long CATCH_UP_MICROS = 1_000;

    private record Turn(long bytes, BooleanSupplier passOn) {}

    private final Loop loop;
    private final HistoryRate rate;
    private final ArrayDeque<Turn> queue = new ArrayDeque<>();
    private long freeAt = Long.MIN_VALUE / 2;
    private boolean scheduled;

    public HistoryPace(Loop loop, HistoryRate rate) {
        this.loop = loop;
        this.rate = rate;
    }

    /** Runs {@code passOn} when its turn has come. It returns false if the reader has left, which then costs no time. */
    public void admit(List<Piece> read, boolean live, BooleanSupplier passOn) {
        long bytes = 0;
        for (Piece piece : read) {
            bytes += News.weightOf(piece);
        }
        if (live || bytes == 0) {
            var unused = passOn.getAsBoolean(); // A sparse reader, skipping what is not for it, waits for nobody.
        } else {
            queue.add(new Turn(bytes, passOn));
            serve();
        }
    }

    private void serve() {
        while (!queue.isEmpty() && freeAt <= loop.nowMicros()) {
            Turn turn = queue.remove();
            if (turn.passOn.getAsBoolean()) {
                freeAt = Math.max(freeAt, loop.nowMicros() - CATCH_UP_MICROS) + rate.microsFor(turn.bytes);
            }
        }
        if (!queue.isEmpty() && !scheduled) {
            scheduled = true;
            loop.schedule(Math.max(0, freeAt - loop.nowMicros()), () -> {
                scheduled = false;
                serve();
            });
        }
    }
}
