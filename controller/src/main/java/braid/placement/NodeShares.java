package braid.placement;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How many times its share of the writes each node stores, and leads. A node with several small shards hardly feels a hot key in one of
 * them, so it is the nodes that a move must even out, not the shards.
 */
final class NodeShares {
    private record Sum(double load, double capacity) {
        Sum plus(Sum other) {
            return new Sum(load + other.load, capacity + other.capacity);
        }
    }

    private final Map<Integer, Sum> stored = new HashMap<>();
    private final Map<Integer, Sum> led = new HashMap<>();
    private double mostCapacityLed;

    /** Takes a shard's nodes, the leader first. A shard with just its share has a load equal to its capacity. */
    void add(List<Integer> nodes, double load, double capacity) {
        Sum shard = new Sum(load, capacity);
        nodes.forEach(node -> stored.merge(node, shard, Sum::plus));
        mostCapacityLed = Math.max(mostCapacityLed, led.merge(nodes.get(0), shard, Sum::plus).capacity);
    }

    /**
     * Returns the load of a shard's fullest node, in shares. For a shard that is above its own share, leading counts too, where it is beyond
     * the most that any node is meant to lead.
     */
    double of(List<Integer> nodes, boolean isAboveShare) {
        List<Sum> sums =
                nodes.stream().map(node -> requireNonNull(stored.get(node))).toList();
        double fullest = sums.stream().mapToDouble(Sum::load).max().orElseThrow()
                / sums.stream().mapToDouble(Sum::capacity).max().orElseThrow();
        return isAboveShare ? Math.max(fullest, requireNonNull(led.get(nodes.get(0))).load / mostCapacityLed) : fullest;
    }
}
