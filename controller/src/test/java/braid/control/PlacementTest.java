package braid.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Schema.Card;
import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.placement.PlacementPlanner;
import braid.placement.ReplicaSets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first placement and the planner, with every move arriving at once. */
class PlacementTest {
    private final Map<Integer, Member> members = new TreeMap<>();
    private final Map<Integer, Holding> holdings = new TreeMap<>();
    private int copied;

    @ParameterizedTest
    @CsvSource({"48,3", "48,1", "48,4", "7,1", "8,1", "50,3", "1000,3", "1000,1"})
    void newClusterHasFewPeersEvenLeadersAndNothingToMove(int nodes, int zones) {
        form(nodes, node -> "z" + node % zones);

        assertThat(members.keySet()).allMatch(node -> peersOf(node) <= (nodes % 3 == 0 ? 2 : 4));
        assertThat(members.keySet()).allMatch(node -> nodes < 12 ? leads(node) == 2 : bundlesLed(node) <= 1);
        assertThat(holdings.values()).allMatch(holding -> zonesOf(holding) == Math.min(3, zones));
        settle();
        assertThat(copied).isLessThanOrEqualTo(nodes % 3 == 0 || zones == 1 ? 0 : 12);
    }

    @Test
    void eachReplicaSetOfALargeClusterHasOneLeaderAndTheZonesTakeTurns() {
        form(45, node -> "z" + node % 3);

        assertOneLeaderForEachSetOfNodes();
        assertThat(List.of(0, 1, 2))
                .allMatch(zone -> members.keySet().stream()
                                .filter(node -> node % 3 == zone)
                                .mapToLong(this::leads)
                                .sum()
                        == 30);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void nodesAddedInThreesBecomeReplicaSetsOfTheirOwn(int added) {
        form(48, node -> "z" + node % 3);
        IntStream.range(48, 48 + added).forEach(node -> join(node, "z" + node % 3));
        settle();

        assertThat(members.keySet()).allMatch(node -> peersOf(node) == 2 && load(node) >= 5);
        assertOneLeaderForEachSetOfNodes();
    }

    @Test
    void zonesAreRespectedHoweverNodesAreNumberedOrSpread() {
        form(12, node -> node < 8 ? "big" : node < 10 ? "b" : "c");

        assertThat(holdings.values()).allMatch(holding -> zonesOf(holding) == 3);
    }

    @Test
    void spareNodeTakesOverAllOfALostOneAndKeepsTheReplicaSetWhole() {
        form(48, node -> "z" + node % 3);
        join(48, "z1");
        lose(10);
        settle();

        assertThat(copied).isEqualTo(6);
        assertThat(peersOf(48)).isEqualTo(2);
    }

    @Test
    void onlyAFewCopiesRunAtOnce() {
        form(48, node -> "z" + node % 3);
        IntStream.range(0, 16).forEach(replicaSet -> lose(3 * replicaSet));

        List<Holding> first = plan();
        first.forEach(holding -> holdings.put(holding.shard(), holding));

        assertThat(first).hasSizeBetween(1, 8);
        assertThat(plan()).isEmpty();
    }

    @Test
    void shardWithoutAMajorityDoesNotHoldUpOtherRepairs() {
        form(9, node -> "z" + node % 3);
        IntStream.of(0, 1, 5).forEach(this::lose);

        List<Holding> moves = new PlacementPlanner(
                        members.values(), holdings.values(), node -> true, shard -> shard >= 6, node -> false, Set.of())
                .plan();

        assertThat(moves).isNotEmpty().allMatch(holding -> holding.shard() >= 6);
    }

    @Test
    void shardThatLacksCopiesGivesUpNoneToEvenOutTheLoad() {
        // After a recovery from node 1, node 0 came back first. Node 2 is busy receiving, so repairs wait for it.
        IntStream.range(0, 3).forEach(node -> join(node, "z" + node));
        IntStream.range(0, 2)
                .forEach(shard -> holdings.put(shard, new Holding(shard, List.of(1, 0), List.of(1, 0, 2))));
        holdings.put(2, Holding.at(2, List.of(1, 0)));
        IntStream.range(3, 12).forEach(shard -> holdings.put(shard, Holding.at(shard, List.of(1))));

        assertThat(plan()).allMatch(holding -> holding.wanted().containsAll(holding.replicas()));

        holdings.replaceAll((shard, holding) -> Holding.at(shard, holding.wanted()));
        settle();
        assertThat(holdings.values()).allMatch(holding -> zonesOf(holding) == 3);
        assertThat(copied).isEqualTo(1 + 9 * 2);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void anyComingAndGoingEndsWithThreeZonesEvenLoadAndFewPeers(long seed) {
        Random random = new Random(seed);
        form(30, node -> "z" + node % 3);
        for (int step = 0; step < 20; step++) {
            if (random.nextBoolean()) {
                join(members.size(), "z" + random.nextInt(3));
            } else {
                lose(random.nextInt(members.size()));
            }
            settle();

            assertOneLeaderForEachSetOfNodes();
            List<Member> serving =
                    members.values().stream().filter(Member::takesReplicas).toList();
            assertThat(holdings.values()).allMatch(holding -> zonesOf(holding) == 3);
            assertThat(members.values()).allMatch(member -> member.takesReplicas() || load(member.node()) == 0);
            for (Member one : serving) {
                assertThat(peersOf(one.node())).isLessThanOrEqualTo(14);
                assertThat(bundlesLed(one.node())).isLessThanOrEqualTo(3);
                assertThat(serving)
                        .filteredOn(
                                other -> other.card().zone().equals(one.card().zone()))
                        .allMatch(other -> load(one.node()) - load(other.node()) <= 1);
            }
        }
    }

    private void form(int nodes, IntFunction<String> zone) {
        IntStream.range(0, nodes).forEach(node -> join(node, zone.apply(node)));
        ReplicaSets.place(members.values().stream().map(Member::card).toList(), 2 * nodes)
                .forEach(holding -> holdings.put(holding.shard(), holding));
    }

    private void join(int node, String zone) {
        members.put(node, new Member(new Card(node, "", zone, "", ""), Duty.SERVING, false));
    }

    private void lose(int node) {
        members.put(node, new Member(requireNonNull(members.get(node)).card(), Duty.SERVING, true));
    }

    private List<Holding> plan() {
        return new PlacementPlanner(
                        members.values(), holdings.values(), node -> true, shard -> true, node -> false, Set.of())
                .plan();
    }

    private void settle() {
        int rounds = 0;
        for (List<Holding> changes = plan(); !changes.isEmpty(); changes = plan()) {
            assertThat(++rounds).isLessThan(200);
            for (Holding holding : changes) {
                copied += holding.isMoving() ? 1 : 0;
                holdings.put(holding.shard(), Holding.at(holding.shard(), holding.wanted()));
            }
        }
    }

    private Stream<Holding> heldBy(int node) {
        return holdings.values().stream().filter(holding -> holding.replicas().contains(node));
    }

    private long load(int node) {
        return heldBy(node).count();
    }

    private long leads(int node) {
        return heldBy(node).filter(holding -> holding.replicas().get(0) == node).count();
    }

    private long bundlesLed(int node) {
        return heldBy(node)
                .map(Holding::replicas)
                .filter(replicas -> replicas.get(0) == node)
                .distinct()
                .count();
    }

    private void assertOneLeaderForEachSetOfNodes() {
        assertThat(holdings.values().stream().map(Holding::replicas).distinct().map(TreeSet::new))
                .doesNotHaveDuplicates();
    }

    private long peersOf(int node) {
        return heldBy(node)
                        .flatMap(holding -> holding.replicas().stream())
                        .distinct()
                        .count()
                - 1;
    }

    private long zonesOf(Holding holding) {
        return holding.replicas().stream()
                .map(node -> requireNonNull(members.get(node)).card().zone())
                .distinct()
                .count();
    }
}
