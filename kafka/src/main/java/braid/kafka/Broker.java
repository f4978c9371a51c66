package braid.kafka;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.host.real.NettyLoop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.server.Door;
import braid.server.Settings;
import io.netty.channel.socket.SocketChannel;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What all the connections of one door share. */
final class Broker {
    private static final long SWEEP_MICROS = 500_000;

    /** Longer than a failover, and shorter than a Kafka client waits for an answer. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

    final Loop loop;
    final Apis apis = new Apis();
    final Decoder decoder = new Decoder();
    final Complaints complaints;
    final Directory directory;
    final Cache cache;
    final Coordinator coordinator;

    private final Caller anyone;
    private final int maxConnections;
    private final Set<Connection> connections = new LinkedHashSet<>();

    Broker(Door.Context context, NettyLoop loop) {
        BraidClient own = BraidClient.builder()
                .servers(context.nodeAddress())
                .timeout(CALL_TIMEOUT)
                .refuseWhenFull()
                .loop(loop, loop.network())
                .build();
        this.loop = loop;
        this.complaints = new Complaints(loop);
        this.directory = new Directory(loop, own, context.nodeId());
        this.cache = new Cache(loop, own, context.nodeAddress());
        this.coordinator = new Coordinator(loop, directory);
        this.anyone = new Caller(loop, own);
        this.maxConnections = Settings.maxConnectionsIn(context.configuration());
        loop.every(SWEEP_MICROS, this::sweep);
    }

    /** Returns whom a connection acts as. This is the one place where an identity becomes a client. */
    Caller callerOf(Connection connection) {
        return anyone;
    }

    void accept(SocketChannel channel) {
        Connection connection = new Connection(this, channel);
        connections.add(connection);
        if (connections.size() > maxConnections) {
            connection.drop("the door has " + maxConnections + " connections already");
        }
    }

    void forget(Connection connection) {
        connections.remove(connection);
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
