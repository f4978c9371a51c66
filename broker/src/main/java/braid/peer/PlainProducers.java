package braid.peer;

import braid.host.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The Kafka clients that write through this node without idempotence. Only its connection keeps such a client's records in
 * order, so it must not be sent to another node while that is open. Safe on any thread.
 */
public final class PlainProducers {
    private static final class Client {
        int connections;
        long wroteAt;
    }

    private final Loop loop;
    private final Map<Long, Client> clients = new HashMap<>();

    PlainProducers(Loop loop) {
        this.loop = loop;
    }

    /** Notes a write, and whether it is the client's first on its connection. */
    public synchronized void onWrite(long client, boolean first) {
        Client known = clients.computeIfAbsent(client, unused -> new Client());
        known.connections += first ? 1 : 0;
        known.wroteAt = loop.nowMicros();
    }

    public synchronized void onClosed(long client) {
        clients.computeIfPresent(client, (same, known) -> --known.connections == 0 ? null : known);
    }

    /** Returns how long ago a client last wrote, if it still has a connection on which it did. */
    public synchronized OptionalLong quietMicrosOf(long client) {
        Client known = clients.get(client);
        return known == null ? OptionalLong.empty() : OptionalLong.of(loop.nowMicros() - known.wroteAt);
    }
}
