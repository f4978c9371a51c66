package braid.host.real;

import static braid.model.Invariants.check;

import braid.host.Connection;
import braid.host.Network;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Envelope;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** TCP for one loop. */
final class NettyNetwork implements Network {
    /** Larger than a tick's traffic, because a read that fills its buffer costs a second system call. */
    private static final int READ_BYTES = 256 << 10;

    private static final int READS_PER_TURN = 4;
    private static final Executor LOOK_UPS = Executors.newCachedThreadPool(new DefaultThreadFactory("look-up", true));

    private final NettyLoop loop;
    private final NetworkOptions options;
    private final Frames.Encoder encoder = new Frames.Encoder();
    private final Queue<NettyConnection> unflushed = new ArrayDeque<>();
    private int accepted;

    NettyNetwork(NettyLoop loop, NetworkOptions options) {
        this.loop = loop;
        this.options = options;
    }

    @Override
    public Connection connect(String address, Connection.Listener listener) {
        NettyConnection connection = newConnection();
        connection.setListener(listener);
        try {
            Address target = Address.parse(address);
            if (target.isNumeric()) {
                dial(connection, target, target.resolve());
            } else {
                LOOK_UPS.execute(() -> lookUpAndDial(connection, target));
            }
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
        ChannelFactory<ServerChannel> channels = Sockets::newServerChannel;
        // Unlike the bootstrap's own bind, these two steps finish before they return when called on the loop.
        ChannelFuture registered = new ServerBootstrap()
                .group(loop.eventLoop())
                .channelFactory(channels)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        loop.run(() -> accept(channel, acceptor));
                    }
                })
                .register();
        ChannelFuture bound = registered.channel().bind(resolved);
        check(bound.isDone(), "listen must be called on the loop");
        if (!bound.isSuccess()) {
            ChannelFuture unused = registered.channel().close();
            throw Sockets.cannotListen(local, bound.cause());
        }
    }

    /** Ends a turn with one write for each connection that was sent something. */
    void flush() {
        for (NettyConnection next = unflushed.poll(); next != null; next = unflushed.poll()) {
            next.flush();
        }
    }

    private NettyConnection newConnection() {
        return new NettyConnection(loop, encoder, unflushed::add);
    }

    private void lookUpAndDial(NettyConnection connection, Address target) {
        try {
            InetSocketAddress resolved = target.resolve();
            loop.execute(() -> dial(connection, target, resolved));
        } catch (BraidException unknown) {
            loop.execute(() -> connection.abort(unknown.getMessage()));
        }
    }

    private void dial(NettyConnection connection, Address target, InetSocketAddress resolved) {
        SocketChannel channel;
        try {
            channel = Sockets.newChannel();
        } catch (RuntimeException outOfSockets) {
            connection.abort("no socket: " + outOfSockets.getMessage());
            return;
        }
        configure(channel);
        options.onDial().accept(channel, target);
        ChannelFuture unused = loop.eventLoop().register(channel);
        if (connection.attach(channel)) {
            connection.abortUnless(channel.connect(resolved));
        }
    }

    private void accept(SocketChannel channel, Function<Connection, Connection.Listener> acceptor) {
        configure(channel);
        options.onAccept().accept(channel);
        NettyConnection connection = newConnection();
        connection.attach(channel);
        if (accepted < options.maxConnections()) {
            accepted++;
            ChannelFuture unused = channel.closeFuture().addListener(closed -> accepted--);
            connection.setListener(acceptor.apply(connection));
        } else {
            String why = "This node has its limit of " + accepted + " connections. Use another node.";
            connection.send(new Envelope(0, new Failure(ErrorCode.OVERLOADED, why, 1000)));
            connection.close();
        }
    }

    private static void configure(SocketChannel channel) {
        channel.config()
                .setTcpNoDelay(true)
                .setAllocator(PooledByteBufAllocator.DEFAULT)
                .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(READS_PER_TURN));
    }
}
