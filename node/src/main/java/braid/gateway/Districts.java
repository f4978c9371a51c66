package braid.gateway;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.catalog.Schema.Member;
import braid.link.Link;
import braid.link.LinkProtocol.Hello;
import braid.link.LinkProtocol.ReadBeat;
import braid.link.LinkProtocol.Time;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.peer.Tempo;
import braid.protocol.WriteProtocol.District;
import braid.protocol.WriteProtocol.Pass;
import braid.protocol.WriteProtocol.Routes;
import braid.shard.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Who passes changes on to whom. A <em>district</em> is a run of shards that share gateways and relays, and a node
 * sends to the leaders of one district only, however large the cluster.
 *
 * <p>A writer that sent to each of many districts would have a change or two for each message. So there it sends to
 * one <em>entrance</em>, which gathers many writers' batches and passes them to a gateway of each district. An entrance
 * serves one <em>region</em> of districts, which bounds its links in turn.
 *
 * <p>All these roles go to followers, which have time to spare, and follow from the catalog alone. Nodes that disagree
 * about them only send more messages.
 */
public final class Districts {
    static final int SHARDS = 96;

    private static final int DISTRICTS_IN_A_REGION = 24;
    /** Up to this many districts, a writer's message to each costs less than one more stop for every batch. */
    private static final int MOST_WITHOUT_ENTRANCES = 2;
    /** Each gateway costs a message a tick to every leader, and each entrance one to every district, so there are few. */
    private static final int GATEWAYS = 3;

    private static final int ENTRANCES = 3;
    private static final int HEADS = 3;
    private static final int BEAT_FAN_OUT = 4;

    /** The nodes that serve a district; {@code isOwn} if this node is one of its gateways. */
    private record Roles(
            List<Integer> heads,
            List<Integer> gateways,
            List<Integer> entrances,
            List<Integer> relays,
            boolean isOwn) {}

    private final NodeContext context;
    private final Tempo tempo = new Tempo();
    private final Catalog catalog;
    private final Int2ObjectHashMap<Roles> roles = new Int2ObjectHashMap<>();
    /** For each district, its gateways in the order in which this node tries them. */
    private final Map<Integer, List<Integer>> ways = new HashMap<>();

    public Districts(NodeContext context) {
        this.context = context;
        this.catalog = context.catalog();
        catalog.onChange(() -> {
            roles.clear();
            ways.clear();
        });
    }

    static int of(int shard) {
        return shard / SHARDS;
    }

    /** Reads the beat that this node follows: that of its district's head, and so on up a tree of districts. */
    public CompletableFuture<Time> readBeat(List<Shard> held) {
        int district = held.isEmpty() ? 0 : of(held.get(held.size() - 1).id());
        for (; ; district = (district - 1) / BEAT_FAN_OUT) {
            int node = headOf(district);
            if (node != context.self()) {
                return context.peers().call(node, new ReadBeat());
            } else if (district == 0) {
                return CompletableFuture.completedFuture(new Time(
                        context.loop().wallMicros(),
                        tempo.forClients(context.peers().clients())));
            }
        }
    }

    /** Returns the node that decides for a district: the first of its heads that can be reached, or else this node. */
    int headOf(int district) {
        return rolesOf(district).heads.stream()
                .filter(context.peers()::isReachable)
                .findFirst()
                .orElse(context.self());
    }

    /** Returns whether this node sends a writer's batches for a shard to a gateway, rather than to the leader. */
    boolean isFar(int shard) {
        return hasEntrances() && shard >= 0 && shard < catalog.shards() && !rolesOf(of(shard)).isOwn;
    }

    /** Returns the gateway through which this node reaches a far shard, or {@link Leaders#UNKNOWN}. */
    int gatewayTo(int shard) {
        return ways.computeIfAbsent(of(shard), this::waysInto).stream()
                .filter(this::takesPasses)
                .findFirst()
                .orElse(Leaders.UNKNOWN);
    }

    List<Integer> relaysOf(int district) {
        return rolesOf(district).relays;
    }

    Routes routes() {
        if (catalog.shards() == 0) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The cluster is still waiting for its nodes.", 200);
        }
        int parts = hasEntrances() ? (count() - 1) / DISTRICTS_IN_A_REGION + 1 : count();
        List<District> routes = new ArrayList<>();
        for (int part = 0; part < parts; part++) {
            int first = part * count() / parts;
            List<Integer> nodes = hasEntrances()
                    ? IntStream.range(first, (part + 1) * count() / parts)
                            .boxed()
                            .flatMap(district -> rolesOf(district).entrances.stream())
                            .toList()
                    : rolesOf(first).gateways;
            routes.add(new District(first * SHARDS, addresses(nodes)));
        }
        return new Routes(routes, context.tickMicros());
    }

    List<String> addresses(Collection<Integer> nodes) {
        return nodes.stream().map(catalog::addressOf).filter(Objects::nonNull).toList();
    }

    boolean shareZone(int node, int other) {
        return zoneOf(node).equals(zoneOf(other));
    }

    private int count() {
        return of(catalog.shards() - 1) + 1;
    }

    private boolean hasEntrances() {
        return count() > MOST_WITHOUT_ENTRANCES;
    }

    private Roles rolesOf(int district) {
        return roles.computeIfAbsent(district, this::cast);
    }

    /** Gives no node two roles, unless the district is too small for that. */
    private Roles cast(int district) {
        Set<Integer> leaders = holders(district, 0);
        List<Integer> gateways = holders(district, 1).stream().limit(GATEWAYS).toList();
        List<Integer> entrances = holders(district, 2).stream()
                .limit(hasEntrances() ? ENTRANCES : 0)
                .toList();
        Set<Integer> all = new LinkedHashSet<>(leaders);
        all.addAll(holders(district, 1));
        all.addAll(holders(district, 2));
        List<Integer> free = all.stream()
                .filter(node -> !leaders.contains(node) && !gateways.contains(node) && !entrances.contains(node))
                .toList();
        // The whole district has links to its head, so that is not one of the nodes that have many anyway.
        List<Integer> heads =
                Stream.concat(free.stream(), gateways.stream()).limit(HEADS).toList();
        return new Roles(
                heads,
                gateways,
                entrances,
                free.size() < leaders.size() ? List.copyOf(all) : free,
                gateways.contains(context.self()));
    }

    /** Returns the nodes that have this place, or else the last, among the replicas of a district's shards, last shard first. */
    private Set<Integer> holders(int district, int place) {
        Set<Integer> nodes = new LinkedHashSet<>();
        int end = Math.min((district + 1) * SHARDS, catalog.shards());
        for (int shard = end - 1; shard >= district * SHARDS; shard--) {
            List<Integer> replicas = catalog.replicasOf(shard);
            if (!replicas.isEmpty()) {
                nodes.add(replicas.get(Math.min(place, replicas.size() - 1)));
            }
        }
        return nodes;
    }

    /** Stays in this node's zone if it can, so that the loss of another zone breaks no way that is in use. */
    private List<Integer> waysInto(int district) {
        List<Integer> gateways = new ArrayList<>(rolesOf(district).gateways);
        int place = IntStream.range(0, count())
                .filter(home -> rolesOf(home).entrances.contains(context.self()))
                .map(home -> home * ENTRANCES + rolesOf(home).entrances.indexOf(context.self()))
                .findFirst()
                .orElse(context.self());
        Collections.rotate(gateways, place);
        gateways.sort(Comparator.comparing(gateway -> !shareZone(gateway, context.self())));
        return gateways;
    }

    private boolean takesPasses(int node) {
        Link link = context.peers().to(node);
        Hello hello = link == null ? null : link.remote();
        return hello == null ? context.peers().isReachable(node) : hello.version() >= Pass.SINCE_VERSION;
    }

    private String zoneOf(int node) {
        Member member = catalog.get(Schema.MEMBER, node);
        return member == null ? "" : member.card().zone();
    }
}
