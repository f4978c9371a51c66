package braid.connector;

import braid.client.BraidClient;
import braid.host.HeapShare;
import braid.postgres.SourceMemory;
import braid.server.ConnectorProvider;

/** What all sources of a node have in common. Any thread may use it. */
final class SharedBySources {
    private final ConnectorProvider.Context context;
    private final SourceMemory memory;

    SharedBySources(ConnectorProvider.Context context) {
        this.context = context;
        this.memory = SourceMemory.of(() -> HeapShare.SOURCES.of(context.heap()));
    }

    SourceMemory memory() {
        return memory;
    }

    BraidClient openClient(String secret) {
        return context.clients().apply(secret);
    }

    int clusterVersion() {
        return context.clusterVersion().getAsInt();
    }
}
