package braid.placement;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Decides which replicas move next. First it restores three copies in different zones, then it evens out the replicas,
 * and when nothing moves any more, the preferred leaders. Only a few replicas are copied at once.
 */
public final class PlacementPlanner {
    public static final String WORKER = "planner";

    private static final int COPIES_TO_ONE_NODE = 2;
    private static final int MIN_COPIES_IN_ALL = 4;
    private static final int NODES_PER_COPY = 6;

    /** Each new peer costs messages on every tick, so a node that has none to add may carry this many more replicas. */
    private static final int NEW_PEER_COST = 1;

    private static final int NONE = -1;

    public record Copy(int shard, int node) {}

    private record Offer(Holding holding, int giver) {}

    private final Map<Integer, Member> members = new HashMap<>();
    private final Map<Integer, Holding> holdings = new TreeMap<>();
    private final IntPredicate isFit;
    private final IntPredicate isLed;
    private final IntPredicate hasFailed;
    private final Set<Copy> stalled;

    /** The nodes that can take replicas now. */
    private final List<Integer> takers;

    /** By node, the shards that it will hold once nothing moves, without the catalog. */
    private final Map<Integer, Set<Integer>> shardsOf = new HashMap<>();

    private final Map<Integer, Integer> incoming = new HashMap<>();
    private final List<Holding> changes = new ArrayList<>();
    private Map<Integer, Long> mostReplicas = Map.of();
    private int moving;

    /**
     * Makes a planner for one round.
     *
     * @param isFit whether a node is up and can save a copy
     * @param isLed whether a shard has a leader, and history that can be copied
     * @param hasFailed whether a copy to a node has lately come to a stop. The node may seem fit again once that copy is given up.
     * @param stalled the copies to give up
     */
    public PlacementPlanner(
            Collection<Member> members,
            Collection<Holding> holdings,
            IntPredicate isFit,
            IntPredicate isLed,
            IntPredicate hasFailed,
            Set<Copy> stalled) {
        this.stalled = stalled;
        this.hasFailed = hasFailed;
        this.isFit = isFit;
        this.isLed = isLed;
        members.forEach(member -> this.members.put(member.node(), member));
        takers = this.members.keySet().stream()
                .filter(node -> isServing(node) && isFit.test(node))
                .sorted()
                .toList();
        holdings.forEach(this::enter);
    }

    /** Has it give no further replica to a node that has its number of them. */
    PlacementPlanner within(Map<Integer, Long> mostByNode) {
        mostReplicas = mostByNode;
        return this;
    }

    /** Returns only the changes that restore three copies in different zones. */
    List<Holding> repairs() {
        List.copyOf(holdings.values()).forEach(this::repair);
        return changes;
    }

    /** Returns the holdings to change. */
    public List<Holding> plan() {
        repairs();
        int least = leastLoad(takers);
        // Usually there are few, and then a round is quick however many nodes could take from them.
        List<Integer> givers =
                takers.stream().filter(node -> load(node) >= least + 2).toList();
        for (int taker :
                takers.stream().sorted(Comparator.comparingInt(this::load)).toList()) {
            boolean offered = !hasFailed.test(taker);
            while (offered && hasRoomForMove() && canReceive(taker) && hasHeapForMore(taker)) {
                offered = shareWholeOrPart(taker, offersTo(taker, givers));
            }
        }
        return moving > 0 || !changes.isEmpty()
                ? changes
                : PreferredLeaders.evenOut(holdings.values(), takers, members.size());
    }

    private void repair(Holding holding) {
        List<Integer> nodes = holding.wanted();
        int leaving = nodes.stream()
                .filter(node ->
                        !isServing(node) || (holding.isMoving() && stalled.contains(new Copy(holding.shard(), node))))
                .min(Comparator.comparing(this::isServing))
                .orElse(NONE);
        boolean lacksCopy = leaving != NONE || nodes.size() < ReplicaSets.COPIES;
        boolean mayStart = holding.isMoving() ? leaving != NONE : hasRoomForMove();
        if (!mayStart || !isLed.test(holding.shard())) {
            return;
        }
        if (!lacksCopy) {
            leaving = lastInSharedZone(nodes);
            if (leaving == NONE || !nodes.stream().allMatch(isFit::test)) {
                return;
            }
        }
        List<Integer> staying = without(nodes, leaving);
        int successor = successor(staying, nodes, holding.shard());
        if (successor != NONE
                && (lacksCopy || (inZoneOf(successor, staying) == 0 && !hasFailed.test(successor)))
                && canReceive(successor)) {
            start(holding, leaving, successor);
        }
    }

    private int successor(List<Integer> staying, List<Integer> present, int shard) {
        return takers.stream()
                .filter(node -> !present.contains(node) && (shard == Catalog.SHARD || hasHeapForMore(node)))
                .min(Comparator.<Integer, Boolean>comparing(hasFailed::test)
                        .thenComparingLong(node -> inZoneOf(node, staying))
                        .thenComparingLong(node -> load(node) + NEW_PEER_COST * newPeers(node, staying))
                        .thenComparingInt(node -> distance(node, shard)))
                .orElse(NONE);
    }

    /** Returns the replicas on nodes that have at least two more than this one. */
    private List<Offer> offersTo(int taker, List<Integer> givers) {
        int enough = load(taker) + 2;
        List<Offer> offers = new ArrayList<>();
        for (int giver : givers) {
            if (load(giver) >= enough) {
                shardsOf(giver).forEach(shard -> offers.add(new Offer(requireNonNull(holdings.get(shard)), giver)));
            }
        }
        return offers;
    }

    /**
     * Three nodes that all lack replicas become a replica set and take whole shards, which leaves every other replica
     * set whole.
     */
    private boolean shareWholeOrPart(int taker, List<Offer> offers) {
        List<Holding> crowded = offers.stream()
                .filter(offer -> offer.giver == offer.holding.replicas().get(0))
                .map(Offer::holding)
                .filter(holding -> leastLoad(holding.replicas()) >= load(taker) + 2 && isSettled(holding))
                .sorted(Comparator.comparingInt(Holding::shard))
                .toList();
        if (crowded.isEmpty()) {
            return share(taker, offers);
        }
        List<Integer> replicaSet = replicaSetAround(taker);
        int enough = replicaSet.stream().mapToInt(this::load).max().orElseThrow() + 2;
        long zones = zones(replicaSet);
        Holding whole = crowded.stream()
                .filter(holding -> leastLoad(holding.replicas()) >= enough && zones(holding.replicas()) <= zones)
                .min(Comparator.<Holding>comparingInt(holding -> -holding.replicas().stream()
                                .mapToInt(this::load)
                                .sum())
                        .thenComparingInt(holding -> distance(taker, holding.shard())))
                .orElse(null);
        if (whole == null || replicaSet.stream().anyMatch(node -> hasFailed.test(node) || !hasHeapForMore(node))) {
            return share(taker, offers);
        }
        boolean ready = replicaSet.stream().allMatch(this::canReceive);
        if (ready) {
            start(whole, replicaSet);
        }
        return ready;
    }

    private List<Integer> replicaSetAround(int taker) {
        List<Integer> replicaSet = new ArrayList<>(List.of(taker));
        while (replicaSet.size() < Math.min(ReplicaSets.COPIES, takers.size())) {
            replicaSet.add(takers.stream()
                    .filter(node -> !replicaSet.contains(node))
                    .min(Comparator.<Integer>comparingLong(node -> inZoneOf(node, replicaSet))
                            .thenComparingLong(node -> load(node) + NEW_PEER_COST * newPeers(node, replicaSet)))
                    .orElseThrow());
        }
        return replicaSet;
    }

    /** Moves a replica to a node from the fullest that has at least two more, if the zones allow. */
    private boolean share(int taker, List<Offer> offers) {
        Offer best = offers.stream()
                .filter(offer -> mayGive(offer.holding, offer.giver, taker))
                .min(Comparator.<Offer>comparingInt(offer -> -load(offer.giver))
                        .thenComparingLong(offer -> newPeers(taker, without(offer.holding.replicas(), offer.giver)))
                        .thenComparingInt(offer -> distance(taker, offer.holding.shard())))
                .orElse(null);
        if (best != null) {
            start(best.holding, best.giver, taker);
        }
        return best != null;
    }

    private boolean mayGive(Holding holding, int giver, int taker) {
        List<Integer> staying = without(holding.replicas(), giver);
        return isSettled(holding)
                && !holding.replicas().contains(taker)
                && inZoneOf(taker, staying) <= inZoneOf(giver, staying);
    }

    /** Only such a shard moves to even out the load. One that lacks copies would give up a copy that it needs. */
    private boolean isSettled(Holding holding) {
        return holding.shard() != Catalog.SHARD
                && !holding.isMoving()
                && holding.replicas().size() >= ReplicaSets.COPIES
                && isLed.test(holding.shard())
                && holding.replicas().stream().allMatch(node -> isServing(node) && isFit.test(node));
    }

    /** The successor takes the place of the one that leaves, also as the preferred leader. */
    private void start(Holding holding, int leaving, int successor) {
        List<Integer> target = new ArrayList<>(holding.wanted());
        if (leaving == NONE) {
            target.add(successor);
        } else {
            target.set(target.indexOf(leaving), successor);
        }
        start(holding, target);
    }

    private void start(Holding holding, List<Integer> target) {
        holding.wanted().forEach(node -> shardsOf(node).remove(holding.shard()));
        // An earlier target may have become a voter, so it counts as a replica until the shard has arrived.
        Holding next = new Holding(holding.shard(), holding.nodes(), target);
        enter(next);
        changes.add(next);
    }

    private void enter(Holding holding) {
        holdings.put(holding.shard(), holding);
        if (holding.shard() != Catalog.SHARD) {
            holding.wanted().forEach(node -> shardsOf(node).add(holding.shard()));
        }
        // A move that waits for a majority or for a dead target copies nothing, and must not block the others.
        if (holding.isMoving() && isLed.test(holding.shard())) {
            for (int node : holding.target()) {
                if (!holding.replicas().contains(node)
                        && isFit.test(node)
                        && !stalled.contains(new Copy(holding.shard(), node))) {
                    incoming.merge(node, 1, Integer::sum);
                    moving++;
                }
            }
        }
    }

    private boolean hasRoomForMove() {
        return moving < Math.max(MIN_COPIES_IN_ALL, members.size() / NODES_PER_COPY);
    }

    private boolean canReceive(int node) {
        return incoming.getOrDefault(node, 0) < COPIES_TO_ONE_NODE;
    }

    private boolean hasHeapForMore(int node) {
        return load(node) < mostReplicas.getOrDefault(node, Long.MAX_VALUE);
    }

    private boolean isServing(int node) {
        Member member = members.get(node);
        return member != null && member.takesReplicas();
    }

    private int lastInSharedZone(List<Integer> nodes) {
        return nodes.stream()
                .filter(node -> inZoneOf(node, nodes) > 1)
                .reduce((first, last) -> last)
                .orElse(NONE);
    }

    private long inZoneOf(int node, List<Integer> nodes) {
        String zone = zoneOf(node);
        long count = 0;
        for (int other : nodes) {
            count += zoneOf(other).equals(zone) ? 1 : 0;
        }
        return count;
    }

    private long zones(List<Integer> nodes) {
        return nodes.stream().map(this::zoneOf).distinct().count();
    }

    private String zoneOf(int node) {
        Member member = members.get(node);
        return member == null ? "" : member.card().zone();
    }

    private long newPeers(int node, List<Integer> others) {
        return others.stream()
                .filter(other -> Collections.disjoint(shardsOf(node), shardsOf(other)))
                .count();
    }

    /** Neighbouring shards share streams and proxies, so a node does best to hold those near its own. */
    private int distance(int node, int shard) {
        return shardsOf(node).stream()
                .mapToInt(own -> Math.abs(own - shard))
                .min()
                .orElse(0);
    }

    private int leastLoad(List<Integer> nodes) {
        int least = Integer.MAX_VALUE - 2;
        for (int node : nodes) {
            least = Math.min(least, load(node));
        }
        return least;
    }

    private int load(int node) {
        return shardsOf(node).size();
    }

    private Set<Integer> shardsOf(int node) {
        return shardsOf.computeIfAbsent(node, key -> new TreeSet<>());
    }

    private static List<Integer> without(List<Integer> nodes, int removed) {
        return nodes.stream().filter(node -> node != removed).toList();
    }
}
