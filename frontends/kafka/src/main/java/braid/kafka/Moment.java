package braid.kafka;

import braid.protocol.KafkaChecks.Line;
import braid.protocol.KafkaChecks.Reached;
import java.util.Collection;
import java.util.List;

/**
 * When a consumer came to its topics, by the stamps of changes and not by any node's clock.
 *
 * @param millis when it first joined. A topic that it finds by a pattern may have been made at any time since.
 * @param lastJoinMillis when it joined again, or 0. A topic that it is given then has no claim to what had expired.
 * @param silentShards see {@link Line}
 * @param reached see {@link Line}
 */
record Moment(long millis, long lastJoinMillis, long silentShards, List<Reached> reached) {
    static Moment of(Line line) {
        return new Moment(line.millis(), 0, line.silentShards(), line.reached());
    }

    Moment joinedAgainAt(Line line) {
        return new Moment(millis, line.millis(), silentShards, reached);
    }

    Line line() {
        return new Line(millis, silentShards, reached);
    }

    /** Returns whether these shards may have stamped later changes before it. */
    boolean isUnsureIn(Collection<Integer> shards) {
        return shards.stream().anyMatch(shard -> (silentShards & Line.bitOf(shard)) != 0);
    }
}
