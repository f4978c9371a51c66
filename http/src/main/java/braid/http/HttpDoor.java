package braid.http;

import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import braid.host.real.Sockets;
import braid.server.Door;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import java.io.Closeable;
import org.jspecify.annotations.Nullable;

/** Opens the port. All else waits for the first connection. */
public final class HttpDoor implements Door {
    private static final WriteBufferWaterMark WATER_MARKS = new WriteBufferWaterMark(128 << 10, 256 << 10);

    @Override
    public String name() {
        return "http";
    }

    @Override
    public Closeable open(Context context) {
        NettyLoop loop = new NettyLoop("http", context.protection().secure(NetworkOptions.DEFAULT), context::fail);
        ChannelFactory<ServerChannel> channels = Sockets::newServerChannel;
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.eventLoop())
                .channelFactory(channels)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARKS)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    private @Nullable Site site;

                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (site == null) {
                            site = new Site(context, loop);
                        }
                        context.protection().accept(channel, Bearers.NEEDS_TLS);
                        HttpConnection.serve(channel, site);
                    }
                })
                .bind(context.listen().resolve())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            loop.close();
            throw Sockets.cannotListen(context.listen(), bound.cause());
        }
        return loop::close;
    }
}
