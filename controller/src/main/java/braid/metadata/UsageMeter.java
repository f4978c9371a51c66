package braid.metadata;

import braid.host.Host;
import java.util.function.LongSupplier;

/** Measures how hard this node works. */
public final class UsageMeter {
    private static final long PERIOD_MICROS = 2_000_000;

    /**
     * What a node has done in the last period.
     *
     * @param cpuPercent of all its cores
     * @param loopPercent of the one thread that handles every message
     * @param writtenBytes a second, to all its replicas
     * @param sentBytes a second, to readers
     */
    public record NodeUsage(int cores, int cpuPercent, int loopPercent, long writtenBytes, long sentBytes) {
        public static final NodeUsage NONE = new NodeUsage(0, 0, 0, 0, 0);

        public int busyPercent() {
            return Math.max(cpuPercent, loopPercent);
        }
    }

    private final Host host;
    private final LongSupplier writtenBytesPerSecond;
    private final LongSupplier sentBytes;

    private long measuredAt;
    private Host.CpuTime used;
    private long sent;
    private NodeUsage last;

    UsageMeter(Host host, LongSupplier writtenBytesPerSecond, LongSupplier sentBytes) {
        this.host = host;
        this.writtenBytesPerSecond = writtenBytesPerSecond;
        this.sentBytes = sentBytes;
        this.measuredAt = host.loop().nowMicros();
        this.used = host.cpuTime();
        this.last = new NodeUsage(host.cores(), 0, 0, 0, 0);
        host.loop().every(PERIOD_MICROS, this::measure);
    }

    NodeUsage read() {
        return last;
    }

    private void measure() {
        long period = Math.max(1, host.loop().nowMicros() - measuredAt);
        Host.CpuTime usedBefore = used;
        long sentBefore = sent;
        measuredAt += period;
        used = host.cpuTime();
        sent = sentBytes.getAsLong();
        last = new NodeUsage(
                host.cores(),
                (int) (100 * (used.perCoreMicros() - usedBefore.perCoreMicros()) / period),
                (int) (100 * (used.loopMicros() - usedBefore.loopMicros()) / period),
                writtenBytesPerSecond.getAsLong(),
                (long) ((sent - sentBefore) * 1e6 / period));
    }
}
