package braid.host;

import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * What a delayed, lossy or capped network does to all that one machine sends, as TCP's users see it. The simulation and
 * the fault switch of real nodes share this model.
 */
public final class SlowUplink {
    /** Linux's least timeout. A loss that later packets reveal is mended sooner, so this is the bad case. */
    private static final long RETRANSMIT_MICROS = 200_000;

    /** What a connection sends within this long goes in one packet. */
    private static final long PACKET_MICROS = 500;

    private static final class Flow {
        long packetAt = Long.MIN_VALUE / 2;
        long busyUntil;
    }

    private final long delayMicros;
    private final double lossShare;
    private final long bytesPerSecond;
    private final RandomGenerator random;
    private final Map<Connection, Flow> flows = new HashMap<>();

    /** Makes an uplink. With {@code bytesPerSecond} 0 it has no cap. */
    public SlowUplink(long delayMicros, double lossShare, long bytesPerSecond, RandomGenerator random) {
        this.delayMicros = delayMicros;
        this.lossShare = lossShare;
        this.bytesPerSecond = bytesPerSecond;
        this.random = random;
    }

    /** Returns how much later a message arrives, at the least: it cannot overtake. Busy connections share the cap equally. */
    public long delayOf(Connection connection, long bytes, long now) {
        Flow flow = flows.computeIfAbsent(connection, key -> new Flow());
        long delay = delayMicros;
        if (now - flow.packetAt > PACKET_MICROS) {
            flow.packetAt = now;
            delay += random.nextDouble() < lossShare ? RETRANSMIT_MICROS : 0;
        }
        if (bytesPerSecond > 0) {
            long alone = bytes * 1_000_000 / bytesPerSecond;
            // A rival that is done within a packet's time takes its share only until then.
            long ofRivals = flows.values().stream()
                    .filter(other -> other != flow && other.busyUntil > now)
                    .mapToLong(other -> other.busyUntil - now)
                    .map(left -> left > PACKET_MICROS ? alone : Math.min(left, alone))
                    .sum();
            flow.busyUntil = Math.max(now, flow.busyUntil) + alone + ofRivals;
            delay += flow.busyUntil - now;
        }
        return delay;
    }
}
