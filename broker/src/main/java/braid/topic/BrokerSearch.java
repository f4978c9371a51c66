package braid.topic;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Broker;
import braid.protocol.KafkaProtocol.Brokers;
import braid.topic.TopicProtocol.GetBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds each section's broker: the first replica of its first shard that answers. That is normally the leader of the
 * section's intake. Nodes that see the same peers agree, with no help from the catalog's leader.
 */
final class BrokerSearch {
    private final NodeContext context;
    private final Broker self;
    private boolean missedOther;
    private boolean heardOther;

    BrokerSearch(NodeContext context, Broker self) {
        this.context = context;
        this.self = self;
    }

    static BraidException notFormed() {
        return new BraidException(ErrorCode.UNAVAILABLE, "The cluster is still waiting for its nodes.", 200);
    }

    CompletableFuture<Brokers> run() {
        Catalog catalog = context.catalog();
        if (catalog.shards() == 0) {
            throw notFormed();
        }
        List<CompletableFuture<Broker>> brokers = new ArrayList<>();
        for (int shard = 0; shard < catalog.shards(); shard += KafkaProtocol.sectionSize(catalog.shards())) {
            brokers.add(firstOf(catalog.replicasOf(shard)));
        }
        return Futures.all(brokers).thenApply(found -> {
            if (missedOther && !heardOther) {
                // It would name itself for everything, and its clients would take the silence for an idle topic.
                throw new BraidException(ErrorCode.UNAVAILABLE, "Node " + self.node() + " reaches no other node.");
            }
            return new Brokers(
                    catalog.cluster(),
                    found,
                    context.tickMicros(),
                    context.catalog().retentionMillis());
        });
    }

    private CompletableFuture<Broker> firstOf(List<Integer> nodes) {
        if (nodes.isEmpty()) {
            return CompletableFuture.completedFuture(self);
        }
        int node = nodes.get(0);
        CompletableFuture<Broker> asked = context.peers().isReachable(node)
                ? context.peers().call(node, new GetBroker())
                : Futures.refused(ErrorCode.UNAVAILABLE, "Node " + node + " is unreachable.");
        return asked.whenComplete((broker, failure) -> {
                    heardOther |= failure == null && node != self.node();
                    missedOther |= failure != null;
                })
                .exceptionally(silent -> new Broker(node, ""))
                .thenCompose(broker -> broker.address().isEmpty()
                        ? firstOf(nodes.subList(1, nodes.size()))
                        : CompletableFuture.completedFuture(broker));
    }
}
