package braid.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Schema.Member;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.peer.PeerProtocol.ExpectProducer;
import braid.peer.Reach;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Broker;
import braid.protocol.KafkaProtocol.Brokers;
import braid.protocol.KafkaProtocol.FindBrokers;
import braid.topic.TopicProtocol.GetBroker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Says where Kafka clients are sent. Each client and each section has its own order of nodes, and gets the first that
 * can serve. So nodes agree with no help from the catalog's leader, and a failure moves only its own node's clients.
 *
 * <p>A {@linkplain braid.peer.PlainProducers plain producer} stays where it is. Its new records would overtake those that
 * its last node has yet to save. If producers with one name write at several nodes, all are sent to the first of those.
 */
final class BrokerSearch {
    private final NodeContext context;
    private final Reach reach;
    private final Broker self;

    BrokerSearch(NodeContext context, Reach reach) {
        this.context = context;
        this.reach = reach;
        this.self = new Broker(context.self(), context.config().kafka());
    }

    static BraidException notFormed() {
        return new BraidException(ErrorCode.UNAVAILABLE, "The cluster is still waiting for its nodes.", 200);
    }

    CompletableFuture<Brokers> find(FindBrokers request) {
        Catalog catalog = context.catalog();
        if (catalog.shards() == 0) {
            throw notFormed();
        }
        List<CompletableFuture<Broker>> sections = new ArrayList<>();
        for (int shard = 0; shard < catalog.shards(); shard += KafkaProtocol.sectionSize(catalog.shards())) {
            sections.add(firstOf(catalog.replicasOf(shard)));
        }
        return Futures.all(sections)
                .thenCombine(
                        request.client() == 0 ? completedFuture(self) : leaderFor(request.client()),
                        (found, own) -> new Brokers(catalog.cluster(), found, catalog.retentionMillis(), own));
    }

    /** Returns a node's frontend, with no address if it cannot serve, or refuses if the node is not heard. */
    CompletableFuture<Broker> ask(GetBroker request) {
        if (request.node() == self.node()) {
            return completedFuture(describeSelf(request.producer()));
        }
        return context.peers().isReachable(request.node())
                ? context.peers().call(request.node(), request)
                : Futures.refused(ErrorCode.UNAVAILABLE, "Node " + request.node() + " is unreachable.");
    }

    private Broker describeSelf(long producer) {
        boolean serves =
                reach.trouble().isEmpty() && (producer == 0 || reach.producers().includes(producer));
        return serves ? self : new Broker(self.node(), "");
    }

    private CompletableFuture<Broker> leaderFor(long client) {
        List<Integer> nodes = orderFor(client);
        return Futures.all(nodes.stream()
                        .map(node -> askAnyWay(new GetBroker(node, client), nodes))
                        .toList())
                .thenApply(answers -> answers.stream()
                        .filter(home -> !home.address().isEmpty())
                        .toList())
                .thenCompose(homes -> switch (homes.size()) {
                    case 0 -> firstOf(nodes);
                    case 1 -> completedFuture(homes.get(0));
                    default ->
                        context.peers()
                                .call(homes.get(0).node(), new ExpectProducer(client))
                                .handle((told, silent) -> homes.get(0));
                });
    }

    /** Rendezvous hashing. A node that is leaving comes last. */
    private List<Integer> orderFor(long client) {
        return context.catalog().members().stream()
                .sorted(Comparator.comparing((Member member) -> !member.takesReplicas())
                        .thenComparingLong(member -> new SplittableRandom(client + member.node()).nextLong()))
                .map(Member::node)
                .toList();
    }

    private CompletableFuture<Broker> firstOf(List<Integer> nodes) {
        return firstOf(nodes, 0);
    }

    private CompletableFuture<Broker> firstOf(List<Integer> nodes, int place) {
        if (place == nodes.size()) {
            return completedFuture(self);
        }
        return askAnyWay(new GetBroker(nodes.get(place)), nodes)
                .thenCompose(found -> found.address().isEmpty() ? firstOf(nodes, place + 1) : completedFuture(found));
    }

    private CompletableFuture<Broker> askAnyWay(GetBroker request, List<Integer> nodes) {
        return ask(request)
                .exceptionallyCompose(silent -> askThroughAnother(request, nodes))
                .exceptionally(silent -> new Broker(request.node(), ""));
    }

    /** Two nodes that are cut only from each other must not name different coordinators for as long as that lasts. */
    private CompletableFuture<Broker> askThroughAnother(GetBroker request, List<Integer> nodes) {
        return nodes.stream()
                .filter(node -> node != self.node() && node != request.node())
                .filter(context.peers()::isReachable)
                .findFirst()
                .map(witness -> context.peers().call(witness, request))
                .orElse(completedFuture(new Broker(request.node(), "")));
    }
}
