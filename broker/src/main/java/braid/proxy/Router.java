package braid.proxy;

import static braid.proxy.ProxyTree.divideUp;

import braid.catalog.Catalog;
import braid.link.LinkProtocol.ReadBeat;
import braid.link.LinkProtocol.Time;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.protocol.WriteProtocol.Route;
import braid.protocol.WriteProtocol.Routes;
import braid.proxy.ProxyTree.Branch;
import braid.shard.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for routing. A writer sends to the leaders if there is only one, or it has enough for each. Any other sends to one proxy at
 * the top of the {@link ProxyTree}, where its batches join those of other writers on their way down.
 *
 * <p>Each level uses as many proxies as the measured load needs, from the front of its branches' helpers. The other
 * followers are the relays. A sender prefers its own zone, and a node that the cluster avoids comes last.
 */
public final class Router {

    /** Passing on this many bytes costs as much as a message and its answer. */
    private static final int WORTH_A_MESSAGE_BYTES = 32 << 10;

    /** A sender knows of this many proxies beyond those in use: one for each zone. */
    private static final int STANDBYS = 3;

    private static final int MOST_CHOICES = 9;

    /** A proxy that has been away is the last choice for so long. */
    private static final long CATCH_UP_MICROS = 3_000_000;

    /** The proxies of one branch, in use or standing by, and the order in which this node tries them. */
    private record Proxies(List<Integer> inUse, List<Integer> all, List<Integer> ownOrder) {}

    private final NodeContext context;
    private final Catalog catalog;
    private final IdentityHashMap<Branch, Proxies> proxies = new IdentityHashMap<>();

    /** By shard, the lowest level at which this node serves it. Every batch asks. */
    private final Int2IntHashMap ownLevels = new Int2IntHashMap(-1);

    private @Nullable ProxyTree tree;
    private int proxiesOfALevel;

    public Router(NodeContext context) {
        this.context = context;
        this.catalog = context.catalog();
        catalog.onChange(() -> {
            tree = null;
            forgetProxies();
        });
    }

    /** Reads the beat that this node follows: that of its branch's head, and so on up the tree. */
    public CompletableFuture<Time> readBeat(List<Shard> held) {
        // A head goes on from the highest branch that it heads. From any other, heads could follow each other in a
        // ring.
        int shard = held.stream()
                .map(Shard::id)
                .filter(this::knows)
                .reduce((best, next) -> !isDeep() || levelsHeaded(next) >= levelsHeaded(best) ? next : best)
                .orElseGet(this::firstOpenShard);
        int level = levelsHeaded(shard);
        return knows(shard) && level <= tree().top()
                ? context.peers()
                        .call(
                                headOf(tree().branchOf(shard, level)),
                                new ReadBeat(context.rounds().load()))
                : CompletableFuture.completedFuture(context.rounds().decide());
    }

    /** Returns how many of the branches above a shard this node heads, from the lowest on. */
    private int levelsHeaded(int shard) {
        int level = 0;
        while (knows(shard) && level <= tree().top() && headOf(tree().branchOf(shard, level)) == context.self()) {
            level++;
        }
        return level;
    }

    /** Throws until the cluster has formed. */
    ProxyTree tree() {
        if (tree == null) {
            if (catalog.foundingShards() == 0) {
                throw new BraidException(ErrorCode.UNAVAILABLE, "The cluster is still waiting for its nodes.", 200);
            }
            tree = new ProxyTree(catalog, context.config().tuning().fanOut());
        }
        return tree;
    }

    /** Returns whether a batch passes several proxies. */
    boolean isDeep() {
        return catalog.foundingShards() > 0 && tree().top() > 0;
    }

    /**
     * Returns the node that keeps a branch's beat and deals out its readers, or this node if none of three candidates
     * can be reached. Many have links to it, so it is among the last to become a proxy.
     */
    int headOf(Branch branch) {
        List<Integer> followers = followersOf(tree().branchOf(branch.firstShard(), 0));
        return lastIfAvoided(followers.subList(Math.max(0, followers.size() - STANDBYS), followers.size())).stream()
                .filter(context.peers()::isReachable)
                .findFirst()
                .orElse(context.self());
    }

    Routes routesFor(GetRoutes writer) {
        Branch root = tree().root();
        // One that has just enough does not change its way with every reading.
        long enough = (long) root.leaders().size() * WORTH_A_MESSAGE_BYTES / (writer.direct() ? 2 : 1);
        boolean direct = hasLoneLeader() || writer.bytesInATick() >= enough;
        List<Route> routes = direct
                ? routesToLeaders()
                : List.of(new Route(0, addresses(inOrder(proxiesOf(root), writer.dice(), writer.zone()))));
        ShardMap map = catalog.shardMap();
        List<ShardRange> open = map.version() > writer.shardsVersion()
                ? map.ranges().stream().filter(ShardRange::isOpen).toList()
                : List.of();
        return new Routes(routes, direct, context.rounds().time(), open);
    }

    /**
     * Returns the level at which this node passes on a batch that came to it at this one. It is lower if the batch could
     * otherwise come back, or if the leader is here.
     */
    int levelFor(int shard, int sentAt) {
        if (sentAt <= 0 || !isDeep()) {
            return 0;
        }
        followCount();
        int level = ownLevels.get(shard);
        if (level == ownLevels.missingValue()) {
            if (!knows(shard)) {
                return 0;
            }
            level = ownLevelFor(shard);
            ownLevels.put(shard, level);
        }
        return Math.min(level, sentAt);
    }

    private int ownLevelFor(int shard) {
        if (leaderOf(shard) == context.self()) {
            return 0;
        }
        int level = 0;
        while (level < tree().top()
                && !proxiesOf(tree().branchOf(shard, level)).all.contains(context.self())) {
            level++;
        }
        return level;
    }

    /** Returns the first shard of the branch at a level, all of which this node sends to the same proxy. */
    int firstShardOf(int shard, int level) {
        return level > tree().top() ? shard : tree().branchOf(shard, level).firstShard();
    }

    /** Returns the proxy at a level on the way to a shard, or {@link Leaders#UNKNOWN} if none answers. */
    int proxyTo(int shard, int level) {
        int justBack = Leaders.UNKNOWN;
        for (int node : level > tree().top() ? List.<Integer>of() : proxiesOf(tree().branchOf(shard, level)).ownOrder) {
            if (node != context.self() && context.peers().isReachable(node)) {
                if (!context.peers().wasAwayWithin(node, CATCH_UP_MICROS)) {
                    return node;
                }
                justBack = justBack == Leaders.UNKNOWN ? node : justBack;
            }
        }
        return justBack;
    }

    /** Returns the nodes that should send a branch's streams to readers: those with no other work, if there are enough. */
    List<Integer> relaysOf(Branch branch) {
        List<Integer> free = new ArrayList<>(followersOf(branch));
        for (int level = 0; level <= tree().top() && !hasLoneLeader(); level++) {
            free.removeAll(proxiesOf(tree().branchOf(branch.firstShard(), level)).inUse);
        }
        free.removeAll(branch.leaders());
        return free.size() < branch.leaders().size() ? branch.helpers() : free;
    }

    /** Returns whether a node is among the first that more load makes proxies of. A reader would stay on it. */
    boolean mayBecomeProxy(int node, Branch branch) {
        List<Integer> helpers = branch.helpers();
        return helpers.subList(0, helpers.size() / 3).contains(node);
    }

    List<Integer> lastIfAvoided(Collection<Integer> nodes) {
        return nodes.stream().sorted(Comparator.comparing(catalog::isAvoided)).toList();
    }

    List<String> addresses(Collection<Integer> nodes) {
        return nodes.stream().map(catalog::addressOf).filter(Objects::nonNull).toList();
    }

    /** Returns whether one node leads all shards. Writers then go straight to it, so no node works as a proxy. */
    private boolean hasLoneLeader() {
        return tree().root().leaders().size() == 1;
    }

    private boolean knows(int shard) {
        return catalog.shardMap().isOpen(shard);
    }

    /** Returns the shard of the first slot, or 0 until the cluster has formed. */
    int firstOpenShard() {
        return catalog.shardMap().now().shards().stream().findFirst().orElse(0);
    }

    private int leaderOf(int shard) {
        List<Integer> replicas = catalog.replicasOf(shard);
        return replicas.isEmpty() ? Leaders.UNKNOWN : replicas.get(0);
    }

    private List<Route> routesToLeaders() {
        List<Route> routes = new ArrayList<>();
        List<Integer> last = List.of();
        for (ShardRange range : catalog.shardMap().ranges()) {
            List<Integer> replicas = catalog.replicasOf(range.shard());
            if (range.isOpen() && (routes.isEmpty() || !replicas.equals(last))) {
                routes.add(new Route(routes.isEmpty() ? 0 : range.shard(), addresses(lastIfAvoided(replicas))));
                last = replicas;
            }
        }
        return routes;
    }

    /** In a small cluster every node leads, and then all count. */
    private static List<Integer> followersOf(Branch branch) {
        List<Integer> followers = branch.helpers().stream()
                .filter(node -> !branch.leaders().contains(node))
                .toList();
        return followers.size() < STANDBYS ? branch.helpers() : followers;
    }

    private void followCount() {
        if (proxiesOfALevel != context.rounds().proxies()) {
            proxiesOfALevel = context.rounds().proxies();
            forgetProxies();
        }
    }

    private void forgetProxies() {
        proxies.clear();
        ownLevels.clear();
    }

    private Proxies proxiesOf(Branch branch) {
        followCount();
        Proxies known = proxies.get(branch);
        if (known == null) {
            List<Integer> helpers = lastIfAvoided(branch.helpers());
            // Leaders are the first to be full, so no load makes proxies of them.
            int sound = (int) followersOf(branch).stream()
                    .filter(node -> !catalog.isAvoided(node))
                    .count();
            int inUse = Math.min(divideUp(proxiesOfALevel, branch.siblings()), sound > 0 ? sound : helpers.size());
            known = new Proxies(
                    helpers.subList(0, inUse),
                    helpers.subList(0, Math.min(helpers.size(), inUse + STANDBYS)),
                    List.of());
            known = new Proxies(known.inUse, known.all, ownOrderOf(known, branch));
            proxies.put(branch, known);
        }
        return known;
    }

    /** A branch has only a few senders above it for each of its proxies, which dice would spread very unevenly. */
    private List<Integer> ownOrderOf(Proxies choices, Branch branch) {
        List<Integer> byDice = inOrder(choices, context.self(), tree().zoneOf(context.self()));
        if (branch.level() == tree().top()) {
            return byDice;
        }
        List<Integer> above = proxiesOf(tree().branchOf(branch.firstShard(), branch.level() + 1)).inUse;
        Integer dealt = tree().deal(above, choices.inUse).get(context.self());
        return dealt == null
                ? byDice
                : Stream.concat(Stream.of(dealt), byDice.stream()).distinct().toList();
    }

    /**
     * Returns the order in which a sender tries proxies. Its dice rank each node by itself, so senders spread evenly,
     * also over the stand-ins for a lost node, and one proxy more or less moves only that one's senders.
     */
    private List<Integer> inOrder(Proxies choices, long dice, String zone) {
        List<Integer> ranked = choices.all.stream()
                .sorted(Comparator.<Integer, Boolean>comparing(node -> !choices.inUse.contains(node))
                        .thenComparing(node -> !tree().zoneOf(node).equals(zone))
                        .thenComparingLong(node -> new SplittableRandom(dice + ((long) node << 32)).nextLong()))
                .toList();
        return lastIfAvoided(tree().inTurnsOfZones(ranked)).stream()
                .limit(MOST_CHOICES)
                .toList();
    }
}
