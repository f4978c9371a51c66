package braid.shard;

import braid.host.Loop;
import braid.model.Run;
import braid.shard.ShardProtocol.News;
import java.util.List;

/**
 * Spaces out what all of a node's watches read from history, first come first served. Each slice is still to be merged,
 * compressed and sent on the loop, so without a pace one team that catches up would take the time that live readers
 * need. Live readers come first: with large values they too can need a file, and then they pass the queue.
 */
final class HistoryPace {
    private final Loop loop;
    private final long bytesPerSecond;
    private long freeAt = Long.MIN_VALUE;

    HistoryPace(Loop loop, long bytesPerSecond) {
        this.loop = loop;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Accounts for what has been read, and runs {@code passOn} when its turn has come. */
    void admit(List<Run> read, boolean live, Runnable passOn) {
        long bytes = 0;
        for (Run run : read) {
            bytes += News.weightOf(run);
        }
        long now = loop.nowMicros();
        long wait = Math.max(freeAt, now) - now;
        freeAt = now + wait + bytes * 1_000_000 / bytesPerSecond;
        if (live || bytes == 0 || wait == 0) {
            passOn.run(); // A sparse reader, skipping what is not for it, waits for nobody.
        } else {
            loop.schedule(wait, passOn);
        }
    }
}
