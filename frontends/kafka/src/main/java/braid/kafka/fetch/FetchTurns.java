package braid.kafka.fetch;

import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * The order in which one connection's fetches are filled: the partition that has gone longest without records comes first. Only an answer's
 * first batch may exceed the fetch's limits, so in the order of the request one busy partition could shut out the others for ever.
 */
public final class FetchTurns {
    private final Map<TopicPartition, Long> lastTurns = new LinkedHashMap<>();
    private long turns;

    /** Returns a number that is lower for partitions that go earlier. */
    long lastTurnOf(TopicPartition name) {
        return lastTurns.getOrDefault(name, 0L);
    }

    void onServed(TopicPartition name) {
        lastTurns.put(name, ++turns);
    }
}
