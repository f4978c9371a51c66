package braid.shard.write;

import braid.host.Loop;

/** How fast a node's shards are written, over the last second or so. Whoever catches up must go faster than that. */
public final class WriteRate {
    private static final long PERIOD_MICROS = 1_000_000;

    private final Loop loop;
    private long periodStart;
    private long bytes;
    private long rate;

    public WriteRate(Loop loop) {
        this.loop = loop;
        this.periodStart = loop.nowMicros();
    }

    public void onWritten(long weight) {
        endPeriodIfDue();
        bytes += weight;
    }

    public long bytesPerSecond() {
        endPeriodIfDue();
        return rate;
    }

    private void endPeriodIfDue() {
        long elapsed = loop.nowMicros() - periodStart;
        if (elapsed >= PERIOD_MICROS) {
            rate = (long) (bytes * 1e6 / elapsed);
            periodStart += elapsed;
            bytes = 0;
        }
    }
}
