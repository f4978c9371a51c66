package braid.proxy;

import braid.host.HeapShare;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/** Batches that wait to go on to their next stop, in one message for each node. */
final class ForwardQueue {
    private static final int MESSAGE_BYTES = 2 << 20;
    private static final int SMALL_BATCH_BYTES = 32 << 10;
    private static final int RETRY_MILLIS = 50;

    /** Any pause is followed by a burst. Batches wait for a full link for so long, and only then are they refused. */
    private static final long HOLD_MICROS = 200_000;

    private final NodeContext context;
    private final IntUnaryOperator firstOfRun;
    private final IntUnaryOperator nextStop;
    private final Function<List<Batch>, Message> envelope;
    private final Consumer<Batch> stranded;
    private final Consumer<Ack> refusals;

    /** By the first shard of a run. */
    private final Int2ObjectHashMap<List<Batch>> waiting = new Int2ObjectHashMap<>();

    /** By node, the shards whose batches went there. One that has turned to another node since may still have lost some. */
    private final Int2ObjectHashMap<BitSet> sentTo = new Int2ObjectHashMap<>();

    /** By node, the bytes of small batches that have come since its link became full. */
    private final Int2IntCounterMap overdrawn = new Int2IntCounterMap(0);

    private final Int2ObjectHashMap<ForwardWindow> windows = new Int2ObjectHashMap<>();

    /** By node, since when its link has been full. */
    private final Map<Integer, Long> fullSince = new HashMap<>();

    private long heldBytes;

    /**
     * Makes a way on.
     *
     * @param firstOfRun gives the first of the shards in a row that share their next stop with a shard
     * @param nextStop gives the node for a shard, or {@link Leaders#UNKNOWN}
     * @param stranded takes the batches that have no next stop
     */
    ForwardQueue(
            NodeContext context,
            IntUnaryOperator firstOfRun,
            IntUnaryOperator nextStop,
            Function<List<Batch>, Message> envelope,
            Consumer<Batch> stranded,
            Consumer<Ack> refusals) {
        this.context = context;
        this.firstOfRun = firstOfRun;
        this.nextStop = nextStop;
        this.envelope = envelope;
        this.stranded = stranded;
        this.refusals = refusals;
    }

    void add(Batch batch) {
        waiting.computeIfAbsent(firstOfRun.applyAsInt(batch.shard()), first -> new ArrayList<>())
                .add(batch);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Sends what can go. Unless the queue is then empty, the caller must soon flush again. */
    void flush() {
        Map<Integer, List<Batch>> byNode = new TreeMap<>();
        waiting.forEachInt((first, batches) -> {
            int node = nextStop.applyAsInt(first);
            if (node != Leaders.UNKNOWN) {
                BitSet shards = sentTo.computeIfAbsent(node, key -> new BitSet());
                for (Batch batch : batches) {
                    shards.set(batch.shard());
                }
            }
            byNode.computeIfAbsent(node, key -> new ArrayList<>()).addAll(batches);
        });
        waiting.clear();
        heldBytes = 0;
        fullSince.keySet().retainAll(byNode.keySet());
        byNode.forEach(this::send);
    }

    /** Returns the shards whose batches went to a node, and forgets that they did. */
    IntStream takeShardsSentTo(int node) {
        BitSet shards = sentTo.remove(node);
        return shards == null ? IntStream.empty() : shards.stream();
    }

    private void send(int node, List<Batch> batches) {
        Link link = node == Leaders.UNKNOWN ? null : context.peers().to(node);
        if (link == null) {
            batches.forEach(stranded);
            return;
        }
        if (link.isWritable()) {
            overdrawn.remove(node);
        }
        ForwardWindow window = windows.computeIfAbsent(node, key -> new ForwardWindow(context.loop()));
        Batch.inMessages(admitted(node, link, window, batches), MESSAGE_BYTES, part -> link.send(envelope.apply(part)));
        window.onSent(link);
    }

    /** A full link still takes some small batches, so that one writer's large ones do not keep out everybody's. */
    private List<Batch> admitted(int node, Link link, ForwardWindow window, List<Batch> batches) {
        boolean writable = link.isWritable();
        long now = context.loop().nowMicros();
        long room =
                now - fullSince.getOrDefault(node, now) < HOLD_MICROS ? HeapShare.HELD_WRITES.of(context.host()) : 0;
        List<Batch> kept = new ArrayList<>(batches.size());
        Set<Long> heldSessions = new HashSet<>();
        for (Batch batch : batches) {
            int bytes = batch.changes().length();
            if (bytes <= SMALL_BATCH_BYTES
                    ? writable
                            || (!heldSessions.contains(batch.session())
                                    && overdrawn.getAndAdd(node, bytes) < MESSAGE_BYTES)
                    : writable && (node == context.self() || window.admit(bytes))) {
                kept.add(batch);
            } else if (!writable && heldBytes + bytes <= room) {
                heldBytes += bytes;
                heldSessions.add(batch.session());
                add(batch);
            } else {
                refusals.accept(Ack.refusing(batch, slowToTake(node)));
            }
        }
        if (writable) {
            fullSince.remove(node);
        } else {
            fullSince.putIfAbsent(node, now);
        }
        return kept;
    }

    /** Writers that are refused together must not come back together. */
    private BraidException slowToTake(int node) {
        int retryMillis = context.loop().random().nextInt(RETRY_MILLIS, 5 * RETRY_MILLIS);
        return new BraidException(ErrorCode.OVERLOADED, "Node " + node + " is slow to take writes.", retryMillis);
    }
}
