package braid.server;

import braid.client.BraidClient;
import braid.source.Connector;
import java.util.function.Function;

/** Makes what runs a node's sources. A module lists its provider in {@code META-INF/services}. */
public interface ConnectorProvider {
    /**
     * Must be quick, since every node calls it, whether or not it ever gets a source.
     *
     * @param clients opens a client of the cluster with a token's secret. It ends with {@link BraidClient#abort}.
     */
    Connector open(int node, Function<String, BraidClient> clients);
}
