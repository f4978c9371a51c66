package braid.kafka;

import braid.protocol.KafkaChecks.Line;
import java.util.Collection;

/**
 * When a consumer came to its topics, by the stamps of changes and not by any node's clock.
 *
 * @param millis when it joined. A topic that it finds by a pattern may have been made at any time since.
 * @param namedAtMillis when it last named a further topic, or 0. It has no claim to what had expired by then.
 * @param silentShards see {@link Line}
 */
record Moment(long millis, long namedAtMillis, long silentShards) {
    static Moment of(Line line) {
        return new Moment(line.millis(), 0, line.silentShards());
    }

    Moment withTopicsNamedAt(Line line) {
        return new Moment(millis, line.millis(), silentShards | line.silentShards());
    }

    /** Returns whether these shards may have stamped later changes before it. */
    boolean isUnsureIn(Collection<Integer> shards) {
        return shards.stream().anyMatch(shard -> (silentShards & Line.bitOf(shard)) != 0);
    }
}
