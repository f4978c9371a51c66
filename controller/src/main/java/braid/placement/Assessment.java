package braid.placement;

import static java.util.stream.Collectors.joining;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Card;
import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.config.NodeConfig;
import braid.metadata.Census;
import braid.metadata.ControlProtocol.Losses;
import braid.model.Feed;
import braid.model.Words;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.protocol.AdminProtocol.Stalled;
import braid.replication.Replica;
import braid.replication.ReplicaStatus;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what the nodes report with what the catalog wants, and says what differs. */
public final class Assessment {
    /** How the problem of lost tables begins, and how it ends. */
    public static final String LOST_TABLES = "The catalog has lost these tables: ";

    public static final String SALVAGE_TABLES =
            "Stop a node of each for a moment, and get the changes out with 'braid node salvage FOLDER --all'."
                    + " Then give them up with 'braid cluster set --retention DURATION --force'.";

    /** How the problems of a node's lost changes begin. The remedy follows the first sentence. */
    public static final String LOST_CHANGES = "Lost changes are on ";

    /** How the problem of a node that others reach, but that does not reach them all, ends. */
    public static final String CUT_OFF = " does not reach all shards, and sends its clients away.";

    /** How the problem ends of an answering node that hears few others. */
    public static final String ASK_ANOTHER = "may be the one that is cut off: ask another with --server.";

    private static final int FILES_NAMED = 3;

    private final CatalogCopy catalog;
    /** Whether the catalog's leader has confirmed the copy. If not, any node may have been given replicas since. */
    private final boolean current;

    private final Census census;
    /** How many replicas a shard should have, with the nodes that there are. */
    private final long copies;

    /** And in how many zones. */
    private final long zones;

    private final List<String> problems = new ArrayList<>();

    /** Shards that have the same trouble share a sentence. */
    private final Map<String, List<Integer>> shardsByTrouble = new LinkedHashMap<>();

    private final Map<Integer, List<Integer>> neededBy = new HashMap<>();
    private final Map<Integer, Integer> held = new HashMap<>();
    private final Map<Integer, Integer> led = new HashMap<>();
    private @Nullable Map<Integer, List<Stalled>> streamsByShard;

    private Assessment(CatalogCopy catalog, boolean current, Census census) {
        this.catalog = catalog;
        this.current = current;
        this.census = census;
        this.copies = Math.min(
                ReplicaSets.COPIES,
                catalog.members().stream().filter(Member::takesReplicas).count());
        this.zones = Math.min(copies, zonesOf(catalog.members().stream().filter(Member::takesReplicas)));
    }

    private static long zonesOf(Stream<Member> members) {
        return members.map(member -> member.card().zone()).distinct().count();
    }

    /** {@code unformed} says what a new cluster waits for, and is null for any other. */
    public static ClusterStatus of(
            CatalogCopy catalog, boolean current, Census census, NodeConfig asked, @Nullable String unformed) {
        return new Assessment(catalog, current, census).assess(asked, unformed);
    }

    public static String whyHeld(CatalogCopy catalog) {
        if (catalog.hasNamedRestore()) {
            return "held until the restore is recorded, which takes a leader in every shard.";
        }
        return "held "
                + (catalog.epoch() == 0
                        ? ""
                        : "until a recovered catalog has its lost records back, or if this lasts, ")
                + "after a start from copied folders that were given no name. Stop all nodes, put the backup in place"
                + " again, and run 'braid node restore' on each. Or, if no node has run on a newer folder since, run"
                + " 'braid cluster recover --restored --force'.";
    }

    /** Returns, by shard, the streams that cannot advance without it. */
    public static Map<Integer, List<Stalled>> streamsByShard(Catalog catalog) {
        Map<Integer, List<Stalled>> byShard = new HashMap<>();
        for (Feed feed : catalog.feeds()) {
            Map<Integer, List<Integer>> streams = new HashMap<>();
            List<BitSet> shardsOf =
                    Stream.generate(BitSet::new).limit(feed.streams()).toList();
            feed.markShards(feed.layout(), catalog.shardMap(), shardsOf::get);
            for (int stream = 0; stream < feed.streams(); stream++) {
                shardsOf.get(stream).set(catalog.shardMap().now().shardAt(feed.homeSlot(stream)));
                for (int shard : shardsOf.get(stream).stream().toArray()) {
                    streams.computeIfAbsent(shard, key -> new ArrayList<>()).add(stream);
                }
            }
            streams.forEach((shard, list) ->
                    byShard.computeIfAbsent(shard, key -> new ArrayList<>()).add(new Stalled(feed.name(), list)));
        }
        return byShard;
    }

    private ClusterStatus assess(NodeConfig asked, @Nullable String unformed) {
        if (catalog.nodes() > 0 && 2 * census.reports().size() <= catalog.nodes()) {
            problems.add("Node %d, which gave this answer, hears from only %d of %d nodes. It %s"
                    .formatted(asked.id(), census.reports().size(), catalog.nodes(), ASK_ANOTHER));
        }
        if (unformed != null) {
            problems.add(unformed);
        } else if (catalog.settings() == null) {
            problems.add("The cluster has no retention yet, and trims nothing. It takes one from its nodes' files once"
                    + " they are up, or from 'braid cluster set'.");
        }
        List<ShardStatus> shards = catalog.holdings().stream().map(this::assess).toList();
        List<NodeStatus> nodes = catalog.members().stream().map(this::assess).toList();
        shardsByTrouble.forEach((trouble, which) -> problems.add(name(which) + ": " + trouble));
        TableRoom.shortageIn(catalog, census.reports()).ifPresent(problems::add);
        // Programs wait for health, and neither a lost table nor a lost file keeps them from working.
        boolean healthy = problems.isEmpty();
        List<Integer> lost = census.lostTables(catalog);
        if (!lost.isEmpty()) {
            problems.add(LOST_TABLES + lost.stream().map(id -> "#" + id).collect(joining(", "))
                    + ". The shards that have their changes trim nothing. " + SALVAGE_TABLES);
        }
        census.reports().forEach(report -> assess(report.node(), report.losses()));
        boolean available =
                catalog.charter().formed() && catalog.shardIds().stream().allMatch(this::takesWrites);
        return new ClusterStatus(
                catalog.cluster(),
                available,
                healthy,
                nodes,
                shards,
                problems,
                catalog.settings(),
                RecentMoves.of(catalog),
                AdoptedVersion.in(catalog),
                List.of());
    }

    private void assess(int node, Losses losses) {
        List<String> files = losses.files();
        if (!files.isEmpty()) {
            String more = files.size() > FILES_NAMED ? " and %d more".formatted(files.size() - FILES_NAMED) : "";
            problems.add(LOST_CHANGES
                    + "node %d, in %s%s. Run 'braid node salvage FOLDER/lost.*' there, and then delete those files."
                            .formatted(node, files.stream().limit(FILES_NAMED).collect(joining(", ")), more));
        }
        if (!losses.unsaved().isEmpty()) {
            problems.add(LOST_CHANGES
                    + "node %d, which sets %s aside until it can save them in a file. %s"
                            .formatted(node, Words.shards(losses.unsaved()), losses.obstacle()));
        } else if (!losses.setAside().isEmpty()) {
            problems.add("Node %d has set %s aside, and is yet to save what the cluster lacks there."
                    .formatted(node, Words.shards(losses.setAside())));
        }
    }

    private boolean takesWrites(int shard) {
        ReplicaStatus leader = census.leaderOf(shard);
        return leader != null
                && !census.isHeld(shard)
                && leader.members().hasMajority(node -> census.canSave(node) && keepsUp(leader, node));
    }

    private NodeStatus assess(Member member) {
        Card card = member.card();
        int node = card.node();
        if (!census.isUp(node)) {
            problems.add(
                    member.lost()
                            ? "Node %d is lost. Start it, or retire it with 'braid node remove %d'."
                                    .formatted(node, node)
                            : "Node %d at %s is down.".formatted(node, card.address()));
        } else if (census.isDiskFull(node)) {
            problems.add("The disk of node %d is full. Free some space, or drain the node.".formatted(node));
        } else if (census.isDiskHung(node)) {
            problems.add("The disk of node %d has not finished a write for seconds. Check it, or drain the node."
                    .formatted(node));
        } else if (census.isCutOff(node)) {
            problems.add("Node " + node + CUT_OFF);
        }
        return new NodeStatus(
                node,
                card.address(),
                card.http(),
                card.kafka(),
                card.zone(),
                census.isUp(node),
                member.duty() == Duty.DRAINING,
                member.lost(),
                census.isDiskFull(node),
                held.getOrDefault(node, 0),
                led.getOrDefault(node, 0),
                neededBy.getOrDefault(node, current ? List.of() : List.of(Catalog.SHARD)),
                catalog.ignoredIn(card),
                census.isDiskHung(node) && !census.isDiskFull(node),
                census.versionOf(node),
                census.workOf(node));
    }

    private ShardStatus assess(Holding holding) {
        int shard = holding.shard();
        ReplicaStatus leader = census.leaderOf(shard);
        List<Integer> waitingFor = leader == null ? blockersOf(holding) : laggardsOf(holding, leader);
        String trouble = troubleOf(holding, leader, waitingFor);
        if (trouble != null) {
            shardsByTrouble.computeIfAbsent(trouble, key -> new ArrayList<>()).add(shard);
        }
        for (int node : holding.nodes()) {
            held.merge(node, shard == Catalog.SHARD ? 0 : 1, Integer::sum);
            if (leader == null || !survives(leader, node)) {
                neededBy.computeIfAbsent(node, key -> new ArrayList<>()).add(shard);
            }
        }
        if (leader == null) {
            return new ShardStatus(
                    shard,
                    Replica.NO_LEADER,
                    holding.replicas(),
                    holding.target(),
                    waitingFor,
                    stalledBy(shard),
                    catalog.shardMap().isOpen(shard));
        }
        led.merge(leader.leader(), shard == Catalog.SHARD ? 0 : 1, Integer::sum);
        return new ShardStatus(
                shard,
                leader.leader(),
                holding.replicas(),
                holding.target(),
                waitingFor,
                List.of(),
                catalog.shardMap().isOpen(shard));
    }

    /** A leader may not have noticed yet that a follower is down. And a node that is silent now may only have stalled. */
    private boolean survives(ReplicaStatus leader, int stopped) {
        List<Integer> voters = leader.members().voters();
        List<Integer> rest = voters.stream()
                .filter(node -> node != stopped && isSound(leader, node) && census.canSave(node))
                .toList();
        return rest.size() - cutAmong(rest).size() > voters.size() / 2;
    }

    /** Returns those of some nodes that are out of touch with another of them. */
    private List<Integer> cutAmong(List<Integer> nodes) {
        return nodes.stream()
                .filter(node -> nodes.stream().anyMatch(other -> census.isCut(node, other)))
                .toList();
    }

    /** Returns the voters that seem well to their leader, but could not elect another. */
    private List<Integer> cutFollowersOf(ReplicaStatus leader) {
        return cutAmong(leader.members().voters().stream()
                .filter(node -> node != leader.leader() && isSound(leader, node))
                .sorted()
                .toList());
    }

    private boolean isSound(ReplicaStatus leader, int node) {
        ReplicaStatus own = census.replica(node, leader.shard());
        return own != null
                && own.trusted()
                && !census.lacksHistory(node, leader.shard())
                && keepsUp(leader, node)
                && (node == leader.leader()
                        || leader.followers().stream()
                                .anyMatch(follower -> follower.node() == node && follower.trusted()));
    }

    private static boolean keepsUp(ReplicaStatus leader, int node) {
        return node == leader.leader()
                || leader.followers().stream()
                        .anyMatch(follower -> follower.node() == node && follower.reachable() && !follower.behind());
    }

    private List<Integer> laggardsOf(Holding holding, ReplicaStatus leader) {
        List<Integer> cut = cutFollowersOf(leader);
        return holding.wanted().stream()
                .filter(node -> !isSound(leader, node) || cut.contains(node))
                .sorted()
                .toList();
    }

    private List<Integer> blockersOf(Holding holding) {
        Set<Integer> blockers = new TreeSet<>();
        for (int node : holding.replicas()) {
            ReplicaStatus replica = census.replica(node, holding.shard());
            blockers.addAll(replica == null ? List.of(node) : replica.waitingFor());
        }
        return List.copyOf(blockers);
    }

    private @Nullable String troubleOf(Holding holding, @Nullable ReplicaStatus leader, List<Integer> waitingFor) {
        if (leader == null) {
            return waitingFor.isEmpty()
                    ? "no leader yet."
                    : "no majority, waiting for " + nodes(waitingFor) + ". "
                            + (isHeldUpByARestart(holding)
                                    ? "A restarted node cannot stand in for them, since its disk may be an old one. "
                                    : "")
                            + "If their data is gone for good, see 'braid cluster recover'.";
        } else if (census.isHeld(holding.shard())) {
            return whyHeld(catalog);
        } else if (holding.isMoving()) {
            List<Integer> cut = census.lackingAVote(holding).stream()
                    .filter(node -> census.isCutFromLeader(node, holding.shard()))
                    .toList();
            return "being copied to "
                    + nodes(holding.target().stream()
                            .filter(node -> !holding.replicas().contains(node))
                            .toList()) + "."
                    + (cut.isEmpty() ? "" : " Node %d does not reach %s.".formatted(leader.leader(), nodes(cut)));
        } else if (!waitingFor.isEmpty()) {
            List<Integer> cut = cutFollowersOf(leader);
            return cut.isEmpty()
                    ? "short of a copy, waiting for " + nodes(waitingFor) + "."
                    : nodes(cut) + " cannot reach each other. Check the network between them.";
        } else if (holding.replicas().size() < copies) {
            return "short of a copy, waiting for its turn to be copied.";
        } else if (holding.replicas().stream().anyMatch(this::isDraining)) {
            return "on a draining node, waiting for its turn to be copied.";
        } else if (zonesOf(holding.replicas().stream().map(catalog::member).filter(Objects::nonNull)) < zones) {
            return "twice in one zone, waiting for its turn to be copied to another.";
        }
        List<Integer> order = catalog.leaderFirst(holding);
        int preferred = (census.isOnProbation(order.get(0)) ? catalog.slowLast(order) : order).get(0);
        return leader.leader() == preferred ? null : "not led by the preferred node yet.";
    }

    private boolean isDraining(int node) {
        Member member = catalog.member(node);
        return member != null && member.duty() == Duty.DRAINING;
    }

    private boolean isHeldUpByARestart(Holding holding) {
        List<ReplicaStatus> running = holding.replicas().stream()
                .map(node -> census.replica(node, holding.shard()))
                .filter(Objects::nonNull)
                .toList();
        return 2 * running.size() > holding.replicas().size()
                && running.size() < holding.replicas().size()
                && !running.stream().allMatch(ReplicaStatus::trusted);
    }

    private List<Stalled> stalledBy(int shard) {
        if (streamsByShard == null) {
            streamsByShard = streamsByShard(catalog);
        }
        return streamsByShard.getOrDefault(shard, List.of());
    }

    private static String nodes(List<Integer> nodes) {
        return (nodes.size() == 1 ? "node " : "nodes ")
                + nodes.stream().map(String::valueOf).collect(joining(", "));
    }

    private static String name(List<Integer> shards) {
        String named = Words.shards(shards);
        return Character.toUpperCase(named.charAt(0)) + named.substring(1);
    }
}
