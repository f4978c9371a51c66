package braid.local;

import braid.client.BraidClient;
import braid.model.BraidException;
import braid.protocol.WriteProtocol.GetRoutes;
import java.time.Duration;

/** Asks a cluster whether it is ready. */
final class Probe implements AutoCloseable {
    private final BraidClient client;

    Probe(String servers) {
        client = BraidClient.builder().servers(servers).timeout(Duration.ZERO).build();
    }

    boolean isReady() {
        try {
            client.await(client.call(new GetRoutes()));
            return true;
        } catch (BraidException refusal) {
            if (refusal.isRetryable()) {
                return false;
            }
            throw refusal;
        }
    }

    @Override
    public void close() {
        client.abort();
    }
}
