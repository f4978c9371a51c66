package braid.topic.broker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.HeapShare;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.peer.NodeContext;
import braid.protocol.KafkaChecks.Delivered;
import braid.protocol.KafkaChecks.FindDelivered;
import braid.protocol.KafkaChecks.Reading;
import braid.topic.broker.TopicProtocol.ReadDelivered;
import braid.topic.broker.TopicProtocol.WitnessDelivered;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * The offsets that this node's Kafka frontend has lately sent to each client. They vouch for a commit while the partition's shard is
 * silent, whose surviving replica may lack the last records. They are also told to a few other
 * nodes, since this one may die with the shard. Any thread may use it, but for {@link #tellWitnesses}.
 */
public final class Deliveries {
    private static final long ENTRY_BYTES = 128;

    /** A client is served by one of the first nodes in its order. */
    private static final int NODES_ASKED = 8;

    private static final long PATIENCE_MICROS = 500_000;

    /** One of them outlives this node and any two others. */
    private static final int WITNESSES = 3;

    private static final long WITNESS_PATIENCE_MICROS = 100_000;

    private static final int READERS_OF_A_CLIENT = 16;

    public record Reached(Recipient recipient, long offset) {}

    /** A client, and a partition of the feed with this identity. */
    public record Recipient(long client, long feed, int stream) {}

    private record Run(long from, long to, BooleanSupplier isConnected) {}

    private record Reader(long from, long asked, long to, BooleanSupplier connection) {
        Reading now() {
            return new Reading(from, asked, to, connection.getAsBoolean());
        }
    }

    private final NodeContext context;
    private final long capacity;
    private final Map<Recipient, Run> runs = new LinkedHashMap<>();

    private final Map<Recipient, List<Reader>> readers = new LinkedHashMap<>();
    private final Map<Recipient, Long> witnessed = new LinkedHashMap<>();
    private LongFunction<List<Integer>> orderFor = client -> List.of();

    public Deliveries(NodeContext context) {
        this.context = context;
        this.capacity = HeapShare.DELIVERIES.of(context.host()) / ENTRY_BYTES;
    }

    /** Notes the answer to a fetch, and how to tell that its connection is still open. */
    public synchronized void add(Recipient recipient, long from, long to, BooleanSupplier isConnected) {
        Run before = runs.get(recipient);
        boolean goesOn = before != null && before.to == from && before.isConnected.getAsBoolean();
        putLast(runs, recipient, new Run(goesOn ? requireNonNull(before).from : from, to, isConnected), capacity);
    }

    /** Notes the same for each connection by itself, since several groups may share a client. Each passes one and the same supplier. */
    public synchronized void addByReader(Recipient recipient, long from, long to, BooleanSupplier connection) {
        List<Reader> known = new ArrayList<>(readers.getOrDefault(recipient, List.of()));
        Reader before = known.stream()
                .filter(each -> each.connection.equals(connection) && each.asked <= from && from <= each.to)
                .findFirst()
                .orElse(new Reader(from, from, to, connection));
        known.remove(before);
        known.add(new Reader(before.from, from, Math.max(before.to, to), connection));
        if (known.size() > READERS_OF_A_CLIENT) {
            known.remove(0);
        }
        putLast(readers, recipient, known, capacity / READERS_OF_A_CLIENT);
    }

    /** In a smaller cluster, no group can commit while any shard lacks its majority. */
    public static boolean hasWitnessesAmong(int nodes) {
        return nodes > WITNESSES;
    }

    /** Completes once another node knows of one client's offsets, or none has answered in time. */
    public CompletableFuture<Boolean> tellWitnesses(long client, List<Reached> offsets) {
        List<Integer> nodes = orderFor.apply(client);
        List<Integer> witnesses = !hasWitnessesAmong(nodes.size())
                ? List.of()
                : nodes.stream()
                        .filter(node ->
                                node != context.self() && context.peers().isReachable(node))
                        .limit(WITNESSES)
                        .toList();
        if (witnesses.isEmpty()) {
            return completedFuture(false);
        }
        CompletableFuture<Boolean> heard = new CompletableFuture<>();
        witnesses.forEach(node -> Futures.whenDone(
                context.loop(),
                context.peers().call(node, new WitnessDelivered(offsets)),
                done -> heard.complete(true),
                silent -> {}));
        return Futures.within(context.loop(), WITNESS_PATIENCE_MICROS, heard, false);
    }

    private synchronized Done witness(List<Reached> offsets) {
        offsets.forEach(each -> putLast(witnessed, each.recipient, each.offset, capacity));
        return new Done();
    }

    private static <T> void putLast(Map<Recipient, T> entries, Recipient recipient, T value, long most) {
        entries.remove(recipient);
        entries.put(recipient, value);
        if (entries.size() > most) {
            entries.remove(entries.keySet().iterator().next());
        }
    }

    /** Notes that a client may drop what it has been sent, and go on elsewhere. */
    public synchronized void interrupt(Recipient recipient) {
        runs.computeIfPresent(recipient, (same, run) -> new Run(run.to, run.to, run.isConnected));
    }

    public void serve(BrokerSearch brokers) {
        orderFor = brokers::orderFor;
        context.dispatcher().serve(WitnessDelivered.class, (link, told) -> completedFuture(witness(told.offsets())));
        context.dispatcher().serve(ReadDelivered.class, (link, read) -> completedFuture(to(read.recipient())));
        context.dispatcher().serve(FindDelivered.class, (link, find) -> find(find, brokers.orderFor(find.client())));
    }

    private synchronized Delivered to(Recipient recipient) {
        Run run = runs.get(recipient);
        long heard = witnessed.getOrDefault(recipient, 0L);
        List<Reading> each = context.peers().links().hello().clusterVersion() < 9
                ? List.of()
                : readers.getOrDefault(recipient, List.of()).stream()
                        .map(Reader::now)
                        .toList();
        return run == null
                ? new Delivered(0, 0, heard, each)
                : new Delivered(run.isConnected.getAsBoolean() ? run.from : run.to, run.to, heard, each);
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
        return new Delivered(
                Math.max(one.from(), other.from()),
                Math.max(one.to(), other.to()),
                Math.max(one.witnessed(), other.witnessed()),
                Stream.concat(one.readers().stream(), other.readers().stream()).toList());
    }
}
