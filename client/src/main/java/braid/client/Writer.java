package braid.client;

import braid.link.X;
import braid.link.Futures;
import braid.link.LinkProtocol.Time;
import braid.link.Pacer;
import braid.link.TickClock;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.Feed;
import braid.model.Header;
import braid.model.Limits;
import braid.model.ShardMap;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.protocol.WriteProtocol.Routes;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Saves changes: each once, and those of one key in the order of the calls. It retries while nodes fail. A write fails
 * if it is refused for good, as with {@code WRITER_FORGOTTEN}, or if no node answers the first look-up of its table.
 *
 * <p>A call copies the change and returns. It throws a {@link BraidException} for a change that breaks a limit. While
 * the buffer is full it waits, or where it may not it throws {@code OVERLOADED}. Results complete on the client's loop,
 * so what is chained to them must be quick.
 */
public final class Writer {
    /** How often a writer that is not busy asks for its routes. A busy one gets them with each reading of its beat. */
    private static final long ROUTES_MICROS = 30_000_000;

    /** One that sends this often reads its beat even if it never waits for a tick, since that tick may be out of date. */
    private static final int SENDS_FOR_A_READING = 20;

    /** A burst counts as spread over at least this long. */
    private static final long RATE_MICROS = 500_000;

    private final LoopGate gate;
    private final WriteBuffer buffer;
    private final boolean waitsWhenFull;
    private final Map<String, Destination> tables = new ConcurrentHashMap<>();

    @SuppressWarnings("ThreadLocalUsage") // A thread has a share in each writer.
    private final ThreadLocal<FlushInterval.Share> shares = ThreadLocal.withInitial(FlushInterval.Share::new);

    // The rest belongs to the loop.
    private final Nodes nodes;

    private final Outcomes outcomes;
    private final TickClock beat;
    private final Pacer pacer;
    private final ProducerSessions sessions;
    private final Map<String, List<PendingWrites>> awaitingTable = new LinkedHashMap<>();
    private long shardsVersion;
    private boolean findingShards;
    private @Nullable Spans spans;
    private long dice;
    private long askedAt;
    private int sendsSinceAsked;
    private boolean direct;
    private long tickMicros;
    private long routesDue = Long.MAX_VALUE;

    Writer(LoopGate gate, Nodes nodes, long bufferBytes, boolean waitsWhenFull, boolean waitsForDiskSpace) {
        this.gate = gate;
        this.nodes = nodes;

        this.waitsWhenFull = waitsWhenFull;
        this.buffer = new WriteBuffer(bufferBytes);
        this.outcomes = new Outcomes(buffer, waitsForDiskSpace);
        this.beat = new TickClock(
                nodes.loop,
                () -> nodes.callOnce(askForRoutes(GetRoutes.NO_SHARD)).thenApply(this::follow));
        this.pacer = new Pacer(nodes.loop, beat::micros, this::onTick);
        this.sessions = new ProducerSessions(nodes, outcomes, pacer::request, this::findShards);
    }

    public CompletableFuture<Saved> put(String table, String key, String value) {
        return put(table, Bytes.utf8(key), Bytes.utf8(value));
    }

    public CompletableFuture<Saved> put(String table, Bytes key, Bytes value) {
        return put(table, key, value, List.of());
    }

    public CompletableFuture<Saved> put(String table, Bytes key, Bytes value, List<Header> headers) {
        return write(table, key, Objects.requireNonNull(value, "A put needs a value."), headers);
    }

    public CompletableFuture<Saved> delete(String table, String key) {
        return delete(table, Bytes.utf8(key));
    }

    public CompletableFuture<Saved> delete(String table, Bytes key) {
        return write(table, key, null, List.of());
    }

    /** Saves a put, or with a null value a delete. */
    public CompletableFuture<Saved> write(String table, Bytes key, @Nullable Bytes value, List<Header> headers) {
        return add(PendingWrites.of(
                shares.get(), table, tables.get(table), sessions.shards(), key, value, headers, Limits.VALUE_BYTES));
    }

    /** Saves a change exactly as it was read, with all that a Kafka producer gave it. See {@link Scan#bytes()}. */
    public CompletableFuture<Saved> write(String table, ChangeFormat change) {
        change.validate();
        return add(PendingWrites.of(shares.get(), table, tables.get(table), sessions.shards(), change));
    }

    /** Makes this the writer behind a {@link NamedWriter}, before its first write. */
    void writeAs(Spans named, Consumer<BraidException> onFailure) {
        spans = named;
        outcomes.stopAtFirstFailure(onFailure);
    }

    void writeAt(Bytes position, String table, Bytes key, @Nullable Bytes value, List<Header> headers) {
        PendingWrites write = PendingWrites.of(
                shares.get(),
                table,
                tables.get(table),
                sessions.shards(),
                key,
                value,
                headers,
                Limits.NAMED_VALUE_BYTES);
        write.position = position;
        var unused = add(write);
    }

    private CompletableFuture<Saved> add(PendingWrites write) {
        CompletableFuture<Saved> result = write.results.get(0); // Once in the buffer, others may join the list.
        if (buffer.add(write, waitsWhenFull && gate.mayBlock())) {
            gate.execute(pacer::request);
        }
        return result;
    }

    /**
     * Completes when every earlier write has an outcome. Fails if one since the last flush has failed, or one that this
     * thread has made since its own last flush.
     */
    public CompletableFuture<Void> flush() {
        FlushInterval.Share share = shares.get();
        shares.remove();
        FlushInterval ended = buffer.endGeneration();
        return gate.submit(() -> {
            takeNewWrites();
            pacer.request();
            return outcomes.flush(ended, share);
        });
    }

    /** Takes no more writes, and completes when those that it has taken have an outcome. Any thread may call. */
    CompletableFuture<Void> finish(BraidException reason) {
        buffer.close(reason);
        return flush();
    }

    /** Returns why the first write failed that had no outcome when the writer was told to finish or close, or null. */
    @Nullable
    BraidException failureSinceClosing() {
        return outcomes.failureSinceClosing();
    }

    void close(BraidException reason) {
        buffer.close(reason);
        List<PendingWrites> unsent = buffer.drain();
        unsent.forEach(outcomes::expect);
        awaitingTable.values().forEach(unsent::addAll);
        awaitingTable.clear();
        sessions.close(reason);
        outcomes.fail(unsent, reason);
    }

    private void onTick() {
        int named = sessions.takeNamedTick();
        tickMicros = named > 0 ? named : tickMicros;
        pacer.setTick(X.get("tick", tickMicros), 0);
        if (++sendsSinceAsked >= SENDS_FOR_A_READING) {
            beat.keepUp();
        }
        boolean busy = WriteBuffer.isBusy(takeNewWrites());
        sessions.send();
        if (busy) {
            pacer.request();
        }
        if (nodes.loop.nowMicros() > routesDue) {
            refreshRoutes();
        }
    }

    private void refreshRoutes() {
        routesDue = Long.MAX_VALUE;
        Futures.whenDone(
                nodes.loop,
                fetchRoutes(),
                done -> sessions.openAhead(),
                refusal -> routesDue = nodes.loop.nowMicros() + ROUTES_MICROS);
    }

    private List<PendingWrites> takeNewWrites() {
        List<PendingWrites> writes = buffer.drain();
        for (PendingWrites write : writes) {
            outcomes.expect(write);
            route(write);
        }
        return writes;
    }

    private void route(PendingWrites write) {
        if (spans != null && !awaitingTable.isEmpty()) { // No position may pass another, whatever their tables.
            awaitingTable.values().iterator().next().add(write);
            return;
        }
        if (write.place == PendingWrites.UNPLACED) {
            Destination table = tables.get(write.table);
            if (table == null) {
                awaitTable(write);
                return;
            }
            try {
                write.placeIn(table, sessions.shards());
            } catch (BraidException refusal) {
                outcomes.fail(List.of(write), refusal);
                return;
            }
        }
        boolean isNew;
        try {
            isNew = spans == null || spans.chain(write);
        } catch (BraidException refusal) {
            outcomes.fail(List.of(write), refusal);
            return;
        }
        if (isNew) {
            sessions.add(write);
        } else {
            outcomes.skip(write);
        }
    }

    private void awaitTable(PendingWrites write) {
        String name = write.table;
        List<PendingWrites> backlog = awaitingTable.computeIfAbsent(name, unused -> new ArrayList<>());
        backlog.add(write);
        if (backlog.size() > 1) {
            return;
        }
        Futures.whenDone(
                nodes.loop,
                lookUp(name)
                        .thenCombine(
                                fetchRoutes(),
                                (feed, routed) ->
                                        new Destination(feed, () -> lookUp(name), lost -> tables.remove(name, lost))),
                table -> {
                    if (sessions.shards() == OpenShards.NONE) { // A node of an earlier release names none.
                        sessions.moveTo(new OpenShards(
                                ShardMap.founding(table.table.shards()).ranges()));
                    }
                    tables.put(name, table);
                    sessions.openAhead();
                    takeBacklog(name).forEach(this::route);
                    pacer.request();
                },
                refusal -> outcomes.fail(takeBacklog(name), refusal));
    }

    private CompletableFuture<Feed> lookUp(String table) {
        return nodes.call(new Describe(table, true, 0)).thenApply(found -> found.feed());
    }

    private List<PendingWrites> takeBacklog(String table) {
        return Objects.requireNonNullElse(awaitingTable.remove(table), List.of());
    }

    private CompletableFuture<Void> fetchRoutes() {
        return nodes.call(askForRoutes(GetRoutes.NO_SHARD))
                .thenApply(this::follow)
                .thenRun(() -> {
                    routesDue = nodes.loop.nowMicros() + ROUTES_MICROS;
                });
    }

    /** Takes whichever shards a node names next, since a restore or a recovery may have brought back older ones. */
    private void findShards(int ended) {
        if (!findingShards && (ended == GetRoutes.NO_SHARD || sessions.isOpen(ended))) {
            findingShards = true;
            shardsVersion = 0;
            Futures.whenDone(
                    nodes.loop,
                    nodes.call(askForRoutes(ended)),
                    routes -> {
                        findingShards = false;
                        follow(routes);
                        sessions.firstMoved().ifPresent(this::findShards);
                    },
                    refusal -> findingShards = false);
        }
    }

    private GetRoutes askForRoutes(int ended) {
        dice = dice != 0 ? dice : nodes.loop.random().nextLong();
        long now = nodes.loop.nowMicros();
        long bytesInATick = sessions.takeBytesSent() * tickMicros / Math.max(RATE_MICROS, now - askedAt);
        askedAt = now;
        sendsSinceAsked = 0;
        return new GetRoutes(
                nodes.zone, dice, (int) Math.min(Integer.MAX_VALUE, bytesInATick), direct, shardsVersion, ended);
    }

    private Time follow(Routes routes) {
        sessions.follow(routes.routes(), routes.direct());
        long version = routes.shards().isEmpty() ? 0 : new ShardMap(routes.shards()).version();
        if (version > shardsVersion) {
            shardsVersion = version;
            sessions.moveTo(new OpenShards(routes.shards()));
        }
        direct = routes.direct();
        tickMicros = routes.time().tickMicros();
        return routes.time();
    }
}
