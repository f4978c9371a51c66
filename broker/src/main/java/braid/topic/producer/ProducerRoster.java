package braid.topic.producer;

import braid.catalog.Catalog;
import braid.peer.NodeContext;
import braid.protocol.KafkaProtocol;
import braid.topic.broker.TopicProtocol.ProducerBegun;
import braid.topic.broker.TopicProtocol.ProducerLeft;
import braid.wire.Message;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gives out Kafka producers' ids, and hears which producers have just begun and which have left. A node may miss either. It then
 * doubts a new producer like an old one, or remembers one that has left like an idle one.
 */
public final class ProducerRoster {
    private static final int MOST_REMEMBERED = 32_768;

    private final NodeContext context;

    /** By producer id. In both maps the oldest is first. */
    private final Map<Long, Long> begunAt = new LinkedHashMap<>();

    /** By the short id of the connection. */
    private final Map<Integer, Long> leftAt = new LinkedHashMap<>();

    public ProducerRoster(NodeContext context) {
        this.context = context;
        context.dispatcher().on(ProducerBegun.class, (link, begun) -> note(begunAt, begun.id()));
        context.dispatcher().on(ProducerLeft.class, (link, left) -> note(leftAt, left.connection()));
    }

    /** Tells the intakes in some shards that a producer has closed its connection with all its batches answered. */
    public static void announceDeparture(NodeContext context, int connection, BitSet intakes) {
        tell(context, intakes.stream(), new ProducerLeft(connection));
    }

    /** Returns an id, and tells the nodes that can have a section's intake. */
    public CompletableFuture<Long> begin(boolean hasTurn) {
        return hasTurn
                ? ProducerIds.nextInTurn(context).thenApply(this::announce)
                : CompletableFuture.completedFuture(
                        announce(ProducerIds.next(context.loop().random(), context.catalog())));
    }

    private long announce(long id) {
        Catalog catalog = context.catalog();
        int step = KafkaProtocol.sectionSize(catalog.foundingShards());
        tell(
                context,
                IntStream.iterate(0, shard -> shard < catalog.foundingShards(), shard -> shard + step),
                new ProducerBegun(id));
        return id;
    }

    boolean beganWithin(long id, long micros) {
        Long at = begunAt.get(id);
        return at != null && context.loop().nowMicros() - at < micros;
    }

    boolean hasLeft(int connection) {
        return leftAt.containsKey(connection);
    }

    private static void tell(NodeContext context, IntStream shards, Message news) {
        shards.boxed()
                .flatMap(shard -> context.catalog().replicasOf(shard).stream())
                .distinct()
                .forEach(node -> context.peers().send(node, news));
    }

    private <K> void note(Map<K, Long> times, K key) {
        times.put(key, context.loop().nowMicros());
        if (times.size() > MOST_REMEMBERED) {
            times.remove(times.keySet().iterator().next());
        }
    }
}
