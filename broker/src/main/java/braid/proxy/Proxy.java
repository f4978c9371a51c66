package braid.proxy;

import static braid.protocol.WriteProtocol.WRITERS_LEVEL;

import braid.catalog.ShardNews;
import braid.link.Dispatcher;
import braid.link.Futures;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes batches from writers and from other proxies, passes them on where the {@link Router} says, and passes the answers
 * back. Any node can do so at any level. A batch that finds no proxy at the next level skips that.
 */
public final class Proxy {
    private static final long KEEP_OPENINGS_MICROS = 2_000_000;

    private static final long TRY_FULL_LINKS_MICROS = 2_000;

    private final NodeContext context;
    private final Router router;
    private final Shards shards;
    private final ShardNews news;
    private final Gather forwarding;
    private final Senders senders;
    private final DetourStop detourStop;
    private final ForwardQueue toLeaders;
    private final ForwardQueue aroundCuts;

    /** By the level of the proxies that they lead to. */
    private final List<ForwardQueue> toProxies = new ArrayList<>();

    /** Every writer opens a session to every shard, and any recent stamp of the shard will do for all of them. */
    private final Map<Integer, SessionOpened> recentOpenings = new HashMap<>();

    private Consumer<Ack> ownAnswers = ack -> {};
    private Consumer<List<Integer>> ownLosses = shards -> {};
    private long batchesForwarded;
    private boolean isRetryDue;

    public Proxy(NodeContext context, Router router, Shards shards) {
        this.context = context;
        this.router = router;
        this.shards = shards;
        this.news = new ShardNews(context.loop(), context.catalog());
        this.forwarding = context.newGather(this::forward);
        this.senders = new Senders(context);
        this.detourStop = new DetourStop(context.loop());
        Leaders leaders = context.leaders();
        this.toLeaders = new ForwardQueue(context, shard -> shard, leaders::of, Write::new, this::refuse, this::answer);
        this.aroundCuts = new ForwardQueue(
                context, shard -> shard, leaders::detourTo, PassBatches::new, toLeaders::add, this::answer);
    }

    public void start() {
        Dispatcher dispatcher = context.dispatcher();
        dispatcher.serve(
                GetRoutes.class,
                (link, request) -> request.ended() == GetRoutes.NO_SHARD
                        ? CompletableFuture.completedFuture(router.routesFor(request))
                        : news.after(request.ended()).thenApply(map -> router.routesFor(request)));
        dispatcher.serve(OpenSession.class, this::open);
        dispatcher.serve(ReadBeat.class, this::tellBeat);
        dispatcher.on(Write.class, (link, write) -> {
            if (link.node() == LinkProtocol.CLIENT) {
                accept(link, WRITERS_LEVEL, write.batches());
            } else {
                shards.write(link, write.batches()); // From a proxy, which takes this node for the leader.
            }
        });
        dispatcher.on(Pass.class, (link, pass) -> accept(link, levelOf(link, pass.level()), pass.batches()));
        dispatcher.on(PassBatches.class, (link, pass) -> passOn(link, pass.batches()));
        dispatcher.on(Written.class, (from, written) -> {
            written.acks().forEach(ack -> onAnswer(from.node(), ack));
            written.newLeaders().forEach(senders::passOn);
        });
        dispatcher.on(Resend.class, this::onResend);
        context.peers().onLost(this::onLost);
        context.counters().add("gateway_batches_total", () -> batchesForwarded);
    }

    /** Says who hears the answers on {@linkplain Batch#isPermanent permanent} sessions. */
    public void onOwnAnswer(Consumer<Ack> listener) {
        ownAnswers = listener;
    }

    /** Says who hears of the shards whose batches on permanent sessions may have been lost on the way. */
    public void onOwnLoss(Consumer<List<Integer>> listener) {
        ownLosses = listener;
    }

    /** Passes a batch on with the next tick. A part of this node calls it for a permanent session. */
    public void submit(Batch batch) {
        sendOn(0, batch);
        batchesForwarded++;
        forwarding.heard(this);
    }

    private CompletableFuture<Time> tellBeat(Link asker, ReadBeat read) {
        if (asker.node() != LinkProtocol.CLIENT) {
            context.rounds().onReport(asker.node(), read.load());
        }
        return CompletableFuture.completedFuture(context.rounds().time());
    }

    private CompletableFuture<SessionOpened> open(Link sender, OpenSession open) {
        int shard = open.shard();
        if (mayBeGone(shard)) {
            return refusalFor(shard, ErrorCode.WRITER_FORGOTTEN)
                    .thenCompose(why -> mayBeGone(shard) ? CompletableFuture.failedFuture(why) : open(sender, open));
        }
        int level = router.levelFor(shard, levelOf(sender, open.level()));
        int next = level == 0 ? Leaders.UNKNOWN : router.proxyTo(shard, level - 1);
        if (next == Leaders.UNKNOWN) {
            return context.leaders()
                    .callOnce(new ReadSessionStart(shard))
                    .exceptionallyCompose(why -> CompletableFuture.failedFuture(
                            Futures.isRefusal(why, ErrorCode.NOT_LEADER) && needsAnotherProxy(shard)
                                    ? context.leaders().leaderless(shard)
                                    : why));
        }
        SessionOpened recent = recentOpenings.get(shard);
        if (recent != null) {
            return CompletableFuture.completedFuture(recent);
        }
        return context.peers().call(next, new OpenSession(shard, level - 1)).thenApply(opened -> keep(shard, opened));
    }

    private SessionOpened keep(int shard, SessionOpened opened) {
        if (recentOpenings.isEmpty()) {
            context.loop().schedule(KEEP_OPENINGS_MICROS, recentOpenings::clear);
        }
        recentOpenings.put(shard, opened);
        return opened;
    }

    private void accept(Link sender, int sentAt, List<Batch> batches) {
        for (Batch batch : batches) {
            if (batch.shard() < 0 || batch.changes().length() > Limits.PINNED_BATCH_BYTES) {
                throw new BraidException(ErrorCode.INVALID_ARGUMENT, "A batch has no shard, or is over the limit.");
            }
            if (Batch.isPermanent(batch.session())) {
                throw new BraidException(
                        ErrorCode.INVALID_ARGUMENT, "Producer session " + batch.session() + " belongs to the nodes.");
            }
        }
        Senders.FirstCopies fresh = senders.heard(sender, sentAt, batches);
        if (sentAt == WRITERS_LEVEL && !context.peers().jammedTogether().isEmpty()) {
            // A detour would jam too. The writer now tries another proxy.
            BraidException jammed = new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "The links of node " + context.self() + " have jammed. Try another node.",
                    10);
            batches.forEach(batch -> answer(Ack.refusing(batch, jammed)));
            return;
        }
        context.counters().tracer().onProxied(batches);
        for (Batch batch : batches) {
            sendOn(router.levelFor(batch.shard(), sentAt), batch);
        }
        batchesForwarded += batches.size();
        if (sentAt != WRITERS_LEVEL) {
            context.rounds().onPassedOn(batches.size());
        } else if (fresh.batches() > 0) {
            context.rounds().onWrite(fresh.batches(), fresh.bytes());
        }
        forwarding.heard(sender);
    }

    private static int levelOf(Link sender, int named) {
        return sender.node() == LinkProtocol.CLIENT ? WRITERS_LEVEL : named;
    }

    private void sendOn(int level, Batch batch) {
        if (level == 0) {
            (context.leaders().detourTo(batch.shard()) == Leaders.UNKNOWN ? toLeaders : aroundCuts).add(batch);
            return;
        }
        while (toProxies.size() < level) {
            toProxies.add(wayTo(toProxies.size()));
        }
        toProxies.get(level - 1).add(batch);
    }

    private ForwardQueue wayTo(int level) {
        return new ForwardQueue(
                context,
                shard -> router.firstShardOf(shard, level),
                shard -> router.proxyTo(shard, level),
                part -> new Pass(part, level),
                batch -> sendOn(level, batch),
                this::answer);
    }

    /** Is the one stop of another node's detour. */
    private void passOn(Link sender, List<Batch> batches) {
        PeerProtocol.requireNode(sender);
        detourStop.heard(sender, batches);
        batches.forEach(toLeaders::add);
        forwarding.heard(sender);
    }

    private void forward() {
        for (int level = toProxies.size() - 1; level >= 0; level--) {
            toProxies.get(level).flush(); // From the top, since each hands what it cannot send to the next.
        }
        aroundCuts.flush();
        toLeaders.flush();
        if (!toLeaders.isEmpty() || !aroundCuts.isEmpty() || !toProxies.stream().allMatch(ForwardQueue::isEmpty)) {
            forwardAgainSoon();
        }
    }

    private void forwardAgainSoon() {
        if (!isRetryDue) {
            isRetryDue = true;
            context.loop().schedule(TRY_FULL_LINKS_MICROS, () -> {
                isRetryDue = false;
                forward();
            });
        }
    }

    /** The founding shards stay for good. */
    private boolean mayBeGone(int shard) {
        int founding = context.catalog().foundingShards();
        return founding > 0 && shard >= founding && !news.exists(shard);
    }

    /** Finds out whether a shard that this node does not know is gone, or only new. */
    private CompletableFuture<BraidException> refusalFor(int shard, ErrorCode ifGone) {
        return news.isGone(shard)
                .thenApply(isGone -> isGone
                        ? new BraidException(
                                ifGone,
                                "Shard %d no longer exists, so nobody can tell which writes it saved. Its history has passed retention, or a restore or a forced recovery has given it up."
                                        .formatted(shard))
                        : context.leaders().unreachable(shard));
    }

    private void refuse(Batch batch) {
        if (mayBeGone(batch.shard())) {
            // An intake would take WRITER_FORGOTTEN for the answer to a repeat.
            ErrorCode code = Batch.isPermanent(batch.session()) ? ErrorCode.CONFLICT : ErrorCode.WRITER_FORGOTTEN;
            Consumer<BraidException> refuser = why -> answer(Ack.refusing(batch, why));
            Futures.whenDone(context.loop(), refusalFor(batch.shard(), code), refuser, refuser);
            return;
        }
        context.leaders().seekDetour(batch.shard());
        answer(Ack.refusing(batch, context.leaders().unreachable(batch.shard())));
    }

    private void onAnswer(int from, Ack ack) {
        if (ack.failure() != null && ack.failure().code() == ErrorCode.NOT_LEADER) {
            context.leaders().refusedBy(ack.shard(), from);
            if (needsAnotherProxy(ack.shard())) {
                Failure cutOff = Failure.of(context.leaders().leaderless(ack.shard()));
                answer(new Ack(ack.shard(), ack.session(), ack.number(), 0, new long[0], cutOff));
                return;
            }
        }
        answer(ack);
    }

    /** A writer that hears {@code NOT_LEADER} waits here for an election, which this node could not hear of. */
    private boolean needsAnotherProxy(int shard) {
        return !context.leaders().reachesMajority(shard);
    }

    private void answer(Ack ack) {
        if (detourStop.answer(ack)) {
            return;
        }
        if (Batch.isPermanent(ack.session())) {
            ownAnswers.accept(ack);
        } else {
            context.counters().tracer().onProxyAnswered(ack);
            senders.answer(ack);
        }
    }

    private void onResend(Link from, Resend resend) {
        senders.tell(resend.secondHand() ? WRITERS_LEVEL : 1, new Resend(resend.shards(), true));
        askToResend(aroundCuts.takeShardsSentTo(from.node()));
    }

    private void onLost(int node) {
        askToResend(Stream.concat(Stream.of(toLeaders, aroundCuts), toProxies.stream())
                .flatMapToInt(onward -> onward.takeShardsSentTo(node)));
    }

    private void askToResend(IntStream shards) {
        List<Integer> affected = shards.boxed().toList();
        if (!affected.isEmpty()) {
            detourStop.onLost(affected);
            ownLosses.accept(affected);
            senders.tell(0, new Resend(affected, false));
        }
    }
}
