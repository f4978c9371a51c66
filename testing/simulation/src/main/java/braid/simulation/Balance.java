package braid.simulation;

import braid.catalog.Catalog;
import braid.catalog.Schema.Member;
import braid.config.NodeConfig.Balancing;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says which runs have shards that follow the load, and checks that those come to rest. */
final class Balance {
    /** Set to true or false, it decides that for every run with moves. */
    static final String PROPERTY = "braid.balancing";

    /** A lull of five minutes then takes 6 s. */
    private static final int SPEED = 50;

    private static final int ENDED_SHARDS_A_NODE = 10;
    private static final long REST_MICROS = 2_000_000;

    private Balance() {}

    /** Returns null for a run without balancing. The weights make a run's writes anything from light to heavy. */
    static @Nullable Balancing scalesIn(long seed) {
        SplittableRandom random = new SplittableRandom(seed * 31);
        Balancing scales = new Balancing(SPEED, 1L << random.nextInt(7, 17), ENDED_SHARDS_A_NODE);
        String forced = System.getProperty(PROPERTY);
        return (forced != null ? Boolean.parseBoolean(forced) : random.nextBoolean()) ? scales : null;
    }

    /** Once the writes have ended, each serving node must get a shard, and then nothing may move. While there is room for
     * ended shards, each replica set must be left with one. */
    static void awaitRest(SimCluster cluster) {
        long[] version = {0};
        long[] since = {0};
        cluster.await(
                "the shards to come to rest",
                () -> {
                    Optional<Catalog> catalog = cluster.leaderOf(Catalog.SHARD)
                            .map(leader -> leader.node().context().catalog());
                    long present =
                            catalog.map(each -> each.shardMap().version()).orElse(-1L);
                    if (present != version[0]) {
                        version[0] = present;
                        since[0] = cluster.world.nowMicros();
                    }
                    return cluster.world.nowMicros() - since[0] >= REST_MICROS
                            && catalog.filter(each -> isInForm(each, cluster)).isPresent();
                },
                cluster::toString);
    }

    /** A node that died before it got a replica is watched by nobody, so it never counts as lost. */
    private static boolean isInForm(Catalog catalog, SimCluster cluster) {
        List<Set<Integer>> sets = catalog.shardMap().now().shards().stream()
                .map(shard -> Set.copyOf(catalog.replicasOf(shard)))
                .toList();
        int ended = catalog.shardMap().ranges().size() - sets.size();
        List<Integer> serving = catalog.members().stream()
                .filter(Member::takesReplicas)
                .map(Member::node)
                .toList();
        Set<Integer> used = sets.stream().flatMap(Set::stream).collect(Collectors.toSet());
        return (Set.copyOf(sets).size() == sets.size() || ended >= ENDED_SHARDS_A_NODE * serving.size())
                && serving.containsAll(used)
                && cluster.members().stream()
                        .map(SimNode::id)
                        .filter(serving::contains)
                        .allMatch(used::contains);
    }
}
