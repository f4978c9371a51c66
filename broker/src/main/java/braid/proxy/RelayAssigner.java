package braid.proxy;

import braid.catalog.Catalog;
import braid.config.NodeConfig.Tuning;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.View;
import braid.peer.NodeContext;
import braid.protocol.ReadProtocol.FindRelays;
import braid.protocol.ReadProtocol.Relay;
import braid.protocol.ReadProtocol.Relays;
import braid.proxy.ProxyTree.Branch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows a reader to one relay in each lowest branch of the {@link ProxyTree} that it reads, and in its own zone if it
 * names one. Sending to readers is the heaviest work in a cluster, so it goes to the followers, and evenly: chance alone
 * would give the fullest relay twice its share. The head of each branch therefore keeps its {@link RelayBalancer}. If that node
 * does not answer, any other does the job, only less evenly.
 */
public final class RelayAssigner {
    private static final long LULL_MICROS = 60_000_000;

    private final NodeContext context;
    private final Router router;
    private @Nullable RelayBalancer seating;
    private long seatedAt;

    private RelayAssigner(NodeContext context, Router router) {
        this.context = context;
        this.router = router;
    }

    public static void start(NodeContext context, Router router) {
        context.dispatcher().serve(FindRelays.class, new RelayAssigner(context, router)::find);
    }

    private CompletableFuture<Relays> find(Link asker, FindRelays request) {
        if (request.streams().size() > Limits.STREAMS) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE,
                    "A reader may ask for %d streams or partitions at once, not %d."
                            .formatted(Limits.STREAMS, request.streams().size()));
        }
        return context.catalog()
                .requireFeed(request.feed())
                .thenCompose(feed -> Futures.all(byBranch(feed, request.streams()).stream()
                        .map(streams -> asker.node() == LinkProtocol.CLIENT
                                ? askHead(feed, streams, request.zone())
                                : CompletableFuture.completedFuture(seat(feed, streams, request.zone())))
                        .toList()))
                .thenApply(parts -> new Relays(
                        parts.stream().flatMap(part -> part.relays().stream()).toList()));
    }

    private CompletableFuture<Relays> askHead(Feed feed, List<Integer> streams, String zone) {
        return context.peers()
                .call(router.headOf(branchOf(feed, streams.get(0))), new FindRelays(feed.id(), streams, zone))
                .exceptionally(unanswered -> seat(feed, streams, zone));
    }

    /** Names the chosen relay, and then those to fall back on, with the zones taking turns. */
    private Relays seat(Feed feed, List<Integer> streams, String zone) {
        long now = context.loop().nowMicros();
        if (seating == null || now - seatedAt > LULL_MICROS) {
            seating = new RelayBalancer();
        }
        seatedAt = now;
        Branch branch = branchOf(feed, streams.get(0));
        List<Integer> relays = new ArrayList<>(router.relaysOf(branch));
        if (relays.isEmpty()) {
            return new Relays(List.of(new Relay(streams, List.of())));
        }
        Collections.rotate(relays, context.loop().random().nextInt(relays.size()));
        relays.sort(Comparator.comparing(node -> router.mayBecomeProxy(node, branch)));
        Set<Integer> mergers = mergersOf(feed, streams);
        List<Integer> candidates = Stream.of(
                        fitFor(zone, relays), fitFor(zone, branch.helpers()), fitFor("", relays), relays)
                .filter(nodes -> !nodes.isEmpty())
                .findFirst()
                .orElseThrow();
        Tuning tuning = context.config().tuning();
        int table = zone.isEmpty() ? tuning.readersTogether() : tuning.readersTogetherInAZone();
        int chosen = seating.seat(
                table,
                ((long) feed.id() << 32) + streams.stream().sorted().toList().hashCode(),
                streams.contains(View.WHOLE_FEED) ? 1 : (double) streams.size() / feed.streams(),
                mergers.size() == 1 && !context.hasLoneLeader() ? fitFor(zone, mergers) : List.of(),
                candidates);
        Set<Integer> order = new LinkedHashSet<>(List.of(chosen));
        if (mergers.equals(order)) {
            // These learn of the merger's loss as soon as the reader does. Any other relay would wait for it again.
            order.addAll(context.catalog().replicasOf(homeOf(feed, streams.get(0))));
        }
        order.addAll(relays);
        order.addAll(mergers);
        return new Relays(List.of(new Relay(
                streams, router.addresses(router.lastIfAvoided(router.tree().inTurnsOfZones(List.copyOf(order)))))));
    }

    /** Returns the nodes that are not avoided and are in a zone, or if none is named in any. */
    private List<Integer> fitFor(String zone, Collection<Integer> nodes) {
        return nodes.stream()
                .filter(node -> !context.catalog().isAvoided(node))
                .filter(node -> zone.isEmpty() || router.tree().zoneOf(node).equals(zone))
                .toList();
    }

    private Set<Integer> mergersOf(Feed feed, List<Integer> streams) {
        Catalog catalog = context.catalog();
        Set<Integer> mergers = new LinkedHashSet<>();
        streams.forEach(stream -> catalog.replicasOf(homeOf(feed, stream)).stream()
                .skip(context.mergerPlace(stream))
                .findFirst()
                .ifPresent(mergers::add));
        return mergers;
    }

    private Collection<List<Integer>> byBranch(Feed feed, List<Integer> streams) {
        Map<Integer, List<Integer>> byBranch = new TreeMap<>();
        for (int stream : streams) {
            byBranch.computeIfAbsent(branchOf(feed, stream).firstShard(), key -> new ArrayList<>())
                    .add(stream);
        }
        return byBranch.values();
    }

    private Branch branchOf(Feed feed, int stream) {
        return router.tree().branchOf(homeOf(feed, stream), 0);
    }

    private int homeOf(Feed feed, int stream) {
        View view = View.of(feed, stream);
        return view.existsIn(feed)
                ? context.mergerShard(view, feed)
                : router.firstOpenShard(); // Subscribing says whether it is new or wrong.
    }
}
