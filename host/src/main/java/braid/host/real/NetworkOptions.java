package braid.host.real;

import io.netty.channel.socket.SocketChannel;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * How a loop's network treats its sockets.
 *
 * @param maxConnections how many accepted connections may be open; more are refused with {@code OVERLOADED}
 * @param onAccept may add handlers, such as TLS, below the frames of an accepted connection
 * @param onDial the same for a connection to an address
 */
public record NetworkOptions(
        int maxConnections, Consumer<SocketChannel> onAccept, BiConsumer<SocketChannel, Address> onDial) {
    public static final NetworkOptions DEFAULT = new NetworkOptions(10_000, channel -> {}, (channel, address) -> {});

    public NetworkOptions withHandlers(Consumer<SocketChannel> accepted, BiConsumer<SocketChannel, Address> dialled) {
        return new NetworkOptions(maxConnections, accepted, dialled);
    }

    public NetworkOptions withMaxConnections(int limit) {
        return new NetworkOptions(limit, onAccept, onDial);
    }
}
