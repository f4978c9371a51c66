package braid.shard;

import braid.host.Loop;
import braid.model.Run;
import braid.shard.ShardProtocol.News;
import java.util.List;

/**
 * Spaces out the history reads of all of a node's watches, first come first served. Each slice is still to be merged,
 * compressed and sent, so without a pace one team that catches up would take the time that live readers need.
 */
final class HistoryPace {
    private final Loop loop;
    private final long bytesPerSecond;
    private long freeAt = Long.MIN_VALUE;

    HistoryPace(Loop loop, long bytesPerSecond) {
        this.loop = loop;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Accounts for what has been read, and runs {@code next} when its reader may read again. */
    void after(List<Run> read, Runnable next) {
        long bytes = 0;
        for (Run run : read) {
            bytes += News.weightOf(run);
        }
        long now = loop.nowMicros();
        freeAt = Math.max(freeAt, now) + bytes * 1_000_000 / bytesPerSecond;
        if (bytes == 0) {
            next.run(); // A sparse reader, skipping what is not for it, waits for nobody.
        } else {
            loop.schedule(freeAt - now, next);
        }
    }
}
