package braid.shard.move;

import braid.catalog.Catalog;
import braid.history.EndPositions;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.shard.Shard;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** Where the partitions end that a successor takes up. It numbers their next changes from there. */
final class InheritedEnds {
    /** About what one takes in the entry that begins a successor. */
    static final int BYTES = 10;

    private InheritedEnds() {}

    /**
     * Returns what a shard leaves to the successor for some of its slots, in no order. Only the catalog says where a table's
     * partitions lie. A table that this node's copy lacks may be new, or be brought back by a recovery, so every successor gets its ends.
     */
    static List<Position> of(Shard giver, long from, long to, Catalog catalog) {
        List<PartitionSet> parts = new ArrayList<>();
        catalog.tables().values().forEach(feed -> parts.add(feed.tables().get(0).partitionsIn(from, to)));
        parts.add(PartitionSet.ALL.without(PartitionSet.ofTables(
                catalog.tables().keySet().stream().mapToInt(id -> id).toArray())));
        return giver.logs().endsOf(PartitionSet.union(parts));
    }

    /** Joins what several shards have left. Of two ends of one partition, the later counts. */
    static Bytes join(List<Bytes> left) {
        if (left.size() == 1) {
            return left.get(0);
        }
        Map<Long, Position> latest = new HashMap<>();
        for (Bytes ends : left) {
            EndPositions.decode(ends, PartitionSet.ALL)
                    .forEach(
                            end -> latest.merge(end.partition(), end, BinaryOperator.maxBy(Comparator.naturalOrder())));
        }
        return encode(latest.values());
    }

    static Bytes encode(Collection<Position> ends) {
        return EndPositions.encode(ends.stream().sorted().toList());
    }
}
