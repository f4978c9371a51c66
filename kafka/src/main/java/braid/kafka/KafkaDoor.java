package braid.kafka;

import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import braid.host.real.Sockets;
import braid.server.Door;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import java.io.Closeable;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Listens for Kafka clients. Until the first one comes, it costs a sleeping thread and loads nothing of Kafka's. */
public final class KafkaDoor implements Door {
    @Override
    public String name() {
        return "kafka";
    }

    @Override
    public Closeable open(Context context) {
        InetSocketAddress address = context.listen().resolve();
        NettyLoop loop =
                new NettyLoop("braid-kafka", context.protection().secure(NetworkOptions.DEFAULT), context::fail);
        ChannelFactory<ServerChannel> channels = Sockets::newServerChannel;
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.eventLoop())
                .channelFactory(channels)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    private @Nullable Broker broker;

                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (broker == null) {
                            broker = new Broker(context, loop);
                        }
                        context.protection().accept(channel, ""); // Kafka's protocol has no way to say why.
                        broker.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            loop.close();
            throw Sockets.cannotListen(context.listen(), bound.cause());
        }
        return loop::close;
    }
}
