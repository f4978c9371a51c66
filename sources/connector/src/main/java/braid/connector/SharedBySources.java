package braid.connector;

import braid.client.BraidClient;
import braid.server.ConnectorProvider;

/** What all sources of a node have in common. Any thread may use it. */
final class SharedBySources {
    private final ConnectorProvider.Context context;

    SharedBySources(ConnectorProvider.Context context) {
        this.context = context;
    }

    BraidClient openClient(String secret) {
        return context.clients().apply(secret);
    }

    int clusterVersion() {
        return context.clusterVersion().getAsInt();
    }
}
