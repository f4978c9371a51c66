package braid.control;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Card;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.metadata.CatalogSync;
import braid.metadata.ControlProtocol.Greet;
import braid.metadata.ControlProtocol.Greeted;
import braid.peer.NodeContext;
import braid.peer.Peers;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Lets the catalog's replicas find each other without a leader. Their addresses are in the catalog itself, so a saved
 * copy may lack one, and all may have changed.
 *
 * <p>A replica that is not in working order keeps greeting the others and the founders. Whoever is greeted answers with
 * what the greeter's copy lacks, and with the cards of the other replicas that have greeted it.
 */
final class CatalogDiscovery {
    private static final long ROUND_MICROS = 250_000;

    /** A node greets for as long as it needs to be found, so one that has stopped can be forgotten. */
    private static final long REMEMBER_MICROS = 10_000_000;

    private record Caller(Card card, long incarnation) {}

    private final NodeContext context;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final CatalogSync spreader;
    private final Card card;
    private final Map<Integer, Caller> greeters = new HashMap<>();
    private final Map<Integer, Loop.Timer> greeterExpiries = new HashMap<>();
    private final Map<Integer, Loop.Timer> beliefExpiries = new HashMap<>();

    CatalogDiscovery(NodeContext context, Replicas replicas, CatalogCopy catalog, CatalogSync spreader) {
        this.context = context;
        this.replicas = replicas;
        this.catalog = catalog;
        this.spreader = spreader;
        this.card = Card.of(context.config(), context.host());
    }

    void start() {
        context.dispatcher().serve(Greet.class, (link, greet) -> completedFuture(answer(link, greet)));
        replicas.onProcessesChanged(this::forgetReplaced);
        context.loop().every(ROUND_MICROS, this::greetAllIfAdrift);
    }

    /** Greets the node with this place in the list of founders, and returns its card. */
    CompletableFuture<Card> greetFounder(int founder) {
        return greet(CatalogCopy.FIRST_SEED + founder);
    }

    /** Greets a node that may be slow, or have just come within reach. The usual link may be about to close, so only a new one shows silence. */
    CompletableFuture<Card> greetPatiently(int node) {
        Peers peers = context.peers();
        String address = requireNonNull(catalog.addressOf(node));
        boolean isFounder = node >= CatalogCopy.FIRST_SEED;
        Supplier<CompletableFuture<Greeted>> anew = () -> {
            Link link = peers.links().dial(address, isFounder ? LinkProtocol.ANY_NODE : node);
            return link.call(greeting()).whenComplete((reply, failure) -> link.close());
        };
        Link usual = isFounder || peers.answering().contains(node) ? peers.to(node) : null;
        CompletableFuture<Greeted> reply = usual != null && usual.answers()
                ? usual.callUntilDoubted(greeting()).exceptionallyCompose(failure -> anew.get())
                : anew.get();
        return reply.thenApply(this::onAnswer);
    }

    /** Greets a node over the link that it has dialled, for want of its address. */
    CompletableFuture<Card> greetCaller(Link link) {
        return link.call(greeting()).thenApply(this::onAnswer);
    }

    private void greetAllIfAdrift() {
        ReplicaStatus own = replicas.status(Catalog.SHARD);
        if (own == null || (own.trusted() && own.inTouch())) {
            return;
        }
        Set<Integer> nodes = catalogMembers();
        founders().forEach(founder -> nodes.add(CatalogCopy.FIRST_SEED + founder));
        for (int node : nodes) {
            Futures.whenDone(context.loop(), greet(node), other -> {}, unanswered -> {});
        }
    }

    private CompletableFuture<Card> greet(int node) {
        return context.peers().call(node, greeting()).thenApply(this::onAnswer);
    }

    private Greet greeting() {
        return new Greet(card, catalog.edition(), List.copyOf(catalogMembers()));
    }

    private Card onAnswer(Greeted reply) {
        spreader.absorb(reply.delta());
        believe(reply.card());
        reply.others().forEach(this::believe);
        return reply.card();
    }

    private Greeted answer(Link link, Greet greet) {
        int node = greet.card().node();
        Caller caller = new Caller(greet.card(), requireNonNull(link.remote()).incarnation());
        greeters.put(node, caller);
        rearm(greeterExpiries, node, () -> greeters.remove(node));
        believe(greet.card());
        List<Card> others = greet.sought().stream()
                .distinct()
                .map(greeters::get)
                .filter(Objects::nonNull)
                .map(Caller::card)
                .toList();
        return new Greeted(card, spreader.deltaAfter(greet.edition()), others);
    }

    /** A node that answers at its known address keeps it, so a second process with its id gets none of its messages. */
    private void believe(Card other) {
        int node = other.node();
        String known = catalog.addressOf(node);
        if ((catalogMembers().contains(node) || waitsForAllNodes())
                && (known == null
                        || known.equals(other.address())
                        || !context.peers().isReachable(node))) {
            catalog.hear(node, other.address());
            rearm(beliefExpiries, node, () -> catalog.forgetHeard(node));
        }
    }

    /** See {@link OnlyVoterCheck}. */
    private boolean waitsForAllNodes() {
        ReplicaStatus own = replicas.status(Catalog.SHARD);
        return own != null && !own.trusted() && own.members().isOnlyVoter(context.self());
    }

    /** A card that is passed on renews only the belief in it, or the nodes would keep an old one alive between them. */
    private void rearm(Map<Integer, Loop.Timer> expiries, int node, Runnable forget) {
        Loop.Timer earlier = expiries.put(node, context.loop().schedule(REMEMBER_MICROS, () -> {
            expiries.remove(node);
            forget.run();
        }));
        if (earlier != null) {
            earlier.cancel();
        }
    }

    private void forgetReplaced() {
        for (Caller caller : List.copyOf(greeters.values())) {
            int node = caller.card.node();
            if (replicas.isReplaced(node, caller.incarnation)) {
                greeters.remove(node);
                if (caller.card.address().equals(catalog.addressOf(node))) {
                    catalog.forgetHeard(node);
                }
            }
        }
    }

    /** Returns the nodes that may hold the catalog. After a power cut, its log can name one that the copy does not. */
    private Set<Integer> catalogMembers() {
        Set<Integer> members = new TreeSet<>(catalog.replicasOf(Catalog.SHARD));
        if (catalog.cluster() == 0) {
            founders().forEach(members::add);
        }
        ReplicaStatus own = replicas.status(Catalog.SHARD);
        if (own != null) {
            members.addAll(own.members().all());
        }
        return members;
    }

    private IntStream founders() {
        return IntStream.range(0, context.config().founders().size());
    }
}
