package braid.host.real;

import io.netty.channel.socket.SocketChannel;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * How a loop's network treats its sockets.
 *
 * @param maxConnections how many clients may be connected; see {@link ConnectionLimit}
 * @param socketThreads how many other threads share the accepted connections; with 0 the loop has them itself
 * @param onAccept may add handlers, such as TLS, below the frames of an accepted connection
 * @param onDial the same for a connection to an address
 * @param budget what bounds the memory of all connections together
 */
public record NetworkOptions(
        int maxConnections,
        int socketThreads,
        Consumer<SocketChannel> onAccept,
        BiConsumer<SocketChannel, Address> onDial,
        MemoryBudget budget,
        SocketLimit sockets) {
    public static final NetworkOptions DEFAULT = new NetworkOptions(10_000, 0, channel -> {}, (channel, address) -> {});

    public NetworkOptions(
            int maxConnections,
            int socketThreads,
            Consumer<SocketChannel> onAccept,
            BiConsumer<SocketChannel, Address> onDial) {
        this(maxConnections, socketThreads, onAccept, onDial, MemoryBudget.unlimited(), SocketLimit.unlimited());
    }

    public NetworkOptions withBudget(MemoryBudget shared) {
        return new NetworkOptions(maxConnections, socketThreads, onAccept, onDial, shared, sockets);
    }

    public NetworkOptions withSockets(SocketLimit shared) {
        return new NetworkOptions(maxConnections, socketThreads, onAccept, onDial, budget, shared);
    }

    public NetworkOptions withHandlers(Consumer<SocketChannel> accepted, BiConsumer<SocketChannel, Address> dialled) {
        return new NetworkOptions(maxConnections, socketThreads, accepted, dialled, budget, sockets);
    }

    public NetworkOptions withMaxConnections(int limit) {
        return new NetworkOptions(limit, socketThreads, onAccept, onDial, budget, sockets);
    }

    /** Uses socket threads if the machine has cores to spare for them. */
    public NetworkOptions withSpareCores() {
        return new NetworkOptions(
                maxConnections,
                (int) braid.link.X.get("sockets", Math.min(4, Runtime.getRuntime().availableProcessors() / 3)),
                onAccept,
                onDial,
                budget,
                sockets);
    }
}
