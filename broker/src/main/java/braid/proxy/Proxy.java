package braid.proxy;

import braid.link.Dispatcher;
import braid.link.Gather;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.ReadBeat;
import braid.link.LinkProtocol.Time;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.peer.PeerProtocol;
import braid.peer.PeerProtocol.PassBatches;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.protocol.WriteProtocol.OpenSession;
import braid.protocol.WriteProtocol.Pass;
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.SessionOpened;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.shard.ShardProtocol.ReadSessionStart;
import braid.shard.Shards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Every {@link Stop} between a writer and a leader. Any node can be any of them; {@link Districts} says which few are
 * best. A batch that finds no node for its next stop skips it.
 */
public final class Proxy {
    private static final long KEEP_OPENINGS_MICROS = 2_000_000;

    private final NodeContext context;
    private final Districts districts;
    private final Ways ways;
    private final Shards shards;
    private final Gather forwarding;
    private final Senders senders;
    private final DetourStop detourStop;
    private final Onward toLeaders;
    private final Onward aroundCuts;
    private final Onward toProxies;
    private final Onward toJunctions;
    /** Every writer opens a session to every shard, and any recent stamp of the shard will do for all of them. */
    private final Map<Integer, SessionOpened> recentOpenings = new HashMap<>();

    private Consumer<Ack> ownAnswers = ack -> {};
    private long batchesForwarded;

    public Proxy(NodeContext context, Districts districts, Shards shards) {
        this.context = context;
        this.districts = districts;
        this.ways = new Ways(context, districts);
        this.shards = shards;
        this.forwarding = new Gather(context.loop(), context::tickMicros, this::forward);
        this.senders = new Senders(context);
        this.detourStop = new DetourStop(context.loop());
        this.toLeaders = new Onward(context, 1, context.leaders()::of, Write::new, this::refuse, this::answer);
        this.aroundCuts =
                new Onward(context, 1, context.leaders()::detourTo, PassBatches::new, toLeaders::add, this::answer);
        this.toProxies = new Onward(
                context,
                Districts.SHARDS,
                ways::proxyTo,
                part -> new Pass(part, false),
                this::sendToLeader,
                this::answer);
        this.toJunctions = new Onward(
                context,
                Districts.SHARDS,
                ways::junctionTo,
                part -> new Pass(part, true),
                toProxies::add,
                this::answer);
    }

    public void start() {
        Dispatcher dispatcher = context.dispatcher();
        dispatcher.serve(GetRoutes.class, (link, request) -> CompletableFuture.completedFuture(districts.routes()));
        dispatcher.serve(OpenSession.class, this::open);
        dispatcher.serve(ReadBeat.class, this::tellBeat);
        dispatcher.on(Write.class, (link, write) -> {
            if (link.node() == LinkProtocol.CLIENT) {
                accept(link, Stop.ENTRANCE, write.batches());
            } else {
                shards.write(link, write.batches()); // From a proxy, which takes this node for the leader.
            }
        });
        dispatcher.on(Pass.class, (link, pass) -> accept(link, sentTo(link, pass.toJunction()), pass.batches()));
        dispatcher.on(PassBatches.class, (link, pass) -> passOn(link, pass.batches()));
        dispatcher.on(Written.class, (from, written) -> written.acks().forEach(ack -> onAnswer(from.node(), ack)));
        dispatcher.on(Resend.class, this::onResend);
        context.peers().onLost(this::onLost);
        context.counters().add("gateway_batches_total", () -> batchesForwarded);
    }

    /** Says who hears the answers on {@linkplain Batch#isPermanent permanent} sessions. */
    public void onOwnAnswer(Consumer<Ack> listener) {
        ownAnswers = listener;
    }

    /** Passes a batch on with the next tick. A part of this node calls it for a permanent session. */
    public void submit(Batch batch) {
        sendToLeader(batch);
        batchesForwarded++;
        forwarding.heard(this);
    }

    private CompletableFuture<Time> tellBeat(Link asker, ReadBeat read) {
        if (asker.node() != LinkProtocol.CLIENT) {
            context.rounds().onReport(asker.node(), read.load());
        }
        return CompletableFuture.completedFuture(new Time(context.beat().micros(), context.tickMicros()));
    }

    private CompletableFuture<SessionOpened> open(Link sender, OpenSession open) {
        int shard = open.shard();
        Stop stop = ways.stopFor(shard, sentTo(sender, open.toJunction()));
        int next = switch (stop) {
            case ENTRANCE -> ways.junctionTo(shard);
            case JUNCTION -> ways.proxyTo(shard);
            case PROXY -> Leaders.UNKNOWN;
        };
        if (next == Leaders.UNKNOWN) {
            return context.leaders().callOnce(new ReadSessionStart(shard));
        }
        SessionOpened recent = recentOpenings.get(shard);
        if (recent != null) {
            return CompletableFuture.completedFuture(recent);
        }
        return context.peers()
                .call(next, new OpenSession(shard, stop == Stop.ENTRANCE))
                .thenApply(opened -> keep(shard, opened));
    }

    private SessionOpened keep(int shard, SessionOpened opened) {
        if (recentOpenings.isEmpty()) {
            context.loop().schedule(KEEP_OPENINGS_MICROS, recentOpenings::clear);
        }
        recentOpenings.put(shard, opened);
        return opened;
    }

    private void accept(Link sender, Stop sentTo, List<Batch> batches) {
        for (Batch batch : batches) {
            if (batch.shard() < 0 || batch.changes().length() > Limits.BATCH_BYTES) {
                throw new BraidException(ErrorCode.INVALID_ARGUMENT, "A batch has no shard, or is over the limit.");
            }
            if (Batch.isPermanent(batch.session())) {
                throw new BraidException(
                        ErrorCode.INVALID_ARGUMENT, "Producer session " + batch.session() + " belongs to the nodes.");
            }
        }
        senders.heard(sender, sentTo, batches);
        for (Batch batch : batches) {
            sendOn(ways.stopFor(batch.shard(), sentTo), batch);
        }
        batchesForwarded += batches.size();
        context.rounds().onBatches(batches.size());
        forwarding.heard(sender);
    }

    private static Stop sentTo(Link sender, boolean toJunction) {
        return sender.node() == LinkProtocol.CLIENT ? Stop.ENTRANCE : toJunction ? Stop.JUNCTION : Stop.PROXY;
    }

    private void sendOn(Stop from, Batch batch) {
        switch (from) {
            case ENTRANCE -> toJunctions.add(batch);
            case JUNCTION -> toProxies.add(batch);
            case PROXY -> sendToLeader(batch);
        }
    }

    private void sendToLeader(Batch batch) {
        (context.leaders().detourTo(batch.shard()) == Leaders.UNKNOWN ? toLeaders : aroundCuts).add(batch);
    }

    /** Is the one stop of another node's detour. */
    private void passOn(Link sender, List<Batch> batches) {
        PeerProtocol.requireNode(sender);
        detourStop.heard(sender, batches);
        batches.forEach(toLeaders::add);
        forwarding.heard(sender);
    }

    private void forward() {
        toJunctions.flush(); // In this order, since each hands what it cannot send to the next.
        toProxies.flush();
        aroundCuts.flush();
        toLeaders.flush();
    }

    private void refuse(Batch batch) {
        answer(Ack.refusing(batch, context.leaders().unreachable(batch.shard())));
    }

    private void onAnswer(int from, Ack ack) {
        if (ack.failure() != null && ack.failure().code() == ErrorCode.NOT_LEADER) {
            context.leaders().refusedBy(ack.shard(), from);
            if (!context.leaders().reachesMajority(ack.shard())) { // Tells the writer to try another proxy.
                Failure cutOff = Failure.of(context.leaders().leaderless(ack.shard()));
                answer(new Ack(ack.shard(), ack.session(), ack.number(), 0, new long[0], cutOff));
                return;
            }
        }
        answer(ack);
    }

    private void answer(Ack ack) {
        if (detourStop.answer(ack)) {
            return;
        }
        if (Batch.isPermanent(ack.session())) {
            ownAnswers.accept(ack);
        } else {
            senders.answer(ack);
        }
    }

    private void onResend(Link from, Resend resend) {
        senders.tell(resend.secondHand() ? Stop.ENTRANCE : Stop.JUNCTION, new Resend(resend.shards(), true));
        askToResend(aroundCuts.takeShardsSentTo(from.node()));
    }

    private void onLost(int node) {
        askToResend(Stream.of(toLeaders, aroundCuts, toProxies, toJunctions)
                .flatMapToInt(onward -> onward.takeShardsSentTo(node)));
    }

    private void askToResend(IntStream shards) {
        List<Integer> affected = shards.boxed().toList();
        if (!affected.isEmpty()) {
            detourStop.onLost(affected);
            senders.tell(Stop.PROXY, new Resend(affected, false));
        }
    }
}
