package braid.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.HeapShare;
import braid.link.Futures;
import braid.peer.NodeContext;
import braid.protocol.KafkaChecks.Delivered;
import braid.protocol.KafkaChecks.FindDelivered;
import braid.topic.TopicProtocol.ReadDelivered;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The offsets that this node's Kafka frontend has lately sent to each client. They vouch for a commit while the partition's shard is
 * silent, whose surviving replica may lack the last records. Any thread may use it.
 */
public final class Deliveries {
    private static final long ENTRY_BYTES = 128;

    /** A client is served by one of the first nodes in its order. */
    private static final int NODES_ASKED = 8;

    private static final long PATIENCE_MICROS = 500_000;

    /** A client, and a partition of the feed with this identity. */
    public record Recipient(long client, long feed, int stream) {}

    private record Run(long from, long to, BooleanSupplier isConnected) {}

    private final NodeContext context;
    private final long capacity;
    private final Map<Recipient, Run> runs = new LinkedHashMap<>();

    public Deliveries(NodeContext context) {
        this.context = context;
        this.capacity = HeapShare.DELIVERIES.of(context.host()) / ENTRY_BYTES;
    }

    /** Notes the answer to a fetch, and how to tell that its connection is still open. */
    public synchronized void add(Recipient recipient, long from, long to, BooleanSupplier isConnected) {
        Delivered before = to(recipient);
        runs.remove(recipient);
        runs.put(recipient, new Run(before.to() == from ? before.from() : from, to, isConnected));
        if (runs.size() > capacity) {
            runs.remove(runs.keySet().iterator().next());
        }
    }

    /** Notes that a client may drop what it has been sent, and go on elsewhere. */
    public synchronized void interrupt(Recipient recipient) {
        runs.computeIfPresent(recipient, (same, run) -> new Run(run.to, run.to, run.isConnected));
    }

    void serve(BrokerSearch brokers) {
        context.dispatcher().serve(ReadDelivered.class, (link, read) -> completedFuture(to(read.recipient())));
        context.dispatcher().serve(FindDelivered.class, (link, find) -> find(find, brokers.orderFor(find.client())));
    }

    private synchronized Delivered to(Recipient recipient) {
        Run run = runs.get(recipient);
        return run == null ? Delivered.NONE : new Delivered(run.isConnected.getAsBoolean() ? run.from : run.to, run.to);
    }

    private CompletableFuture<Delivered> find(FindDelivered find, List<Integer> nodes) {
        context.leaders().requireRoom();
        return context.catalog()
                .requireFeed(find.feed())
                .thenApply(feed -> new ReadDelivered(new Recipient(find.client(), feed.identity(), find.stream())))
                .thenCompose(read -> Futures.all(nodes.stream()
                        .filter(node ->
                                node == context.self() || context.peers().isReachable(node))
                        .limit(NODES_ASKED)
                        .map(node -> Futures.within(
                                context.loop(), PATIENCE_MICROS, context.peers().call(node, read), Delivered.NONE))
                        .toList()))
                .thenApply(answers -> answers.stream().reduce(Delivered.NONE, Deliveries::furthest));
    }

    private static Delivered furthest(Delivered one, Delivered other) {
        return new Delivered(Math.max(one.from(), other.from()), Math.max(one.to(), other.to()));
    }
}
