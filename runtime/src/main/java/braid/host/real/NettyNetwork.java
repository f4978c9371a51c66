package braid.host.real;

import static braid.model.Invariants.check;

import braid.link.X;
import braid.host.Connection;
import braid.host.Network;
import braid.link.Futures;
import braid.model.BraidException;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;

/** TCP for one loop. */
final class NettyNetwork implements Network {
    private static final long ACCEPT_PAUSE_MICROS = 1_000_000;

    final Resolver resolver;
    final ConnectionLimit places;
    private final LentBuffer buffer = new LentBuffer();
    private final LentBuffer tlsBuffer = new LentBuffer();
    private final Reads reads = new Reads(buffer);
    private final NettyLoop loop;
    private final NetworkOptions options;
    private final Frames.Encoder encoder = new Frames.Encoder();
    private final FlushQueue unflushed = new FlushQueue(System::nanoTime);
    private final Queue<NettyConnection> awaited = new ArrayDeque<>();
    private final List<SocketThread> socketThreads = new CopyOnWriteArrayList<>();
    private int nextThread;

    NettyNetwork(NettyLoop loop, NetworkOptions options) {
        this.loop = loop;
        this.options = options;
        this.resolver = new Resolver(loop);
        this.places = new ConnectionLimit(options.maxConnections(), options.sockets());
    }

    @Override
    public Connection connect(String address, Connection.Listener listener) {
        NettyConnection connection = newConnection(this::flushSoon);
        connection.setListener(listener);
        connection.expectNode();
        try {
            Address target = Address.parse(address);
            Futures.whenDone(
                    loop,
                    resolver.resolve(target),
                    addresses -> new Dial(loop, connection, target, addresses).tryNext(),
                    unknown -> connection.abort(unknown.getMessage()));
        } catch (BraidException badAddress) {
            connection.abort(badAddress.getMessage());
        }
        return connection;
    }

    /** Starts to listen, or throws a {@link BraidException} such as {@code PORT_IN_USE}. */
    @Override
    public void listen(String address, Function<Connection, Connection.Listener> acceptor) {
        Address local = Address.parse(address);
        InetSocketAddress resolved = local.resolve();
        ServerChannel server = Sockets.newServerChannel();
        server.config().setOption(ChannelOption.SO_REUSEADDR, true);
        server.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object channel) {
                loop.run(() -> accept((SocketChannel) channel, acceptor));
            }

            /** Out of file descriptors, say. Trying again at once would only spin. */
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                server.config().setAutoRead(false);
                loop.schedule(ACCEPT_PAUSE_MICROS, () -> server.config().setAutoRead(true));
            }
        });
        // These two steps finish before they return when called on the loop.
        ChannelFuture registered = loop.eventLoop().register(server);
        ChannelFuture bound = registered.channel().bind(resolved);
        check(bound.isDone(), "listen must be called on the loop");
        if (!bound.isSuccess()) {
            ChannelFuture unused = registered.channel().close();
            throw Sockets.cannotListen(local, bound.cause());
        }
    }

    @Override
    public void hurry() {
 if (X.on("nohurry")) return;
        FlushQueue.flushAll(awaited);
    }

    /** Ends a turn with one write for each connection that was sent something. Many clients take several turns. */
    void flush() {
        socketThreads.forEach(thread -> thread.there.handOver());
        FlushQueue.flushAll(awaited);
        if (unflushed.flushSlice()) {
            loop.execute(() -> {}); // A loop with a task does not sleep.
        }
    }

    /** Writes all that has been sent, before the loop ends. */
    void flushAll() {
        flush();
        unflushed.flushAll();
    }

    /**
     * Writes after the tasks that are queued now, and before those that they will add. Another node waits for what
     * goes on a dialled connection, and can do its part while this one does its own.
     */
    private void flushSoon(NettyConnection dialled) {
        if (awaited.isEmpty()) {
            loop.execute(() -> FlushQueue.flushAll(awaited));
        }
        awaited.add(dialled);
    }

    private NettyConnection newConnection(Consumer<NettyConnection> flushLater) {
        return new NettyConnection(loop, encoder, buffer, tlsBuffer, options.budget(), flushLater);
    }

    SocketChannel newChannelTo(Address target) {
        SocketChannel channel = Sockets.newChannel();
        configure(channel);
        options.onDial().accept(channel, target);
        return channel;
    }

    private void accept(SocketChannel channel, Function<Connection, Connection.Listener> acceptor) {
        if (!options.sockets().admit(channel)) {
            return;
        }
        if (options.socketThreads() == 0 || (X.on("peerloop") && channel.remoteAddress().getAddress().getAddress()[3] == 2)) {
            adopt(channel, this, connection -> connection.setListener(acceptor.apply(connection)));
            return;
        }
        if (socketThreads.size() < options.socketThreads()) {
            socketThreads.add(new SocketThread(loop, options));
        }
        SocketThread thread = socketThreads.get(nextThread);
        nextThread = (nextThread + 1) % options.socketThreads();
        thread.there.post(() ->
                adopt(channel, thread.loop.sockets(), socket -> new BridgedConnection(thread, socket).start(acceptor)));
    }

    /** Starts an accepted connection on the thread of the network that is to have its socket. */
    private void adopt(SocketChannel channel, NettyNetwork home, Consumer<NettyConnection> start) {
        home.configure(channel);
        options.onAccept().accept(channel);
        NettyConnection connection = home.newConnection(home.unflushed::add);
        connection.attach(channel, () -> {});
        connection.abortUnless(home.loop.eventLoop().register(channel));
        places.enter(channel);
        start.accept(connection);
    }

    /** Ends the socket threads, after what has been handed to them. */
    void close() {
        socketThreads.forEach(thread -> thread.loop.execute(thread.loop::close));
    }

    void freeBuffers() {
        buffer.free();
        tlsBuffer.free();
    }

    private void configure(SocketChannel channel) {
        channel.config()
                .setTcpNoDelay(true)
                .setAllocator(PooledByteBufAllocator.DEFAULT)
                .setRecvByteBufAllocator(reads);
    }
}
