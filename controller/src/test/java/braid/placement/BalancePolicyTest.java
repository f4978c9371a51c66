package braid.placement;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Schema.Card;
import braid.metadata.UsageMeter.NodeUsage;
import braid.model.Table;
import braid.placement.RangePlanner.OpenShard;
import braid.shard.ShardLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The policy against a model of a cluster, in which a move takes no time. */
class BalancePolicyTest {
    private static final long SLOTS = 12 * Table.SLOTS_PER_SHARD;
    private static final long WEIGHT = 100 * BalancePolicy.QUIET_WEIGHT;

    private final Random random = new Random(1);
    private final BalancePolicy policy = new BalancePolicy();
    private final List<Card> nodes = new ArrayList<>();
    private final List<OpenShard> shards = new ArrayList<>(List.of(new OpenShard(0, 0, SLOTS, List.of(0, 1, 2))));
    private final List<Integer> down = new ArrayList<>();
    private final List<String> reasons = new ArrayList<>();
    private LongSupplier slotOfAWrite = () -> random.nextLong(SLOTS);
    private long weight = WEIGHT;
    private long mostSlots = 2 * SLOTS;
    private boolean mayEvenOut = true;
    private int loopPercent;
    private boolean isBehind;
    private int nextShard = 12;
    private long now;

    @Test
    void growingAndShrinkingTakeOneMoveEach() {
        addNodes(48);
        pass(60);
        assertThat(shards).hasSize(16);
        assertThat(loadsOfNodes()).hasSize(48).allMatch(load -> load > 0.7 && load < 1.25);

        nodes.removeIf(card -> card.node() < 39);
        pass(60);
        assertThat(loadsOfNodes()).hasSize(9).allMatch(load -> load > 0.9 && load < 1.1);
        assertThat(reasons).containsExactly("to give writes to nodes 3-47", "to take writes off nodes 0-38");
    }

    @Test
    void anyNodesInAnyZonesComeToRestWithWritesOnEach() {
        addNodes(3);
        for (int step = 0, next = 3; step < 40; step++) {
            if (nodes.size() > 3 && random.nextInt(3) == 0) {
                nodes.remove(random.nextInt(nodes.size()));
            } else {
                nodes.add(new Card(next++, "", "zone" + random.nextInt(1 + step % 4), "", ""));
            }
            pass(30);
            reasons.clear();
            pass(30);

            assertThat(reasons).isEmpty();
            assertThat(loadsOfNodes()).hasSameSizeAs(nodes);
        }
    }

    @Test
    void aShiftOfTheLoadIsEvenedOutWithinFifteenSecondsAndThenNothingMoves() {
        addNodes(30);
        pass(30);
        for (int shift = 0; shift < 10; shift++) {
            heatUp(random.nextLong(SLOTS * 9 / 10), SLOTS / 20);
            pass(14);
            assertThat(loadsOfNodes()).allMatch(load -> load < 1.3);

            reasons.clear();
            pass(60);
            assertThat(reasons).isEmpty();
        }
    }

    @Test
    void spikesOfAFewSecondsMoveNothing() {
        addNodes(30);
        pass(30);
        reasons.clear();
        LongSupplier usual = slotOfAWrite;
        for (int spike = 0; spike < 10; spike++) {
            heatUp(0, SLOTS / 20);
            pass(6);
            slotOfAWrite = usual;
            pass(4);
        }

        assertThat(reasons).isEmpty();
    }

    @Test
    void aPartitionWithMoreThanAShareGetsAShardAndTheRestIsEven() {
        addNodes(30);
        heatUp(SLOTS / 3, 1);
        pass(60);
        reasons.clear();
        pass(120);

        assertThat(reasons).isEmpty();
        assertThat(loadsOfNodes().stream().filter(load -> load > 0.7))
                .hasSize(3)
                .allMatch(load -> load < 5.2);
    }

    @Test
    void aQuietClusterIsLeftUneven() {
        addNodes(30);
        pass(30);
        reasons.clear();
        weight = BalancePolicy.QUIET_WEIGHT;
        heatUp(0, SLOTS / 20);
        pass(60);

        assertThat(reasons).isEmpty();
    }

    @Test
    void allOfAReplicaSetLeadWhileOneWouldBeTooBusyAndForAWhileAfter() {
        addNodes(3);
        loopPercent = 90;
        pass(14);
        assertThat(shards).map(shard -> shard.nodes().get(0)).containsExactlyInAnyOrder(0, 1, 2);

        loopPercent = 10;
        pass(280);
        assertThat(shards).hasSize(3);
        pass(40);
        assertThat(shards).hasSize(1);
        assertThat(reasons).containsExactly("a shard was too busy", "the load stayed low");
    }

    @Test
    void aFullShardSplitsAtTheFirstReading() {
        addNodes(3);
        pass(10);
        weight = SplitPolicy.FULL_WEIGHT;
        pass(2);

        assertThat(shards).hasSize(12);
        assertThat(shards.stream().filter(shard -> shard.nodes().get(0) == 0)).hasSize(4);
    }

    @Test
    void aHeavyShardSplitsOnlyOnceItIsBehind() {
        addNodes(3);
        weight = 3 * SplitPolicy.HEAVY_WEIGHT;
        pass(60);
        assertThat(shards).hasSize(1);

        isBehind = true;
        pass(2);
        assertThat(shards).hasSize(12);
    }

    @Test
    void aGrowingLoadMakesAllNodesLeadBeforeItIsHeavy() {
        addNodes(3);
        weight = SplitPolicy.GROWING_WEIGHT * 11 / 10;
        pass(600);
        assertThat(shards).hasSize(3);

        weight = SplitPolicy.HEAVY_WEIGHT * 11 / 10;
        pass(2);
        assertThat(shards).hasSize(12);
        assertThat(shards).map(shard -> shard.nodes().get(0)).containsExactly(0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2);
    }

    @Test
    void afterAShortBurstItSoonMergesAgain() {
        addNodes(3);
        pass(10);
        weight = SplitPolicy.FULL_WEIGHT;
        pass(4);
        weight = WEIGHT;
        loopPercent = 50;
        pass(20);

        assertThat(reasons).containsExactly("a shard was too busy", "the load stayed low");
    }

    @Test
    void burstsThatComeAgainKeepTheirShards() {
        addNodes(3);
        for (int burst = 0; burst < 20; burst++) {
            weight = WEIGHT;
            pass(30);
            weight = SplitPolicy.FULL_WEIGHT;
            pass(4);
        }

        assertThat(reasons).containsExactly("a shard was too busy", "the load stayed low", "a shard was too busy");
    }

    @Test
    void shardsThatItFindsStayForFiveQuietMinutes() {
        addNodes(3);
        carryOut(new BalancePolicy.Move(List.of(0), ShardSpread.cut(0, SLOTS, 12, List.of(0, 1, 2)), "as before"));
        weight = 0;
        pass(290);
        assertThat(shards).hasSize(12);

        pass(20);
        assertThat(shards).hasSize(1);
    }

    @Test
    void nothingMergesWhileTooManyEndedShardsAreKept() {
        addNodes(3);
        weight = SplitPolicy.FULL_WEIGHT;
        pass(10);
        weight = 0;
        mayEvenOut = false;
        pass(600);

        assertThat(shards).hasSize(12);
    }

    @Test
    void noShardGetsTooManyPartitionsWhereverTheLoadIs() {
        addNodes(6);
        mostSlots = SLOTS / 7;
        for (int shift = 0; shift < 5; shift++) {
            heatUp(random.nextLong(SLOTS * 9 / 10), SLOTS / 20);
            pass(400);
            assertThat(shards).allMatch(shard -> shard.to() - shard.from() <= mostSlots);

            reasons.clear();
            pass(120);
            assertThat(reasons).isEmpty();
        }
    }

    @Test
    void aShardThatStaysBehindSplitsThoughItsLoopIsIdle() {
        addNodes(3);
        isBehind = true;
        pass(600);

        assertThat(reasons).containsExactly("a shard was too busy");
    }

    @Test
    void warmKeysThatComeAndGoMoveNothingButOneThatStaysDoes() {
        addNodes(48);
        pass(30);
        reasons.clear();
        for (int key = 0; key < 16; key++) {
            long slot = (2 * key + 1) * SLOTS / 32;
            slotOfAWrite = () -> random.nextInt(40) == 0 ? slot : random.nextLong(SLOTS);
            pass(10 + 4 * key);
        }
        assertThat(reasons).isEmpty();

        pass(400);
        assertThat(reasons).hasSize(1);
    }

    @Test
    void aWarmKeyInASmallShardMovesNothingWhileItsNodesAreNearTheirShare() {
        addNodes(7);
        pass(30);
        reasons.clear();
        long slot = shards.stream()
                .min(Comparator.comparingLong(shard -> shard.to() - shard.from()))
                .orElseThrow()
                .from();
        slotOfAWrite = () -> random.nextInt(10) == 0 ? slot : random.nextLong(SLOTS);

        pass(300);

        assertThat(reasons).isEmpty();
        assertThat(loadsOfNodes()).allMatch(load -> load < 1.3);
    }

    @Test
    void aNodeThatDiesAfterJoiningDoesNotKeepWritesFromTheOthers() {
        addNodes(49);
        down.add(21);

        pass(14);

        assertThat(shards).hasSize(16).noneMatch(shard -> shard.nodes().contains(21));
    }

    @Test
    void foundersPartAsTheClusterGrowsInSteps() {
        for (int more : new int[] {3, 3, 140, 500, 266}) {
            addNodes(more);
            pass(8);
        }

        assertThat(shards)
                .hasSize(304)
                .allMatch(
                        shard -> shard.nodes().stream().filter(node -> node < 3).count() <= 1);
    }

    @Test
    void setsDoNotSplitWhileAllNodesAreBusy() {
        addNodes(6);
        loopPercent = 90;

        pass(60);

        assertThat(shards).hasSize(2);
    }

    private void addNodes(int count) {
        IntStream.range(nodes.size(), nodes.size() + count)
                .forEach(node -> nodes.add(new Card(node, "", "zone" + node % 3, "", "")));
    }

    /** Sends half of the writes to some slots. */
    private void heatUp(long from, long slots) {
        slotOfAWrite = () -> random.nextBoolean() ? from + random.nextLong(slots) : random.nextLong(SLOTS);
    }

    private void pass(int seconds) {
        for (long end = now + seconds * 1_000_000L; now < end; now += 2_000_000) {
            long[] writes =
                    LongStream.generate(slotOfAWrite).limit(20_000).sorted().toArray();
            Map<Integer, ShardLoad> loads = new HashMap<>();
            shards.forEach(shard -> loads.put(shard.id(), loadOf(shard, writes)));
            Map<Integer, NodeUsage> usage = new HashMap<>();
            nodes.forEach(card -> usage.put(card.node(), new NodeUsage(16, 0, loopPercent, 0, 0)));
            down.forEach(usage::remove);
            policy.next(new BalancePolicy.Reading(
                            now, nodes, List.copyOf(shards), usage, loads, mayEvenOut, false, mostSlots))
                    .forEach(this::carryOut);
        }
    }

    private ShardLoad loadOf(OpenShard shard, long[] writes) {
        long[] own = Arrays.stream(writes)
                .filter(slot -> slot >= shard.from() && slot < shard.to())
                .toArray();
        return own.length == 0
                ? ShardLoad.idle(shard.id())
                : new ShardLoad(
                        shard.id(),
                        weight * own.length / writes.length,
                        IntStream.rangeClosed(0, 128)
                                .mapToLong(share -> own[share * (own.length - 1) / 128])
                                .toArray(),
                        isBehind);
    }

    private void carryOut(BalancePolicy.Move move) {
        reasons.add(move.reason());
        shards.removeIf(shard -> move.ending().contains(shard.id()));
        move.successors().forEach(next -> shards.add(new OpenShard(nextShard++, next.from(), next.to(), next.nodes())));
        shards.sort(Comparator.comparingLong(OpenShard::from));
        long reached = 0;
        for (OpenShard shard : shards) {
            assertThat(shard.from()).isEqualTo(reached).isLessThan(shard.to());
            reached = shard.to();
        }
        assertThat(reached).isEqualTo(SLOTS);
    }

    /** Returns the writes of each node that has a shard, over the mean. */
    private Collection<Double> loadsOfNodes() {
        long[] writes =
                LongStream.generate(slotOfAWrite).limit(100_000).sorted().toArray();
        Map<Integer, Double> loads = new TreeMap<>();
        for (OpenShard shard : shards) {
            double load = (double) loadOf(shard, writes).weight() / weight * nodes.size() / ReplicaSets.COPIES;
            shard.nodes().forEach(node -> loads.merge(node, load, Double::sum));
        }
        return loads.values();
    }
}
