package braid.kafka.group;

import braid.model.Stamps;
import braid.protocol.KafkaChecks.Reached;
import braid.protocol.KafkaChecks.StampBarrier;
import java.util.Collection;
import java.util.List;

/**
 * When a consumer came to its topics, by the stamps of changes and not by any node's clock.
 *
 * @param millis when it first joined. A topic that it finds by a pattern may have been made at any time since.
 * @param lastJoinMillis when it joined again, or 0. A topic that it is given then has no claim to what had expired.
 * @param silentShards see {@link StampBarrier}
 * @param reached see {@link StampBarrier}
 */
record JoinPoint(long millis, long lastJoinMillis, long silentShards, List<Reached> reached) {
    static JoinPoint of(StampBarrier line) {
        return new JoinPoint(line.millis(), 0, line.silentShards(), line.reached());
    }

    JoinPoint joinedAgainAt(StampBarrier line) {
        return new JoinPoint(millis, line.millis(), silentShards, reached);
    }

    StampBarrier line() {
        return new StampBarrier(millis, silentShards, reached);
    }

    /** Returns a stamp that is below every shard's entries since the first join. */
    long stampBefore() {
        return silentShards == 0 ? Stamps.ofMillis(millis) : Stamps.NONE;
    }

    /** Returns whether these shards may have stamped later changes before it. */
    boolean isUnsureIn(Collection<Integer> shards) {
        return shards.stream().anyMatch(shard -> (silentShards & StampBarrier.bitOf(shard)) != 0);
    }
}
