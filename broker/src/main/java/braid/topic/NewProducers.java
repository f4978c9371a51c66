package braid.topic;

import braid.catalog.Catalog;
import braid.peer.NodeContext;
import braid.protocol.KafkaProtocol;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.topic.TopicProtocol.ProducerBegun;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Gives out producers' ids, and knows those that are too young for any intake to have forgotten them. A node that has missed
 * one only doubts it like an old one.
 */
final class NewProducers {
    private static final int MAX_IDS = 32_768;

    /** So many may be sent to the first intake in a minute, before their marks show how much room they take. */
    private static final int BURST_IDS = 128;

    private static final long BURST_MICROS = 60_000_000;

    private final NodeContext context;
    private final Shards shards;

    /** When the last {@link #BURST_IDS} producers began that use the first intake. */
    private final ArrayDeque<Long> burst = new ArrayDeque<>();

    /** The oldest is first. */
    private final Map<Long, Long> begunAt = new LinkedHashMap<>();

    NewProducers(NodeContext context, Shards shards) {
        this.shards = shards;
        this.context = context;
        context.dispatcher().on(ProducerBegun.class, (link, begun) -> add(begun.id()));
    }

    /** Returns an id, and tells the nodes that can have an intake. */
    long begin() {
        Catalog catalog = context.catalog();
        long id = ProducerIds.next(context.loop().random(), catalog, firstIntakeWillDo());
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

    /**
     * The first intake spares a second commit while its shard has all changes. Once a quarter of that shard's registers are
     * taken, new producers are spread over all intakes, as in a larger cluster.
     */
    private boolean firstIntakeWillDo() {
        var owners = context.catalog().shardMap().now().shards();
        Shard first = shards.get(0);
        return owners.size() == 1
                && owners.contains(0)
                && (first == null || first.registers().shareTaken() < 0.25)
                && (burst.size() < BURST_IDS || context.loop().nowMicros() - burst.element() > BURST_MICROS);
    }

    private void add(long id) {
        if (KafkaProtocol.usesFirstIntake(id)) {
            burst.add(context.loop().nowMicros());
        }
        if (burst.size() > BURST_IDS) {
            burst.remove();
        }
        begunAt.put(id, context.loop().nowMicros());
        if (begunAt.size() > MAX_IDS) {
            begunAt.remove(begunAt.keySet().iterator().next());
        }
    }
}
