package braid.client;

import static java.util.Objects.requireNonNull;

import braid.link.Link;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.LogPoint;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.protocol.WriteProtocol;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.protocol.WriteProtocol.NewLeader;
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A writer's producer sessions, whose batches travel together: one message a tick on each {@link Way}. Owned by the loop. */
final class ProducerSessions implements EndedSessions.Successors {
    private static final long WATCH_MICROS = 100_000;

    /** By then the sessions that need no pause are ready to send again. */
    private static final long RESEND_MICROS = 1_000;

    private static final long OPEN_AHEAD_AFTER_MICROS = 100_000;
    private static final int MOST_OPENED_AHEAD = 128;
    private static final int MESSAGE_BYTES = Limits.FRAME_BYTES / 4;

    private final Nodes nodes;
    private final Outcomes outcomes;
    private final LateProxies lateProxies;
    private final Runnable wantsToSend;
    private final TreeMap<Integer, Way> wayFromShard = new TreeMap<>();
    private final IntConsumer doubtsShards;
    private final EndedSessions ended;
    private final EarlierWrites earlier;

    /** The sessions to shards that take changes. */
    private final Map<Integer, ProducerSession> byShard = new LinkedHashMap<>();

    /** Every session that is not idle, and those that have become so since the last tick. */
    private final List<ProducerSession> busy = new ArrayList<>();

    private volatile OpenShards shards = OpenShards.NONE;
    private boolean direct;
    private boolean watching;
    private boolean isSendingSoon;
    private boolean closed;
    private List<WriteProtocol.Route> routes = List.of();
    private long bytesSent;
    private int namedTickMicros;

    ProducerSessions(Nodes nodes, Outcomes outcomes, Runnable wantsToSend, IntConsumer doubtsShards) {
        this.nodes = nodes;
        this.doubtsShards = doubtsShards;
        this.ended = new EndedSessions(this, this::sendSoon);
        this.earlier = new EarlierWrites(nodes, this::reportLoss, this::sendSoon);
        this.outcomes = outcomes;
        this.lateProxies = new LateProxies(nodes.loop);
        this.wantsToSend = wantsToSend;
        nodes.dispatcher.on(Written.class, this::onWritten);
        nodes.dispatcher.on(Resend.class, this::onResend);
        nodes.onWritable(wantsToSend);
        nodes.onLost(this::onLost);
    }

    void follow(List<WriteProtocol.Route> named, boolean leadToLeaders) {
        direct = leadToLeaders;
        if (named.equals(routes)) {
            return;
        }
        routes = named;
        TreeMap<Integer, Way> before = new TreeMap<>(wayFromShard);
        wayFromShard.clear();
        for (WriteProtocol.Route route : named) {
            nodes.learn(route.addresses());
            List<String> addresses = route.addresses().isEmpty() ? nodes.known() : route.addresses();
            Map.Entry<Integer, Way> old = before.floorEntry(route.firstShard());
            Way way = old == null
                    ? new Way(nodes, addresses)
                    : old.getKey() == route.firstShard()
                            ? old.getValue()
                            : old.getValue().fork();
            way.prefer(addresses);
            wayFromShard.put(route.firstShard(), way);
        }
        all().forEach(session -> session.belongTo(wayTo(session.range.shard())));
    }

    /** Returns the shards among which to place writes. Any thread may call. */
    OpenShards shards() {
        return shards;
    }

    boolean isOpen(int shard) {
        return byShard.containsKey(shard);
    }

    /** Returns a shard that has said {@code MOVED}, and whose successors are not known. */
    Optional<Integer> firstMoved() {
        return byShard.values().stream()
                .filter(ProducerSession::hasMoved)
                .map(session -> session.range.shard())
                .findFirst();
    }

    /** Goes on with other shards. Even an older list only costs time, since no slot ever has two sessions with batches in flight. */
    void moveTo(OpenShards next) {
        if (next.ranges.equals(shards.ranges)) {
            return;
        }
        Set<ShardRange> open = Set.copyOf(next.ranges);
        shards.ranges.stream().filter(old -> !open.contains(old)).forEach(old -> lookForRollback(old, next));
        shards = next;
        List<ProducerSession> ending = byShard.values().stream()
                .filter(session -> !open.contains(session.range))
                .toList();
        ending.forEach(session -> ended.add(requireNonNull(byShard.remove(session.range.shard()))));
        ending.forEach(session -> session.takeWaiting().forEach(this::add));
        ended.advance();
    }

    /** A point in the shard that is left shows a rollback too, if the writer has one. */
    private void lookForRollback(ShardRange left, OpenShards next) {
        ProducerSession session = byShard.get(left.shard());
        if (next.ranges.stream()
                .anyMatch(range -> range.shard() <= left.shard() && range.overlaps(left.from(), left.to()))) {
            earlier.doubt(left);
        } else if (session == null || session.reached().equals(LogPoint.START)) {
            earlier.doubtLast(left);
        }
    }

    void add(PendingWrites write) {
        if (write.among == shards) {
            busySessionAt(write.place).add(write);
        } else {
            write.divide(shards).forEach(this::add);
        }
    }

    @Override
    public void putFirst(List<PendingWrites> unsaved) {
        for (int i = unsaved.size() - 1; i >= 0; i--) {
            unsaved.get(i)
                    .divide(shards)
                    .forEach(part -> busySessionAt(part.place).addFirst(part));
        }
    }

    @Override
    public void goOnFrom(ProducerSession left) {
        if (shards.ranges.contains(left.range)) {
            sessionTo(left.range).goOnFrom(left.reached());
        } else if (!left.reached().equals(LogPoint.START)) {
            earlier.add(left);
            byShard.values().stream()
                    .filter(session -> session.range.overlaps(left.range.from(), left.range.to()))
                    .forEach(session -> session.follow(left));
        }
    }

    @Override
    public void reportLoss(ShardRange slots, BraidException why) {
        shards.ranges.stream()
                .filter(range -> range.overlaps(slots.from(), slots.to()))
                .forEach(range -> nextToWriteTo(range).inheritedLosses.put(partOf(slots, range), why));
    }

    /** A session that passes a loss on must not have the writer told again in the slots of others. */
    private static ShardRange partOf(ShardRange lost, ShardRange slots) {
        return new ShardRange(
                lost.shard(),
                Math.max(lost.from(), slots.from()),
                Math.min(lost.to(), slots.to()),
                lost.since(),
                lost.until());
    }

    /** If a shard's move was made again, the session to its first form can still save writes in it. */
    private ProducerSession nextToWriteTo(ShardRange range) {
        return ended.all().stream()
                .filter(session -> session.range.shard() == range.shard() && !session.isIdle())
                .findFirst()
                .orElseGet(() -> sessionTo(range));
    }

    /**
     * Opens a session to each shard, a little later. A writer with few writes would otherwise spend a round trip on
     * nearly every one. One that ends after its first write never gets this far.
     */
    void openAhead() {
        if (shards.ranges.size() <= MOST_OPENED_AHEAD) {
            nodes.loop.schedule(OPEN_AHEAD_AFTER_MICROS, () -> {
                if (!closed) {
                    shards.ranges.forEach(range -> sessionTo(range).openAhead());
                }
            });
        }
    }

    void send() {
        Map<Link, List<Batch>> byProxy = new LinkedHashMap<>();
        BiConsumer<Link, Batch> out = (link, batch) -> {
            byProxy.computeIfAbsent(link, unused -> new ArrayList<>()).add(batch);
            bytesSent += batch.changes().length();
        };
        forgetIdle();
        leaveLateProxy();
        long now = nodes.loop.nowMicros();
        boolean anyAwaitsItsTurn = false;
        for (int i = 0; i < busy.size(); i++) {
            ProducerSession session = busy.get(i);
            if (isHeldUp(session)) {
                session.waitForEarlier();
            } else {
                session.send(now, out);
                anyAwaitsItsTurn |= session.awaitsItsTurn();
            }
        }
        byProxy.forEach(ProducerSessions::send);
        if (anyAwaitsItsTurn) {
            busy.sort(Comparator.comparing(session -> !session.awaitsItsTurn()));
            wantsToSend.run();
        }
        keepWatching();
    }

    /** The steps from an ended shard to its successors follow each other at once. Each would otherwise add a tick to the wait. */
    private void sendSoon() {
        if (!isSendingSoon) {
            isSendingSoon = true;
            nodes.loop.execute(() -> {
                isSendingSoon = false;
                send();
            });
        }
    }

    /** A change of leader or proxy takes several tries, and the first few do not wait for a tick either. */
    private void resendSoon() {
        if (!busy.isEmpty()) {
            nodes.loop.schedule(RESEND_MICROS, this::sendSoon);
        }
    }

    private boolean isHeldUp(ProducerSession session) {
        if (ended.holdUp(session.range) && byShard.get(session.range.shard()) == session) {
            return true;
        }
        if (session.ancestry != null || !session.inheritedLosses.isEmpty() || !session.isOpened()) {
            return false;
        }
        ShardRange slots = session.isMisplaced() ? presentSlotsOf(session) : session.range;
        if (slots == null) {
            doubtsShards.accept(GetRoutes.NO_SHARD);
            return true;
        }
        if (session.takeNewBeginning()) {
            earlier.doubt(slots);
        }
        session.ancestry = earlier.vouchFor(session, slots);
        return session.ancestry == null;
    }

    /** After a restore, a number can stand for a shard with other slots. Returns null until the writer has heard which. */
    private @Nullable ShardRange presentSlotsOf(ProducerSession session) {
        return shards.ranges.contains(session.range)
                ? null
                : shards.ranges.stream()
                        .filter(range -> range.shard() == session.range.shard())
                        .findFirst()
                        .orElse(session.range);
    }

    /** Returns how many bytes of changes were sent since the last call. */
    long takeBytesSent() {
        long bytes = bytesSent;
        bytesSent = 0;
        return bytes;
    }

    /** Returns the tick that an answer has named since the last call, or 0. */
    int takeNamedTick() {
        int named = namedTickMicros;
        namedTickMicros = 0;
        return named;
    }

    void close(BraidException why) {
        closed = true;
        all().forEach(session -> session.fail(why));
    }

    private static void send(Link proxy, List<Batch> batches) {
        Batch.inMessages(batches, MESSAGE_BYTES, part -> proxy.send(new Write(part)));
    }

    private void onWritten(Link from, Written written) {
        namedTickMicros = written.tickMicros();
        for (Ack ack : written.acks()) {
            ProducerSession session = byShard.get(ack.shard());
            if (session != null) {
                session.onAck(from, ack);
            }
        }
        for (NewLeader leader : written.newLeaders()) {
            ProducerSession session = byShard.get(leader.shard());
            if (session != null) {
                session.onNewLeader(leader.time());
            }
        }
        if (written.acks().stream()
                .anyMatch(ack -> ack.isRefusedWith(ErrorCode.NOT_LEADER) || ack.isRefusedWith(ErrorCode.TIMED_OUT))) {
            resendSoon();
        }
        for (ProducerSession session : ended.all()) {
            written.acks().forEach(ack -> session.onAck(from, ack));
        }
        ended.advance();
    }

    private void onLost(Link link, BraidException why) {
        lateProxies.onLost(link);
        wayFromShard.values().forEach(way -> way.noteLoss(link));
        all().forEach(session -> session.onLost(link, why));
        resendSoon();
    }

    private void onResend(Link from, Resend resend) {
        Set<Integer> affected = Set.copyOf(resend.shards());
        all().stream()
                .filter(session -> affected.contains(session.range.shard()))
                .forEach(session -> session.onResend(from));
        resendSoon();
    }

    private void keepWatching() {
        if (!watching && !busy.isEmpty()) {
            watching = true;
            nodes.loop.schedule(WATCH_MICROS, this::watch);
        }
    }

    private void watch() {
        watching = false;
        ended.advance();
        if (!ended.all().isEmpty() || busy.stream().anyMatch(ProducerSession::isMisplaced)) {
            wantsToSend.run();
        }
        forgetIdle();
        if (leaveLateProxy()) {
            wantsToSend.run();
        }
        busy.forEach(ProducerSession::watch);
        keepWatching();
    }

    private boolean leaveLateProxy() {
        return !direct && lateProxies.look(busy);
    }

    private void forgetIdle() {
        busy.forEach(session -> session.listed = !session.isIdle());
        busy.removeIf(session -> !session.listed);
    }

    private ProducerSession busySessionAt(int place) {
        ProducerSession session = sessionTo(shards.ranges.get(place));
        if (!session.listed) {
            session.listed = true;
            busy.add(session);
        }
        return session;
    }

    private ProducerSession sessionTo(ShardRange range) {
        ProducerSession session = byShard.get(range.shard());
        if (session == null) {
            session = new ProducerSession(
                    range,
                    nodes.loop,
                    wayTo(range.shard()),
                    outcomes,
                    lateProxies,
                    wantsToSend,
                    range.since() == Stamps.NONE ? wantsToSend : this::sendSoon,
                    doubtsShards);
            byShard.put(range.shard(), session);
        }
        return session;
    }

    private Way wayTo(int shard) {
        return wayFromShard.floorEntry(shard).getValue();
    }

    private List<ProducerSession> all() {
        return Stream.concat(byShard.values().stream(), ended.all().stream()).toList();
    }
}
