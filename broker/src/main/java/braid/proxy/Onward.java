package braid.proxy;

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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/** Batches that wait to go on to their next stop, in one message for each node. */
final class Onward {
    private static final int MESSAGE_BYTES = 2 << 20;

    private final NodeContext context;
    private final int span;
    private final IntUnaryOperator nextStop;
    private final Function<List<Batch>, Message> envelope;
    private final Consumer<Batch> stranded;
    private final Consumer<Ack> refusals;

    /** By the first shard of a span. */
    private final Int2ObjectHashMap<List<Batch>> waiting = new Int2ObjectHashMap<>();

    /** By node, the spans that went there. One that has turned to another node since may still have lost a batch. */
    private final Int2ObjectHashMap<BitSet> sentTo = new Int2ObjectHashMap<>();

    /**
     * Makes a way on.
     *
     * @param span how many shards in a row share their next stop
     * @param nextStop gives the node for a shard, or {@link Leaders#UNKNOWN}
     * @param stranded takes the batches that have no next stop
     */
    Onward(
            NodeContext context,
            int span,
            IntUnaryOperator nextStop,
            Function<List<Batch>, Message> envelope,
            Consumer<Batch> stranded,
            Consumer<Ack> refusals) {
        this.context = context;
        this.span = span;
        this.nextStop = nextStop;
        this.envelope = envelope;
        this.stranded = stranded;
        this.refusals = refusals;
    }

    void add(Batch batch) {
        waiting.computeIfAbsent(batch.shard() - batch.shard() % span, first -> new ArrayList<>())
                .add(batch);
    }

    void flush() {
        Map<Integer, List<Batch>> byNode = new TreeMap<>();
        waiting.forEachInt((first, batches) -> {
            int node = nextStop.applyAsInt(first);
            if (node != Leaders.UNKNOWN) {
                sentTo.computeIfAbsent(node, key -> new BitSet()).set(first);
            }
            byNode.computeIfAbsent(node, key -> new ArrayList<>()).addAll(batches);
        });
        waiting.clear();
        byNode.forEach(this::send);
    }

    /** Returns the shards whose batches went to a node, and forgets that they did. */
    IntStream takeShardsSentTo(int node) {
        BitSet firsts = sentTo.remove(node);
        return firsts == null
                ? IntStream.empty()
                : firsts.stream().flatMap(first -> IntStream.range(first, first + span));
    }

    private void send(int node, List<Batch> batches) {
        Link link = node == Leaders.UNKNOWN ? null : context.peers().to(node);
        if (link == null) {
            batches.forEach(stranded);
        } else if (!link.isWritable()) {
            BraidException slow = new BraidException(ErrorCode.OVERLOADED, "Node " + node + " is slow to take writes.");
            batches.forEach(batch -> refusals.accept(Ack.refusing(batch, slow)));
        } else {
            Batch.inMessages(batches, MESSAGE_BYTES, part -> link.send(envelope.apply(part)));
        }
    }
}
