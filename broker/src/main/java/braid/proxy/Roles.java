package braid.proxy;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The nodes that serve one district. No node has two roles, unless the district is too small for that. */
record Roles(
        List<Integer> heads,
        List<Integer> entrances,
        List<Integer> junctions,
        List<Integer> proxies,
        List<Integer> relays) {
    /** Each costs a message a tick to every leader, so there is only one for each zone. */
    private static final int PROXIES = 3;

    private static final int JUNCTIONS = 3;
    /** Most of an entrance's messages are its writers', so more entrances share the work and add little. */
    private static final int ENTRANCES = 6;

    private static final int HEADS = 3;

    /**
     * Gives the writers' roles to third replicas first: no commit waits for those, and they are the last to take over
     * from a leader.
     *
     * @param replicas the nodes of each of the district's shards, leader first
     */
    static Roles cast(List<List<Integer>> replicas, boolean hasEntrances) {
        Set<Integer> leaders = holders(replicas, 0);
        Set<Integer> followers = holders(replicas, 2);
        followers.addAll(holders(replicas, 1));
        List<Integer> queue = List.copyOf(followers);
        List<Integer> proxies = take(queue, 0, PROXIES);
        List<Integer> junctions = take(queue, PROXIES, hasEntrances ? JUNCTIONS : 0);
        List<Integer> entrances = take(queue, PROXIES + JUNCTIONS, hasEntrances ? ENTRANCES : 0);
        List<Integer> free = queue.stream()
                .skip(proxies.size() + junctions.size() + entrances.size())
                .filter(node -> !leaders.contains(node))
                .toList();
        // The whole district has links to its head, so that is not one of the nodes that have many anyway.
        List<Integer> heads =
                Stream.concat(free.stream(), proxies.stream()).limit(HEADS).toList();
        List<Integer> all =
                Stream.concat(leaders.stream(), queue.stream()).distinct().toList();
        return new Roles(heads, entrances, junctions, proxies, free.size() < leaders.size() ? all : free);
    }

    List<Integer> at(Stop stop) {
        return switch (stop) {
            case ENTRANCE -> entrances;
            case JUNCTION -> junctions;
            case PROXY -> proxies;
        };
    }

    /** Returns the nodes that have this place, or else the last, among the replicas of the shards, last shard first. */
    private static Set<Integer> holders(List<List<Integer>> replicas, int place) {
        Set<Integer> nodes = new LinkedHashSet<>();
        for (int shard = replicas.size() - 1; shard >= 0; shard--) {
            List<Integer> ofShard = replicas.get(shard);
            if (!ofShard.isEmpty()) {
                nodes.add(ofShard.get(Math.min(place, ofShard.size() - 1)));
            }
        }
        return nodes;
    }

    /** Returns up to so many from a place on, or from the front again if none is left. */
    private static List<Integer> take(List<Integer> queue, int from, int count) {
        return queue.stream().skip(from < queue.size() ? from : 0).limit(count).toList();
    }
}
