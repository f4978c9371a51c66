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
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** A writer's producer sessions, whose batches travel together: one message to each proxy a tick. Owned by the loop. */
final class ProducerSessions implements EndedSessions.Successors {
    private static final long WATCH_MICROS = 100_000;
    private static final long OPEN_AHEAD_AFTER_MICROS = 100_000;
    private static final int MOST_OPENED_AHEAD = 128;
    private static final int MESSAGE_BYTES = Limits.FRAME_BYTES / 4;

    private final Nodes nodes;
    private final Outcomes outcomes;
    private final WriteProgress progress;
    private final LateProxies lateProxies;
    private final OversizeQueue overdrafts;
    private final Runnable wantsToSend;
    private final TreeMap<Integer, List<String>> proxiesFromShard = new TreeMap<>();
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
        this.overdrafts = new OversizeQueue(nodes.loop);
        this.progress = new WriteProgress(nodes.loop);
        this.lateProxies = new LateProxies(nodes.loop);
        this.wantsToSend = wantsToSend;
        nodes.dispatcher.on(Written.class, this::onWritten);
        nodes.dispatcher.on(Resend.class, this::onResend);
        nodes.onWritable(wantsToSend);
        nodes.onLost((link, why) -> progress.onLost(link));
        nodes.onLost((link, why) -> lateProxies.onLost(link));
        nodes.onLost((link, why) -> all().forEach(session -> session.onLost(link, why)));
    }

    void follow(List<WriteProtocol.Route> named, boolean leadToLeaders) {
        direct = leadToLeaders;
        if (named.equals(routes)) {
            return;
        }
        routes = named;
        proxiesFromShard.clear();
        for (WriteProtocol.Route route : named) {
            nodes.learn(route.addresses());
            proxiesFromShard.put(route.firstShard(), route.addresses().isEmpty() ? nodes.known() : route.addresses());
        }
        byShard.forEach((shard, session) -> session.route.prefer(proxiesOf(shard)));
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
            divide(write).forEach(this::add);
        }
    }

    @Override
    public void putFirst(List<PendingWrites> unsaved) {
        for (int i = unsaved.size() - 1; i >= 0; i--) {
            divide(unsaved.get(i)).forEach(part -> busySessionAt(part.place).addFirst(part));
        }
    }

    /** A named writer's change follows others of one shard, and can go to no other. */
    private List<PendingWrites> divide(PendingWrites write) {
        int before = write.shard();
        List<PendingWrites> parts = write.divide(shards);
        if (write.span == null || parts.get(0).shard() == before) {
            return parts;
        }
        outcomes.fail(
                parts,
                new BraidException(
                        ErrorCode.WRITER_FORGOTTEN,
                        "Shard %d has passed its partitions on. Open the writer '%s' again, and go on from its checkpoint."
                                .formatted(before, write.span.name())));
        return List.of();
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
                .forEach(range -> nextToWriteTo(range).inheritedLosses.put(slots, why));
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
        for (int i = 0; i < busy.size(); i++) {
            ProducerSession session = busy.get(i);
            if (isHeldUp(session)) {
                session.waitForEarlier();
            } else {
                session.send(out);
            }
        }
        byProxy.forEach(ProducerSessions::send);
        if (overdrafts.takeRefused()) {
            Collections.rotate(busy, 1); // So that the next turn is another's.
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

    private boolean isHeldUp(ProducerSession session) {
        if (ended.holdUp(session.range) && byShard.get(session.range.shard()) == session) {
            return true;
        }
        if (session.ancestry != null || !session.inheritedLosses.isEmpty() || !session.isOpened()) {
            return false;
        }
        if (session.takeNewBeginning()) {
            earlier.doubt(session.range);
        }
        session.ancestry = earlier.vouchFor(session);
        return session.ancestry == null;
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
        if (written.acks().stream().anyMatch(ack -> ack.failure() == null)) {
            progress.onSaved(from);
        }
        for (Ack ack : written.acks()) {
            ProducerSession session = byShard.get(ack.shard());
            if (session != null) {
                session.onAck(from, ack);
            }
        }
        for (ProducerSession session : ended.all()) {
            written.acks().forEach(ack -> session.onAck(from, ack));
        }
        ended.advance();
    }

    private void onResend(Link from, Resend resend) {
        Set<Integer> affected = Set.copyOf(resend.shards());
        all().stream()
                .filter(session -> affected.contains(session.range.shard()))
                .forEach(session -> session.onResend(from));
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
        if (!ended.all().isEmpty()) {
            wantsToSend.run();
        }
        forgetIdle();
        leaveLateProxy();
        for (ProducerSession session : busy) {
            session.watch();
            session.returnToPreferredProxy();
        }
        keepWatching();
    }

    private void leaveLateProxy() {
        if (!direct) {
            lateProxies.look(busy, byShard.values());
        }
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
                    Route.preferring(nodes, proxiesOf(range.shard())),
                    outcomes,
                    progress,
                    lateProxies,
                    overdrafts,
                    wantsToSend,
                    range.since() == Stamps.NONE ? wantsToSend : this::sendSoon,
                    doubtsShards);
            byShard.put(range.shard(), session);
        }
        return session;
    }

    private List<String> proxiesOf(int shard) {
        return proxiesFromShard.floorEntry(shard).getValue();
    }

    private List<ProducerSession> all() {
        return Stream.concat(byShard.values().stream(), ended.all().stream()).toList();
    }
}
