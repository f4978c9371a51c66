package braid.gateway;

import braid.link.Dispatcher;
import braid.link.Gather;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.ReadBeat;
import braid.link.LinkProtocol.Time;
import braid.link.Pacer;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.protocol.WriteProtocol.LaneOpened;
import braid.protocol.WriteProtocol.OpenLane;
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.shard.ShardProtocol.Closed;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;

/** The first stop of every write. Any node can be one; {@link Districts} says which few are best. */
public final class Gateway {
    private static final long FORGET_LANES_MICROS = 30_000_000;
    private static final int MESSAGE_BYTES = 2 << 20;

    private final NodeContext context;
    private final Shards shards;
    private final Gather forwarding;
    private final Pacer answering;
    private final List<Batch> waiting = new ArrayList<>();
    private final Map<Link, List<Ack>> answers = new LinkedHashMap<>();
    private final Set<Link> writers = new LinkedHashSet<>();
    /** Where each shard's batches last went. */
    private final Map<Integer, Integer> sentTo = new TreeMap<>();

    private Long2ObjectHashMap<Link> lanes = new Long2ObjectHashMap<>();
    private Long2ObjectHashMap<Link> olderLanes = new Long2ObjectHashMap<>();
    private Consumer<Ack> ownAnswers = ack -> {};
    private long batchesForwarded;

    public Gateway(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        this.forwarding = new Gather(context.loop(), context::tickMicros, 3, this::forward);
        this.answering = new Pacer(context.loop(), context.beat()::micros, this::sendAnswers);
    }

    public void start() {
        Dispatcher dispatcher = context.dispatcher();
        dispatcher.serve(
                GetRoutes.class, (link, request) -> CompletableFuture.completedFuture(Districts.routes(context)));
        dispatcher.serve(
                OpenLane.class,
                (link, open) -> context.leaders()
                        .callOnce(new Closed(open.shard()))
                        .thenApply(closed -> new LaneOpened(closed.stamp())));
        dispatcher.serve(
                ReadBeat.class,
                (link, read) -> CompletableFuture.completedFuture(
                        new Time(context.beat().micros())));
        dispatcher.on(Write.class, (link, write) -> {
            if (link.node() == LinkProtocol.CLIENT) {
                accept(link, write.batches());
            } else {
                shards.write(link, write.batches());
            }
        });
        dispatcher.on(Written.class, (leader, written) -> written.acks().forEach(ack -> onAnswer(leader.node(), ack)));
        context.peers().onLost(this::onLost);
        context.loop().every(FORGET_LANES_MICROS, () -> {
            olderLanes = lanes;
            lanes = new Long2ObjectHashMap<>();
        });
        context.counters().add("gateway_batches_total", () -> batchesForwarded);
    }

    private void accept(Link writer, List<Batch> batches) {
        if (writers.add(writer)) {
            writer.onClosed(reason -> writers.remove(writer));
        }
        for (Batch batch : batches) {
            if (batch.shard() < 0 || batch.changes().length() > Limits.BATCH_BYTES) {
                throw new BraidException(ErrorCode.INVALID_ARGUMENT, "A batch has no shard, or is over the limit.");
            }
            if (Batch.isPermanent(batch.lane())) {
                throw new BraidException(ErrorCode.INVALID_ARGUMENT, "Lane " + batch.lane() + " belongs to the nodes.");
            }
            lanes.put(key(batch.lane(), batch.shard()), writer);
        }
        waiting.addAll(batches);
        forwarding.heard(writer);
    }

    /** Says who hears the answers on {@linkplain Batch#isPermanent permanent} lanes. */
    public void onOwnAnswer(Consumer<Ack> listener) {
        ownAnswers = listener;
    }

    /** Passes a batch on with the next tick. A part of this node calls it for a permanent lane. */
    public void submit(Batch batch) {
        waiting.add(batch);
        forwarding.heard(this);
    }

    private void forward() {
        long tick = context.tickMicros();
        answering.setTick(tick, tick * 9 / 10); // Just before the writers' next batches.
        Map<Integer, Integer> leaders = new HashMap<>();
        Map<Integer, List<Batch>> byLeader = new TreeMap<>();
        for (Batch batch : waiting) {
            int leader = leaders.computeIfAbsent(batch.shard(), this::route);
            byLeader.computeIfAbsent(leader, key -> new ArrayList<>()).add(batch);
        }
        batchesForwarded += waiting.size();
        waiting.clear();
        byLeader.forEach(this::send);
    }

    private int route(int shard) {
        int leader = context.leaders().of(shard);
        if (leader != Leaders.UNKNOWN) {
            sentTo.put(shard, leader);
        }
        return leader;
    }

    private void send(int leader, List<Batch> batches) {
        Link link = leader == Leaders.UNKNOWN ? null : context.peers().to(leader);
        if (link == null || !link.isWritable()) {
            for (Batch batch : batches) {
                answer(Ack.refusing(
                        batch,
                        link == null
                                ? context.leaders().unreachable(batch.shard())
                                : new BraidException(
                                        ErrorCode.OVERLOADED, "Node " + leader + " is slow to take writes.")));
            }
            return;
        }
        int first = 0;
        int bytes = 0;
        for (int i = 0; i < batches.size(); i++) {
            bytes += batches.get(i).changes().length() + 64;
            if (bytes >= MESSAGE_BYTES || i == batches.size() - 1) {
                link.send(new Write(batches.subList(first, i + 1)));
                first = i + 1;
                bytes = 0;
            }
        }
    }

    private void onAnswer(int from, Ack ack) {
        if (ack.failure() != null && ack.failure().code() == ErrorCode.NOT_LEADER) {
            context.leaders().refusedBy(ack.shard(), from);
        }
        answer(ack);
    }

    private void answer(Ack ack) {
        if (Batch.isPermanent(ack.lane())) {
            ownAnswers.accept(ack);
            return;
        }
        long key = key(ack.lane(), ack.shard());
        Link writer = lanes.get(key);
        writer = writer != null ? writer : olderLanes.get(key);
        if (writer != null) {
            answers.computeIfAbsent(writer, link -> new ArrayList<>()).add(ack);
            answering.request();
        }
    }

    private void sendAnswers() {
        Map<Link, List<Ack>> due = new LinkedHashMap<>(answers);
        answers.clear();
        due.forEach((writer, acks) -> {
            if (writer.isWritable()) { // One that does not read its answers will send again, and be answered then.
                writer.send(new Written(acks));
            }
        });
    }

    private void onLost(int node) {
        List<Integer> affected = sentTo.keySet().stream()
                .filter(shard -> Objects.equals(sentTo.get(shard), node))
                .toList();
        if (!affected.isEmpty()) {
            affected.forEach(sentTo::remove);
            writers.forEach(writer -> writer.send(new Resend(affected)));
        }
    }

    private static long key(long lane, int shard) {
        return lane + shard * 0x9E37_79B9_7F4A_7C15L;
    }
}
