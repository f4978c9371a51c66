package braid.server;

import braid.host.real.Address;
import braid.host.real.ConnectionLimit;
import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import braid.host.real.Sockets;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.socket.SocketChannel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Listens for a frontend's clients, and deals their connections to its loops. A loop starts with its first one. */
final class FrontendPort implements AutoCloseable {
    private static final long ACCEPT_PAUSE_SECONDS = 1;

    private final Frontend frontend;
    private final FrontendContext.Shared shared;
    private final Protection protection;
    private final ConnectionLimit places;
    private final List<Worker> workers;
    private int next;

    /** Starts to listen, or throws a {@code BraidException} such as {@code PORT_IN_USE}. */
    FrontendPort(
            Frontend frontend,
            FrontendContext.Shared shared,
            Protection protection,
            ConnectionLimit atNode,
            Consumer<Throwable> onFailure) {
        this.frontend = frontend;
        this.shared = shared;
        this.protection = protection;
        Address address = frontend.settings().listenIn(shared.configuration()).orElseThrow();
        InetSocketAddress resolved = address.resolve();
        String name = frontend.settings().listen().name().replace(".listen", "");
        this.places = new ConnectionLimit(Settings.maxConnectionsIn(shared.configuration()), atNode.sockets());
        NetworkOptions options = protection.ofOwnClients(atNode);
        this.workers = IntStream.range(
                        0, Math.min(frontend.mostLoops(), Runtime.getRuntime().availableProcessors()))
                .mapToObj(number -> new Worker(new NettyLoop(name, options, onFailure)))
                .toList();

        ServerChannel listener = Sockets.newServerChannel();
        listener.config().setOption(ChannelOption.SO_REUSEADDR, true);
        listener.pipeline().addLast(new Dealer());
        workers.get(0).loop.eventLoop().register(listener).awaitUninterruptibly();
        ChannelFuture bound = listener.bind(resolved).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw Sockets.cannotListen(address, bound.cause());
        }
    }

    List<NettyLoop> loops() {
        return workers.stream().map(worker -> worker.loop).toList();
    }

    @Override
    public void close() {
        workers.forEach(worker -> worker.loop.close());
    }

    private final class Dealer extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            SocketChannel channel = (SocketChannel) accepted;
            if (!places.sockets().admit(channel)) {
                return;
            }
            Worker worker = workers.get(next);
            next = (next + 1) % workers.size();
            channel.pipeline().addLast(worker);
            var unused = worker.loop.eventLoop().register(channel);
        }

        /** Out of file descriptors, say. Trying again at once would only spin. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.channel().config().setAutoRead(false);
            var unused = context.executor()
                    .schedule(
                            () -> context.channel().config().setAutoRead(true), ACCEPT_PAUSE_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** One loop, with the frontend's part on it. */
    private final class Worker extends ChannelInitializer<SocketChannel> {
        final NettyLoop loop;
        private @Nullable Consumer<DuplexChannel> opened;

        Worker(NettyLoop loop) {
            this.loop = loop;
        }

        @Override
        protected void initChannel(SocketChannel channel) {
            if (opened == null) {
                opened = frontend.open(new FrontendContext(shared, loop, loop.network(), loop.eventLoop()));
            }
            channel.config().setTcpNoDelay(true).setAllocator(PooledByteBufAllocator.DEFAULT);
            Sockets.keepAlive(channel);
            protection.accept(channel, frontend.needsTls());
            places.enter(channel);
            opened.accept(channel);
        }
    }
}
