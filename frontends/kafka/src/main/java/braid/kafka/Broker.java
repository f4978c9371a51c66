package braid.kafka;

import braid.host.Loop;
import braid.host.real.ConnectionLimit;
import braid.host.real.MemoryBudget;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Token;
import braid.server.Callers;
import braid.server.FrontendContext;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What all the connections of one frontend share. */
final class Broker {
    private static final long SWEEP_MICROS = 500_000;

    final FrontendContext context;
    final Loop loop;
    final long startedAt;
    final Apis apis;
    final Decoder decoder = new Decoder();
    final KeyOrder keyOrder = new KeyOrder();
    final KeyPlacement keyPlacement = new KeyPlacement();
    final WrittenStarts writtenStarts = new WrittenStarts(this);
    final RefusalLog complaints;
    final CoordinatorLocator directory;
    final BatchCache cache;
    final KafkaCoordinator coordinator;

    final MemoryBudget budget;
    final Lookups lookups;
    final ReadThrottle inflow;
    final StuckWrites stuckWrites;
    final ByteBufAllocator allocator;
    final Callers<Caller> callers;

    /** Reads on behalf of all callers, each of which has claimed its partitions itself. */
    final Caller own;

    private final Set<KafkaConnection> connections = new LinkedHashSet<>();

    Broker(FrontendContext context, ByteBufAllocator allocator) {
        this.context = context;
        this.loop = context.loop();
        this.budget = context.budget();
        this.allocator = allocator;
        this.apis = new Apis(context.isSecured());
        this.own = new Caller(context, context.ownToken(), Token.ANYONE);
        this.callers = new Callers<>(context, (secret, token) -> new Caller(context, secret, token));
        this.lookups = new Lookups(budget);
        this.inflow = new ReadThrottle(budget);
        this.stuckWrites = new StuckWrites(context, budget);
        this.startedAt = loop.nowMicros();
        this.complaints = new RefusalLog(loop);
        this.directory = new CoordinatorLocator(loop, own.client, context.nodeId());
        this.cache = new BatchCache(this);
        this.coordinator = new KafkaCoordinator(loop, directory);
        loop.every(SWEEP_MICROS, this::sweep);
        context.onTroubleChange(() -> {
            List.copyOf(connections).forEach(this::sendAwayIfInTrouble);
            sweepGroups();
        });
    }

    /** Completes in a later turn of the loop, after the sockets have had theirs. */
    static CompletableFuture<Void> pause(Loop loop, long micros) {
        CompletableFuture<Void> pause = new CompletableFuture<>();
        loop.schedule(micros, () -> pause.complete(null));
        return pause;
    }

    /**
     * To be called on the socket's thread. Netty reads a closed socket unasked, so a client that need not log in must find its
     * handlers there at once.
     */
    void accept(Channel channel, String host) {
        if (context.isSecured()) {
            loop.execute(() -> admit(new KafkaConnection(this, channel, host, new Login(null))));
        } else {
            KafkaConnection connection = new KafkaConnection(this, channel, host, new Login(own));
            loop.execute(() -> admit(connection));
        }
    }

    private void admit(KafkaConnection connection) {
        connection.begin();
        if (connection.isOpen()) {
            connections.add(connection);
        }
        try {
            if (!context.isSecured()) {
                ConnectionLimit.seat(connection.channel, "Kafka connections");
            }
        } catch (BraidException full) {
            connection.drop(full.getMessage());
        }
        // To librdkafka a broken TLS handshake is final, and it gives up the requests that it has queued.
        if (!context.isSecured()) {
            sendAwayIfInTrouble(connection);
        }
    }

    void forget(KafkaConnection connection) {
        connections.remove(connection);
    }

    private void sweep() {
        cache.sweep();
        writtenStarts.sweep();
        sweepGroups();
        if (!connections.isEmpty()) {
            Futures.whenDone(loop, directory.refresh(), brokers -> {}, later -> {});
        }
    }

    /** Members that were sent away have another coordinator. Their silence here says nothing, so their groups are let go. */
    private void sweepGroups() {
        if (context.trouble().isPresent()) {
            directory.forget();
        }
        coordinator.sweep();
    }

    /** A node that is cut off must not look idle. A closed connection makes a client ask another node. */
    private void sendAwayIfInTrouble(KafkaConnection connection) {
        context.trouble().ifPresent(connection::onTrouble);
    }
}
