package braid.proxy;

import braid.catalog.Catalog;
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
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shows a reader to one relay in each district that it reads. Sending to readers is the heaviest work in a cluster, so it
 * goes to the followers, and evenly: chance alone would give the fullest relay twice its share. One node of each district
 * therefore keeps its {@link Seating}. If that node does not answer, any other does the job, only less evenly.
 */
public final class RelayAssigner {
    private static final long LULL_MICROS = 60_000_000;

    private final NodeContext context;
    private final Districts districts;
    private @Nullable Seating seating;
    private long seatedAt;

    private RelayAssigner(NodeContext context, Districts districts) {
        this.context = context;
        this.districts = districts;
    }

    public static void start(NodeContext context, Districts districts) {
        context.dispatcher().serve(FindRelays.class, new RelayAssigner(context, districts)::find);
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
                .thenCompose(feed -> Futures.all(byDistrict(feed, request.streams()).stream()
                        .map(streams -> asker.node() == LinkProtocol.CLIENT
                                ? askDistrict(feed, streams)
                                : CompletableFuture.completedFuture(seat(feed, streams)))
                        .toList()))
                .thenApply(parts -> new Relays(
                        parts.stream().flatMap(part -> part.relays().stream()).toList()));
    }

    private CompletableFuture<Relays> askDistrict(Feed feed, List<Integer> streams) {
        return context.peers()
                .call(districts.headOf(districtOf(feed, streams.get(0))), new FindRelays(feed.id(), streams))
                .exceptionally(unanswered -> seat(feed, streams));
    }

    /** Names the chosen relay, and then those to fall back on, in other zones first. */
    private Relays seat(Feed feed, List<Integer> streams) {
        long now = context.loop().nowMicros();
        if (seating == null || now - seatedAt > LULL_MICROS) {
            seating = new Seating(context.config().tuning().readersTogether());
        }
        seatedAt = now;
        List<Integer> relays = new ArrayList<>(
                districts.rolesOf(districtOf(feed, streams.get(0))).relays());
        if (relays.isEmpty()) {
            return new Relays(List.of(new Relay(streams, List.of())));
        }
        Collections.rotate(relays, context.loop().random().nextInt(relays.size()));
        Set<Integer> mergers = mergersOf(feed, streams);
        int chosen = seating.seat(
                ((long) feed.id() << 32) + streams.stream().sorted().toList().hashCode(),
                streams.contains(View.WHOLE_FEED) ? 1 : (double) streams.size() / feed.streams(),
                mergers.size() == 1 ? List.copyOf(mergers) : List.of(),
                relays);
        Set<Integer> order = new LinkedHashSet<>(List.of(chosen));
        if (mergers.equals(order)) {
            // These learn of the merger's loss as soon as the reader does. Any other relay would wait for it again.
            order.addAll(context.catalog().replicasOf(homeOf(feed, streams.get(0))));
        }
        relays.stream().filter(node -> !districts.shareZone(node, chosen)).forEach(order::add);
        order.addAll(relays);
        order.addAll(mergers);
        return new Relays(List.of(new Relay(streams, districts.addresses(order))));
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

    private Collection<List<Integer>> byDistrict(Feed feed, List<Integer> streams) {
        Map<Integer, List<Integer>> byDistrict = new TreeMap<>();
        for (int stream : streams) {
            byDistrict
                    .computeIfAbsent(districtOf(feed, stream), key -> new ArrayList<>())
                    .add(stream);
        }
        return byDistrict.values();
    }

    private int districtOf(Feed feed, int stream) {
        return Districts.of(homeOf(feed, stream));
    }

    private int homeOf(Feed feed, int stream) {
        View view = View.of(feed, stream);
        return view.existsIn(feed)
                ? context.mergerShard(view, feed)
                : 0; // Subscribing says whether it is new or wrong.
    }
}
