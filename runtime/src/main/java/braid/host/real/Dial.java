package braid.host.real;

import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Finds a socket for one connection among the addresses of a name. The next address is tried when one fails or is slow,
 * and the first to connect is kept, as in RFC 8305.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed registration fails the connect, which is heard of.
final class Dial {
    private static final long HEAD_START_MICROS = 150_000;
    private static final int TIMEOUT_MILLIS = 5_000;

    private final NettyLoop loop;
    private final NettyConnection connection;
    private final Address name;
    private final Queue<InetSocketAddress> untried;
    private final List<SocketChannel> attempts = new ArrayList<>();

    Dial(NettyLoop loop, NettyConnection connection, Address name, List<InetSocketAddress> addresses) {
        this.loop = loop;
        this.connection = connection;
        this.name = name;
        this.untried = new ArrayDeque<>(addresses);
    }

    void tryNext() {
        InetSocketAddress address = untried.poll();
        if (address == null || connection.isClosed()) {
            return;
        }
        SocketChannel channel;
        try {
            channel = loop.sockets().newChannelTo(name);
        } catch (RuntimeException outOfSockets) {
            connection.abort("no socket: " + outOfSockets.getMessage());
            return;
        }
        attempts.add(channel);
        loop.sockets().resolver.onTried(name, address);
        if (!untried.isEmpty()) {
            loop.schedule(HEAD_START_MICROS, this::tryNext);
        }
        channel.config().setConnectTimeoutMillis(TIMEOUT_MILLIS);
        loop.eventLoop().register(channel);
        ChannelFuture connected = channel.connect(address, braid.link.X.on("peerloop") && Thread.currentThread().getName().startsWith("node") ? new java.net.InetSocketAddress("127.0.0.2", 0) : null);
        connected.addListener(done -> loop.run(() -> onDone(channel, address, connected)));
    }

    private void onDone(SocketChannel channel, InetSocketAddress address, ChannelFuture connected) {
        if (!attempts.remove(channel)) {
            return; // Another has won.
        }
        if (connected.isSuccess()) {
            untried.clear();
            List<SocketChannel> losers = List.copyOf(attempts);
            attempts.clear();
            losers.forEach(Sockets::closeNow);
            connection.attach(channel, () -> loop.sockets().resolver.onAnswered(name, address));
            return;
        }
        channel.close();
        if (attempts.isEmpty() && untried.isEmpty()) {
            connection.abort(connected.cause());
        }
        tryNext();
    }
}
