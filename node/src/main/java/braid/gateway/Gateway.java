package braid.gateway;

import braid.link.Dispatcher;
import braid.link.Gather;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.ReadBeat;
import braid.link.LinkProtocol.Time;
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
import braid.protocol.WriteProtocol.Pass;
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.shard.ShardProtocol.ReadClosedStamp;
import braid.shard.Shards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The first stop of every write, and in a large cluster also the second. Any node can be either; {@link Districts} says
 * which few are best. Only a client's batches are ever passed to another gateway, so none goes round in circles.
 */
public final class Gateway {
    private static final long KEEP_OPENINGS_MICROS = 2_000_000;

    private final NodeContext context;
    private final Districts districts;
    private final Shards shards;
    private final Gather forwarding;
    private final Senders senders;
    private final Onward toLeaders;
    private final Onward toGateways;
    /** Every writer opens a lane to every shard, and any recent stamp of the shard will do for all of them. */
    private final Map<Integer, LaneOpened> recentOpenings = new HashMap<>();

    private Consumer<Ack> ownAnswers = ack -> {};
    private long batchesForwarded;

    public Gateway(NodeContext context, Districts districts, Shards shards) {
        this.context = context;
        this.districts = districts;
        this.shards = shards;
        this.forwarding = new Gather(context.loop(), context::tickMicros, 3, this::forward);
        this.senders = new Senders(context);
        this.toLeaders = new Onward(context, 1, context.leaders()::of, Write::new, this::refuse, this::answer);
        this.toGateways =
                new Onward(context, Districts.SHARDS, districts::gatewayTo, Pass::new, toLeaders::add, this::answer);
    }

    public void start() {
        Dispatcher dispatcher = context.dispatcher();
        dispatcher.serve(GetRoutes.class, (link, request) -> CompletableFuture.completedFuture(districts.routes()));
        dispatcher.serve(OpenLane.class, this::open);
        dispatcher.serve(
                ReadBeat.class,
                (link, read) -> CompletableFuture.completedFuture(
                        new Time(context.beat().micros(), context.tickMicros())));
        dispatcher.on(Write.class, (link, write) -> {
            if (link.node() == LinkProtocol.CLIENT) {
                accept(link, write.batches());
            } else {
                shards.write(link, write.batches()); // From a gateway, which takes this node for the leader.
            }
        });
        dispatcher.on(Pass.class, (entrance, pass) -> accept(entrance, pass.batches()));
        dispatcher.on(Written.class, (from, written) -> written.acks().forEach(ack -> onAnswer(from.node(), ack)));
        dispatcher.on(Resend.class, (gateway, resend) -> senders.tellWriters(resend));
        context.peers().onLost(this::onLost);
        context.counters().add("gateway_batches_total", () -> batchesForwarded);
    }

    /** Says who hears the answers on {@linkplain Batch#isPermanent permanent} lanes. */
    public void onOwnAnswer(Consumer<Ack> listener) {
        ownAnswers = listener;
    }

    /** Passes a batch on with the next tick. A part of this node calls it for a permanent lane. */
    public void submit(Batch batch) {
        toLeaders.add(batch);
        batchesForwarded++;
        forwarding.heard(this);
    }

    private CompletableFuture<LaneOpened> open(Link sender, OpenLane open) {
        int shard = open.shard();
        int gateway = isFar(sender, shard) ? districts.gatewayTo(shard) : Leaders.UNKNOWN;
        if (gateway == Leaders.UNKNOWN) {
            return context.leaders()
                    .callOnce(new ReadClosedStamp(shard))
                    .thenApply(closed -> new LaneOpened(closed.stamp()));
        }
        LaneOpened recent = recentOpenings.get(shard);
        if (recent != null) {
            return CompletableFuture.completedFuture(recent);
        }
        return context.peers().call(gateway, open).thenApply(opened -> keep(shard, opened));
    }

    private LaneOpened keep(int shard, LaneOpened opened) {
        if (recentOpenings.isEmpty()) {
            context.loop().schedule(KEEP_OPENINGS_MICROS, recentOpenings::clear);
        }
        recentOpenings.put(shard, opened);
        return opened;
    }

    private void accept(Link sender, List<Batch> batches) {
        for (Batch batch : batches) {
            if (batch.shard() < 0 || batch.changes().length() > Limits.BATCH_BYTES) {
                throw new BraidException(ErrorCode.INVALID_ARGUMENT, "A batch has no shard, or is over the limit.");
            }
            if (Batch.isPermanent(batch.lane())) {
                throw new BraidException(ErrorCode.INVALID_ARGUMENT, "Lane " + batch.lane() + " belongs to the nodes.");
            }
        }
        senders.heard(sender, batches);
        for (Batch batch : batches) {
            (isFar(sender, batch.shard()) ? toGateways : toLeaders).add(batch);
        }
        batchesForwarded += batches.size();
        forwarding.heard(sender);
    }

    private boolean isFar(Link sender, int shard) {
        return sender.node() == LinkProtocol.CLIENT && districts.isFar(shard);
    }

    private void forward() {
        toGateways.flush(); // First, since what finds no gateway goes straight to its leader.
        toLeaders.flush();
    }

    private void refuse(Batch batch) {
        answer(Ack.refusing(batch, context.leaders().unreachable(batch.shard())));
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
        } else {
            senders.answer(ack);
        }
    }

    private void onLost(int node) {
        List<Integer> affected = IntStream.concat(toLeaders.takeShardsSentTo(node), toGateways.takeShardsSentTo(node))
                .boxed()
                .toList();
        if (!affected.isEmpty()) {
            senders.tellAll(new Resend(affected));
        }
    }
}
