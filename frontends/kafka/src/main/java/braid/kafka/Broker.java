package braid.kafka;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.link.Futures;
import braid.model.BraidException;
import braid.server.Callers;
import braid.server.FrontendContext;
import braid.server.Settings;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What all the connections of one frontend share. */
final class Broker {
    private static final long SWEEP_MICROS = 500_000;

    /** Longer than a failover, and shorter than a Kafka client waits for an answer. */
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

    final FrontendContext context;
    final Loop loop;
    final long startedAt;
    final Apis apis;
    final Decoder decoder = new Decoder();
    final KeyOrder keyOrder = new KeyOrder();
    final RefusedOffsets refusedOffsets = new RefusedOffsets();
    final Complaints complaints;
    final Directory directory;
    final Cache cache;
    final Coordinator coordinator;

    final MemoryBudget budget;
    final Lookups lookups;
    final Callers<Caller> callers;
    private final @Nullable Caller anyone;
    private final int maxConnections;
    private final Set<Connection> connections = new LinkedHashSet<>();

    Broker(FrontendContext context) {
        BraidClient own = connect(context, context.ownToken());
        boolean secured = context.isSecured();
        this.apis = new Apis(secured);
        this.context = context;
        this.loop = context.loop();
        this.budget = context.budget();
        this.lookups = new Lookups(budget);
        this.startedAt = loop.nowMicros();
        this.complaints = new Complaints(loop);
        this.directory = new Directory(loop, own, context.nodeId());
        this.cache = new Cache(loop, own, context.nodeAddress());
        this.coordinator = new Coordinator(loop, directory);
        this.callers = new Callers<>(context, (token, owner) -> new Caller(loop, connect(context, token), owner));
        this.anyone = secured ? null : new Caller(loop, own, "");
        this.maxConnections = Settings.maxConnectionsIn(context.configuration());
        loop.every(SWEEP_MICROS, this::sweep);
    }

    void accept(Channel channel, String host) {
        Connection connection = new Connection(this, channel, host, new Login(anyone));
        connections.add(connection);
        if (connections.size() > maxConnections) {
            connection.drop("the frontend has " + maxConnections + " connections already");
        }
    }

    void forget(Connection connection) {
        connections.remove(connection);
    }

    private static BraidClient connect(FrontendContext context, String token) {
        return context.client(token).timeout(CALL_TIMEOUT).refuseWhenFull().build();
    }

    private void sweep() {
        cache.sweep();
        coordinator.sweep();
        if (!connections.isEmpty() && !directory.isAsking()) {
            Futures.whenDone(loop, directory.refresh(), brokers -> {}, this::sendClientsAway);
        }
    }

    /** A node that is cut off must not look idle. A closed connection makes a client ask another node. */
    private void sendClientsAway(BraidException why) {
        List.copyOf(connections).forEach(connection -> connection.drop(why.getMessage()));
    }
}
