package braid.peer;

import java.util.function.LongSupplier;

/** The last reason for which this node has refused a Kafka client with a code that cannot name it. Any thread may call. */
public final class KafkaRefusals {
    private static final long RECENT_MICROS = 600_000_000L;

    private final LongSupplier nowMicros;
    private String last = "";
    private long lastAt;

    KafkaRefusals(LongSupplier nowMicros) {
        this.nowMicros = nowMicros;
    }

    public synchronized void add(String clientAndReason) {
        last = clientAndReason;
        lastAt = nowMicros.getAsLong();
    }

    /** Returns the last of the past ten minutes, or the empty string. */
    public synchronized String recent() {
        return nowMicros.getAsLong() - lastAt < RECENT_MICROS ? last : "";
    }
}
