package braid.topic.broker;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Schema.Member;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ClusterSettings;
import braid.model.ErrorCode;
import braid.model.Owners;
import braid.model.ShardMap;
import braid.peer.IsolationCheck;
import braid.peer.NodeContext;
import braid.peer.PeerProtocol.ExpectProducer;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Broker;
import braid.protocol.KafkaProtocol.Brokers;
import braid.protocol.KafkaProtocol.FindBrokers;
import braid.protocol.KafkaProtocol.ShardCopies;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.topic.broker.TopicProtocol.BrokerState;
import braid.topic.broker.TopicProtocol.GetBroker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Says where Kafka clients are sent. Each client and each section has its own order of nodes, and gets the first that
 * can serve. So nodes agree with no help from the catalog's leader, and a failure moves only its own node's clients.
 *
 * <p>A {@linkplain braid.peer.PlainProducers plain producer} stays where it is. Its new records would overtake those that
 * its last node has yet to save. If producers with one name write at several nodes, all are sent to the first of those.
 */
public final class BrokerSearch {
    private final NodeContext context;
    private final IsolationCheck reach;
    private final Shards shards;
    private final Broker self;

    public BrokerSearch(NodeContext context, IsolationCheck reach, Shards shards) {
        this.context = context;
        this.reach = reach;
        this.shards = shards;
        this.self = new Broker(context.self(), context.config().kafka());
    }

    public static BraidException notFormed() {
        return new BraidException(ErrorCode.UNAVAILABLE, "The cluster is still waiting for its nodes.", 200);
    }

    public CompletableFuture<Brokers> find(FindBrokers request) {
        Catalog catalog = context.catalog();
        if (catalog.foundingShards() == 0) {
            throw notFormed();
        }
        List<CompletableFuture<Broker>> sections = new ArrayList<>();
        for (int shard = 0;
                shard < catalog.foundingShards();
                shard += KafkaProtocol.sectionSize(catalog.foundingShards())) {
            sections.add(firstOf(catalog.replicasOf(shard)));
        }
        List<Integer> nodes = request.client() == 0 ? List.of() : orderFor(request.client());
        return Futures.all(nodes.stream()
                        .map(node -> askAnyWay(new GetBroker(node, request.client()), nodes))
                        .toList())
                .thenCompose(states -> Futures.all(sections)
                        .thenCombine(
                                leaderFor(request.client(), states),
                                (coordinators, leader) -> describe(coordinators, leader, states)));
    }

    /** Returns what a node says of itself, or refuses if the node is not heard. */
    public CompletableFuture<BrokerState> ask(GetBroker request) {
        if (request.node() == self.node()) {
            return completedFuture(describeSelf(request.client()));
        }
        return context.peers().isReachable(request.node())
                ? context.peers().call(request.node(), request)
                : Futures.refused(ErrorCode.UNAVAILABLE, "Node " + request.node() + " is unreachable.");
    }

    private BrokerState describeSelf(long client) {
        Broker broker = reach.trouble().isEmpty() ? self : new Broker(self.node(), "");
        if (client == 0) {
            return new BrokerState(broker, false, List.of());
        }
        List<Integer> inSync = shards.all().stream()
                .filter(shard -> shard.replica().isTrusted() && shard.replica().isInTouch())
                .map(Shard::id)
                .toList();
        return new BrokerState(broker, reach.producers().includes(client), inSync);
    }

    private Brokers describe(List<Broker> coordinators, Broker leader, List<BrokerState> states) {
        Catalog catalog = context.catalog();
        ClusterSettings settings = catalog.settings();
        return new Brokers(
                catalog.cluster(),
                coordinators,
                catalog.retentionMillis(),
                settings != null && settings.limitsSize(),
                leader,
                states.stream()
                        .filter(BrokerState::serves)
                        .map(BrokerState::broker)
                        .toList(),
                states.isEmpty() ? List.of() : copiesOfShards(states));
    }

    /** Returns, for the slots of each founding shard, the weakest shard that has any of them now. */
    private List<ShardCopies> copiesOfShards(List<BrokerState> states) {
        Map<Integer, Set<Integer>> inSyncAt = new HashMap<>();
        states.forEach(state -> inSyncAt.put(state.broker().node(), new HashSet<>(state.shardsInSync())));
        Owners owners = context.catalog().shardMap().now();
        return ShardMap.founding(context.catalog().foundingShards()).ranges().stream()
                .map(slots -> {
                    List<ShardCopies> all = new ArrayList<>();
                    owners.forEachIn(slots.from(), slots.to(), (shard, from, to) -> {
                        List<Integer> nodes = context.catalog().replicasOf(shard);
                        all.add(new ShardCopies(
                                nodes,
                                nodes.stream()
                                        .filter(node -> inSyncAt.getOrDefault(node, Set.of())
                                                .contains(shard))
                                        .toList()));
                    });
                    return Collections.min(
                            all,
                            Comparator.comparingInt(copies -> copies.inSync().size()));
                })
                .toList();
    }

    /** Takes the nodes in the client's order. */
    private CompletableFuture<Broker> leaderFor(long client, List<BrokerState> states) {
        List<BrokerState> serving = states.stream().filter(BrokerState::serves).toList();
        List<BrokerState> homes =
                serving.stream().filter(BrokerState::hasClient).toList();
        Broker leader = serving.isEmpty()
                ? self
                : (homes.isEmpty() ? serving : homes).get(0).broker();
        return homes.size() > 1
                ? context.peers()
                        .call(leader.node(), new ExpectProducer(client))
                        .handle((told, silent) -> leader)
                : completedFuture(leader);
    }

    /** Rendezvous hashing. A node that is leaving comes last. */
    List<Integer> orderFor(long client) {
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
                .thenCompose(found -> found.serves() ? completedFuture(found.broker()) : firstOf(nodes, place + 1));
    }

    private CompletableFuture<BrokerState> askAnyWay(GetBroker request, List<Integer> nodes) {
        return ask(request)
                .exceptionallyCompose(silent -> askThroughAnother(request, nodes))
                .exceptionally(silent -> BrokerState.ofSilent(request.node()));
    }

    /** Two nodes that are cut only from each other must not name different coordinators for as long as that lasts. */
    private CompletableFuture<BrokerState> askThroughAnother(GetBroker request, List<Integer> nodes) {
        return nodes.stream()
                .filter(node -> node != self.node() && node != request.node())
                .filter(context.peers()::isReachable)
                .findFirst()
                .map(witness -> context.peers().call(witness, request))
                .orElse(completedFuture(BrokerState.ofSilent(request.node())));
    }
}
