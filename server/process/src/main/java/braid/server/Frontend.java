package braid.server;

import braid.host.real.Address;
import braid.host.real.MemoryBudget;
import braid.protocol.MonitorProtocol.Metrics;
import braid.protocol.MonitorProtocol.Readiness;
import java.io.Closeable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Another protocol that a node's process serves, on its own threads, as a user of the client library. A module lists
 * its frontend in {@code META-INF/services}. Every node opens every frontend, so one that nobody uses should cost
 * little.
 */
public interface Frontend {
    /** Returns the settings that say where it listens. */
    FrontendSettings settings();

    /**
     * Runs what is slow the first time, such as the start of libraries. The node joins its cluster only afterwards, so
     * it never counts as healthy while a first request would wait for that.
     */
    void rehearse();

    /** Starts to listen, or throws a {@code BraidException} such as {@code PORT_IN_USE}. */
    Closeable open(Context context);

    /**
     * What a frontend is handed.
     *
     * @param advertised the address that clients are told for this frontend
     * @param nodeAddress where the client library finds this node
     * @param budget what the connections of all frontends, and of the node, draw on
     * @param readiness asks this node, from any thread and with no token, whether it has caught up
     * @param metrics asks this node for its metrics, from any thread, with the secret of the asker's token
     * @param onFailure stops the process
     */
    record Context(
            int nodeId,
            Address listen,
            Address advertised,
            String nodeAddress,
            Configuration configuration,
            Protection protection,
            MemoryBudget budget,
            Supplier<CompletableFuture<Readiness>> readiness,
            Function<String, CompletableFuture<Metrics>> metrics,
            Consumer<Throwable> onFailure) {
        /** Reports a bug. */
        public void fail(Throwable cause) {
            onFailure.accept(cause);
        }
    }
}
