package braid.retention;

import braid.model.PartitionSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest start that a shard's leader has given to each named reader in one term. A reader that moves itself to the start
 * can have skipped no further than that. To forget a reader is safe: it is then taken to know the present start.
 */
final class GivenStarts {
    private static final int MAX_REMEMBERED = 4096;

    /** Until a new leader has heard its replicas' wishes, its start may lie before one that the last leader gave. */
    private static final long SETTLING_MICROS = 3 * Retention.ROUND_MICROS;

    private record Key(long reader, PartitionSet partitions) {}

    private final long term;
    private final long settledAtMicros;

    /** The least recently used is first. */
    private final Map<Key, Long> stamps = new LinkedHashMap<>(16, 0.75f, true);

    GivenStarts(long term, long nowMicros) {
        this.term = term;
        this.settledAtMicros = nowMicros + SETTLING_MICROS;
    }

    long term() {
        return term;
    }

    boolean isSettled(long nowMicros) {
        return nowMicros >= settledAtMicros;
    }

    void note(long reader, PartitionSet partitions, long stamp, long nowMicros) {
        if (isSettled(nowMicros)) {
            stamps.merge(new Key(reader, partitions), stamp, Math::max);
        }
        if (stamps.size() > MAX_REMEMBERED) {
            stamps.remove(stamps.keySet().iterator().next());
        }
    }

    @Nullable
    Long of(long reader, PartitionSet partitions) {
        return stamps.get(new Key(reader, partitions));
    }
}
