package braid.server;

import braid.client.BraidClient;
import braid.host.real.NettyLoop;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The clients through which a node's sources write. They share a loop, which starts with the first. */
final class SourceClients implements AutoCloseable {
    private final String nodeAddress;
    private final Supplier<NettyLoop> newLoop;
    private @Nullable NettyLoop loop;

    SourceClients(String nodeAddress, Supplier<NettyLoop> newLoop) {
        this.nodeAddress = nodeAddress;
        this.newLoop = newLoop;
    }

    /** Without security too, the token shows that the client may use its source's name. */
    synchronized BraidClient open(String token) {
        if (loop == null) {
            loop = newLoop.get();
        }
        return BraidClient.builder()
                .servers(nodeAddress)
                .token(token)
                .writeBufferBytes(32 << 20)
                .loop(loop, loop.network())
                .build();
    }

    @Override
    public synchronized void close() {
        if (loop != null) {
            loop.close();
        }
    }
}
