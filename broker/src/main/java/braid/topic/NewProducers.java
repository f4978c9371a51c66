package braid.topic;

import braid.catalog.Catalog;
import braid.peer.NodeContext;
import braid.protocol.KafkaProtocol;
import braid.topic.TopicProtocol.ProducerBegun;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Gives out producers' ids, and knows those that are too young for any intake to have forgotten them. A node that has missed
 * one only doubts it like an old one.
 */
final class NewProducers {
    private static final int MAX_IDS = 32_768;

    private final NodeContext context;

    /** The oldest is first. */
    private final Map<Long, Long> begunAt = new LinkedHashMap<>();

    NewProducers(NodeContext context) {
        this.context = context;
        context.dispatcher().on(ProducerBegun.class, (link, begun) -> add(begun.id()));
    }

    /** Returns an id, and tells the nodes that can have an intake. */
    long begin() {
        Catalog catalog = context.catalog();
        long id = ProducerIds.next(context.loop().random(), catalog);
        int step = KafkaProtocol.sectionSize(catalog.shards());
        IntStream.iterate(0, shard -> shard < catalog.shards(), shard -> shard + step)
                .boxed()
                .flatMap(shard -> catalog.replicasOf(shard).stream())
                .distinct()
                .forEach(node -> context.peers().send(node, new ProducerBegun(id)));
        return id;
    }

    boolean includes(long id) {
        Long at = begunAt.get(id);
        return at != null && context.loop().nowMicros() - at < ProducerSequences.RETRY_MICROS;
    }

    private void add(long id) {
        begunAt.put(id, context.loop().nowMicros());
        if (begunAt.size() > MAX_IDS) {
            begunAt.remove(begunAt.keySet().iterator().next());
        }
    }
}
