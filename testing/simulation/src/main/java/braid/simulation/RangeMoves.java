package braid.simulation;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.RangeMove;
import braid.catalog.RangeMove.Successor;
import braid.catalog.Schema;
import braid.link.Futures;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.partition.PartitionLogs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Splits, merges and relocates shards at random, with no regard for what else is going on, and checks what that leaves. */
public final class RangeMoves {
    /** Set to true or false, it decides for every run whether it has moves. */
    static final String PROPERTY = "braid.moves";

    private static final int RUNS_FOR_ONE_WITH_MOVES = 4;

    private final SimCluster cluster;
    private final RandomGenerator random;
    private final Consumer<String> log;

    public RangeMoves(SimCluster cluster, RandomGenerator random, Consumer<String> log) {
        this.cluster = cluster;
        this.random = random;
        this.log = log;
    }

    /** Returns whether a seed's runs have moves. It takes nothing from their own random numbers. */
    static boolean areIn(long seed) {
        String forced = System.getProperty(PROPERTY);
        return forced != null
                ? Boolean.parseBoolean(forced)
                : new SplittableRandom(~seed).nextInt(RUNS_FOR_ONE_WITH_MOVES) == 0;
    }

    /** Has the catalog's leader, if there is one, replace up to three adjacent shards by up to three others. */
    public void moveSome() {
        cluster.leaderOf(Catalog.SHARD)
                .ifPresent(leader -> leader.host.loop().execute(() -> {
                    Catalog catalog = leader.node().context().catalog();
                    List<Integer> open = catalog.shardMap().now().shards();
                    int first = random.nextInt(open.size());
                    List<Integer> ending = open.subList(first, Math.min(open.size(), first + random.nextInt(1, 4)));
                    List<Successor> successors = successorsOf(ending, catalog);
                    log.accept("moving shards %s to %s".formatted(ending, successors));
                    Futures.whenDone(
                            leader.host.loop(),
                            plan(leader, ending, successors),
                            move -> log.accept("planned the move to shard " + move.id()),
                            refusal -> check(
                                    refusal.isRetryable()
                                            || refusal.getMessage().contains("nodes of the cluster"),
                                    "A move was refused",
                                    refusal));
                }));
    }

    /** Returns once the move is on record. */
    public static RangeMove start(SimCluster cluster, List<Integer> ending, List<Successor> successors) {
        SimNode leader = cluster.leaderOf(Catalog.SHARD).orElseThrow();
        return cluster.world.await(
                Futures.retrying(leader.host.loop(), 5_000_000, () -> plan(leader, ending, successors)));
    }

    /** Returns whether no move is under way, and every shard ends where the catalog says. */
    public static boolean areDone(SimCluster cluster) {
        return cluster.leaderOf(Catalog.SHARD)
                .map(leader -> leader.node().context().catalog())
                .filter(catalog -> catalog.all(RangeMove.UNDER_WAY, "").isEmpty())
                .filter(catalog -> catalog.shardMap().ranges().stream()
                        .allMatch(range -> cluster.leaderOf(range.shard())
                                .filter(node -> SimCluster.shardOn(node, range.shard())
                                                .span()
                                                .end()
                                        == range.until())
                                .isPresent()))
                .isPresent();
    }

    /** Checks that each slot has one open shard, and that each shard's changes lie within its slots and its stamps. */
    public static void verify(SimCluster cluster) {
        Catalog catalog =
                cluster.leaderOf(Catalog.SHARD).orElseThrow().node().context().catalog();
        ShardMap map = catalog.shardMap();
        long reached = 0;
        for (ShardRange range : map.ranges().stream()
                .filter(ShardRange::isOpen)
                .sorted(Comparator.comparingLong(ShardRange::from))
                .toList()) {
            check(range.from() == reached, "Some slots have two shards, or none", map);
            reached = range.to();
        }
        check(reached == catalog.foundingShards() * Table.SLOTS_PER_SHARD, "The last slots have no shard", map);
        for (ShardRange range : map.ranges()) {
            cluster.await("a leader", () -> cluster.leaderOf(range.shard()).isPresent(), cluster::toString);
            SimNode leader = cluster.leaderOf(range.shard()).orElseThrow();
            PartitionLogs logs = SimCluster.shardOn(leader, range.shard()).logs();
            for (Position end : logs.endsOf(PartitionSet.ALL)) {
                Table table = catalog.table(PartitionIds.table(end.partition()));
                check(end.stamp() <= range.until(), "A shard has a change after its end", range, end);
                check(
                        table == null || range.contains(table.slotOf(PartitionIds.partition(end.partition()))),
                        "A shard has another's partition",
                        range,
                        end);
            }
        }
    }

    private static CompletableFuture<RangeMove> plan(SimNode leader, List<Integer> ending, List<Successor> successors) {
        return leader.node()
                .control()
                .editor()
                .decide(draft -> leader.node().control().mover().plan(draft, ending, successors, "a test"));
    }

    private List<Successor> successorsOf(List<Integer> ending, Catalog catalog) {
        long from = requireNonNull(catalog.shardMap().range(ending.get(0))).from();
        long end = requireNonNull(catalog.shardMap().range(ending.get(ending.size() - 1)))
                .to();
        List<Successor> successors = new ArrayList<>();
        for (int left = random.nextInt(1, 4); from < end; left--) {
            long to = left == 1 ? end : random.nextLong(from, end) + 1;
            List<Integer> nodes = new ArrayList<>(catalog.members().stream()
                    .filter(Schema.Member::takesReplicas)
                    .map(Schema.Member::node)
                    .toList());
            Collections.shuffle(nodes, new Random(random.nextLong()));
            successors.add(new Successor(
                    from,
                    to,
                    List.copyOf((nodes.size() < 3 ? catalog.replicasOf(ending.get(0)) : nodes).subList(0, 3))));
            from = to;
        }
        return successors;
    }
}
