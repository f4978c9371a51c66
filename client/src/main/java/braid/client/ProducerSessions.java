package braid.client;

import braid.link.Link;
import braid.model.BraidException;
import braid.model.Limits;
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
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A writer's producer sessions, whose batches travel together: one message to each proxy a tick. Owned by the loop. */
final class ProducerSessions {
    private static final long WATCH_MICROS = 100_000;
    private static final long OPEN_AHEAD_AFTER_MICROS = 100_000;
    private static final int MOST_OPENED_AHEAD = 128;
    private static final int MESSAGE_BYTES = Limits.FRAME_BYTES / 4;

    private final Nodes nodes;
    private final Outcomes outcomes;
    private final WriteProgress progress;
    private final OversizeQueue overdrafts;
    private final Runnable wantsToSend;
    private final TreeMap<Integer, List<String>> proxiesFromShard = new TreeMap<>();
    private final List<@Nullable ProducerSession> byShard = new ArrayList<>();
    private final List<ProducerSession> all = new ArrayList<>();

    /** Every session that is not idle, and those that have become so since the last tick. */
    private final List<ProducerSession> busy = new ArrayList<>();

    private boolean watching;
    private boolean closed;
    private List<WriteProtocol.Route> routes = List.of();
    private long bytesSent;
    private int namedTickMicros;

    ProducerSessions(Nodes nodes, Outcomes outcomes, Runnable wantsToSend) {
        this.nodes = nodes;
        this.outcomes = outcomes;
        this.overdrafts = new OversizeQueue(nodes.loop);
        this.progress = new WriteProgress(nodes.loop);
        this.wantsToSend = wantsToSend;
        nodes.dispatcher.on(Written.class, this::onWritten);
        nodes.dispatcher.on(Resend.class, this::onResend);
        nodes.onWritable(wantsToSend);
        nodes.onLost((link, why) -> progress.onLost(link));
        nodes.onLost((link, why) -> all.forEach(session -> session.onLost(link, why)));
    }

    void follow(List<WriteProtocol.Route> named) {
        if (named.equals(routes)) {
            return;
        }
        routes = named;
        proxiesFromShard.clear();
        for (WriteProtocol.Route route : named) {
            nodes.learn(route.addresses());
            proxiesFromShard.put(route.firstShard(), route.addresses().isEmpty() ? nodes.known() : route.addresses());
        }
        for (int shard = 0; shard < byShard.size(); shard++) {
            ProducerSession session = byShard.get(shard);
            if (session != null) {
                session.route.prefer(proxiesOf(shard));
            }
        }
    }

    void add(PendingWrites write) {
        ProducerSession session = sessionTo(write.shard);
        if (!session.listed) {
            session.listed = true;
            busy.add(session);
        }
        session.add(write);
    }

    /**
     * Opens a session to each shard, a little later. A writer with few writes would otherwise spend a round trip on
     * nearly every one. One that ends after its first write never gets this far.
     */
    void openAhead(int shards) {
        if (shards <= MOST_OPENED_AHEAD) {
            nodes.loop.schedule(OPEN_AHEAD_AFTER_MICROS, () -> {
                for (int shard = 0; shard < shards && !closed; shard++) {
                    sessionTo(shard).openAhead();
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
        busy.forEach(session -> session.send(out));
        byProxy.forEach(ProducerSessions::send);
        if (overdrafts.takeRefused()) {
            Collections.rotate(busy, 1); // So that the next turn is another's.
            wantsToSend.run();
        }
        keepWatching();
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
        all.forEach(session -> session.fail(why));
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
            ProducerSession session = find(ack.shard());
            if (session != null) {
                session.onAck(from, ack);
            }
        }
    }

    private void onResend(Link from, Resend resend) {
        for (int shard : resend.shards()) {
            ProducerSession session = find(shard);
            if (session != null) {
                session.onResend(from);
            }
        }
    }

    private void keepWatching() {
        if (!watching && !busy.isEmpty()) {
            watching = true;
            nodes.loop.schedule(WATCH_MICROS, this::watch);
        }
    }

    private void watch() {
        watching = false;
        forgetIdle();
        for (ProducerSession session : busy) {
            session.watch();
            session.returnToPreferredProxy();
        }
        keepWatching();
    }

    private void forgetIdle() {
        busy.forEach(session -> session.listed = !session.isIdle());
        busy.removeIf(session -> !session.listed);
    }

    private ProducerSession sessionTo(int shard) {
        ProducerSession session = find(shard);
        if (session == null) {
            session = new ProducerSession(
                    shard,
                    nodes.loop,
                    Route.preferring(nodes, proxiesOf(shard)),
                    outcomes,
                    progress,
                    overdrafts,
                    wantsToSend);
            byShard.addAll(Collections.nCopies(Math.max(0, shard + 1 - byShard.size()), null));
            byShard.set(shard, session);
            all.add(session);
        }
        return session;
    }

    private List<String> proxiesOf(int shard) {
        return proxiesFromShard.floorEntry(shard).getValue();
    }

    private @Nullable ProducerSession find(int shard) {
        return shard >= 0 && shard < byShard.size() ? byShard.get(shard) : null;
    }
}
