package braid.server;

import braid.client.BraidClient;
import braid.host.Heap;
import braid.source.Connector;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Makes what runs a node's sources. A module lists its provider in {@code META-INF/services}. */
public interface ConnectorProvider {
    /**
     * What a node gives its sources. Any thread may use it.
     *
     * @param clients opens a client of the cluster with a token's secret. It ends with {@link BraidClient#abort}.
     * @param clusterVersion the version that every node speaks, which never falls
     */
    record Context(int node, Function<String, BraidClient> clients, IntSupplier clusterVersion, Heap heap) {}

    /** Must be quick, since every node calls it, whether or not it ever gets a source. */
    Connector open(Context context);
}
