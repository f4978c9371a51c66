package braid.kafka;

import braid.protocol.KafkaChecks.Line;
import java.util.Collection;

/**
 * When a consumer came to its topics, by the stamps of changes and not by any node's clock.
 *
 * @param millis when it first joined. A topic that it finds by a pattern may have been made at any time since.
 * @param lastJoinMillis when it joined again, or 0. A topic that it is given then has no claim to what had expired.
 * @param silentShards see {@link Line}
 */
record Moment(long millis, long lastJoinMillis, long silentShards) {
    static Moment of(Line line) {
        return new Moment(line.millis(), 0, line.silentShards());
    }

    Moment joinedAgainAt(Line line) {
        return new Moment(millis, line.millis(), silentShards);
    }

    /** Returns whether these shards may have stamped later changes before it. */
    boolean isUnsureIn(Collection<Integer> shards) {
        return shards.stream().anyMatch(shard -> (silentShards & Line.bitOf(shard)) != 0);
    }
}
