package braid.shard;

import braid.host.Loop;

/** How fast a node's shards are written, over the last second or so. Whoever catches up must go faster than that. */
final class WriteRate {
    private static final long PERIOD_MICROS = 1_000_000;

    private final Loop loop;
    private long periodStart;
    private long bytes;
    private long rate;

    WriteRate(Loop loop) {
        this.loop = loop;
        this.periodStart = loop.nowMicros();
    }

    void onWritten(long weight) {
        endPeriodIfDue();
        bytes += weight;
    }

    long bytesPerSecond() {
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
