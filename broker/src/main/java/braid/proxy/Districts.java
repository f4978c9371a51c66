package braid.proxy;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.catalog.Schema.Member;
import braid.link.LinkProtocol.ReadBeat;
import braid.link.LinkProtocol.Time;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.District;
import braid.protocol.WriteProtocol.Routes;
import braid.shard.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Who passes changes on to whom. A <em>district</em> is a run of shards that share proxies and relays, and a node
 * sends to the leaders of one district only, however large the cluster.
 *
 * <p>A writer that sent to each of many districts would have a change or two for each message. So there it sends to
 * one <em>entrance</em>, which gathers many writers' batches and passes them to a <em>junction</em> of each
 * <em>province</em>, a run of five districts. That passes them to a proxy of each district. An entrance serves one
 * <em>region</em> of five provinces, so neither has more than five nodes to send to.
 *
 * <p>All these roles go to followers, which have time to spare, and follow from the catalog alone. Nodes that disagree
 * about them only send more messages.
 */
public final class Districts {
    static final int SHARDS = 96;

    private static final int DISTRICTS_IN_A_PROVINCE = 5;
    private static final int DISTRICTS_IN_A_REGION = 5 * DISTRICTS_IN_A_PROVINCE;
    private static final int BEAT_FAN_OUT = 4;

    private final NodeContext context;
    private final Catalog catalog;
    private final Int2ObjectHashMap<Roles> roles = new Int2ObjectHashMap<>();

    public Districts(NodeContext context) {
        this.context = context;
        this.catalog = context.catalog();
        catalog.onChange(roles::clear);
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
                return context.peers().call(node, new ReadBeat(context.rounds().load()));
            } else if (district == 0) {
                return CompletableFuture.completedFuture(
                        new Time(context.loop().wallMicros(), context.rounds().chooseTick()));
            }
        }
    }

    /** Returns the node that decides for a district: the first of its heads that can be reached, or else this node. */
    int headOf(int district) {
        return rolesOf(district).heads().stream()
                .filter(context.peers()::isReachable)
                .findFirst()
                .orElse(context.self());
    }

    /** Returns the junctions of a district's province. */
    List<Integer> junctionsFor(int district) {
        int first = district - district % DISTRICTS_IN_A_PROVINCE;
        return at(Stop.JUNCTION, first, Math.min(first + DISTRICTS_IN_A_PROVINCE, count()));
    }

    List<Integer> all(Stop stop) {
        return at(stop, 0, count());
    }

    Routes routes() {
        if (catalog.shards() == 0) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The cluster is still waiting for its nodes.", 200);
        }
        int parts = context.isLarge() ? (count() - 1) / DISTRICTS_IN_A_REGION + 1 : count();
        List<District> routes = new ArrayList<>();
        for (int part = 0; part < parts; part++) {
            int first = part * count() / parts;
            List<Integer> nodes =
                    at(context.isLarge() ? Stop.ENTRANCE : Stop.PROXY, first, (part + 1) * count() / parts);
            routes.add(route(first, nodes));
        }
        return new Routes(routes, context.tickMicros());
    }

    List<String> addresses(Collection<Integer> nodes) {
        return nodes.stream().map(catalog::addressOf).filter(Objects::nonNull).toList();
    }

    boolean shareZone(int node, int other) {
        return zoneOf(node).equals(zoneOf(other));
    }

    Roles rolesOf(int district) {
        return roles.computeIfAbsent(district, this::cast);
    }

    private District route(int firstDistrict, List<Integer> nodes) {
        List<Integer> known =
                nodes.stream().filter(node -> catalog.addressOf(node) != null).toList();
        return new District(
                firstDistrict * SHARDS,
                addresses(known),
                known.stream().map(this::zoneOf).toList());
    }

    private Roles cast(int district) {
        int end = Math.min((district + 1) * SHARDS, catalog.shards());
        return Roles.cast(
                IntStream.range(district * SHARDS, end)
                        .mapToObj(catalog::replicasOf)
                        .toList(),
                context.isLarge());
    }

    private List<Integer> at(Stop stop, int fromDistrict, int toDistrict) {
        return IntStream.range(fromDistrict, toDistrict)
                .boxed()
                .flatMap(district -> rolesOf(district).at(stop).stream())
                .distinct()
                .toList();
    }

    private int count() {
        return of(catalog.shards() - 1) + 1;
    }

    private String zoneOf(int node) {
        Member member = catalog.get(Schema.MEMBER, node);
        return member == null ? "" : member.card().zone();
    }
}
