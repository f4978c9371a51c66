package braid.kafka;

import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import braid.host.real.Sockets;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.Frontend;
import braid.server.FrontendSettings;
import braid.server.Settings;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** Listens for Kafka clients. Until the first one comes, it costs a sleeping thread. */
public final class KafkaFrontend implements Frontend {
    /** Copying each batch to every consumer's socket is most of the work, and more than one thread can do. */
    private static final int SOCKET_THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(1 << 20, 2 << 20);

    @Override
    public FrontendSettings settings() {
        return Settings.KAFKA;
    }

    @Override
    public void rehearse() {
        new Apis(false).rehearse();
        Errors unused = Refusals.ofReading(new BraidException(ErrorCode.UNAVAILABLE, ""));
        SimpleRecord record = new SimpleRecord(new byte[1], new byte[1]);
        new Decoder().decode(MemoryRecords.withRecords(Compression.NONE, record), 0);
    }

    @Override
    public Closeable open(Context context) {
        InetSocketAddress address = context.listen().resolve();
        NettyLoop loop =
                new NettyLoop("braid-kafka", context.protection().secure(NetworkOptions.DEFAULT), context::fail);
        EventLoopGroup sockets = new MultiThreadIoEventLoopGroup(
                SOCKET_THREADS, new DefaultThreadFactory("braid-kafka-sockets", true), Sockets.ioHandlers());
        Runnable close = () -> {
            loop.close();
            var unused = sockets.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        };
        ChannelFactory<ServerChannel> channels = Sockets::newServerChannel;
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.eventLoop(), sockets)
                .channelFactory(channels)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    private @Nullable Broker broker;

                    @Override
                    protected void initChannel(SocketChannel channel) {
                        String host = channel.remoteAddress().getHostString();
                        Sockets.keepAlive(channel);
                        context.protection().accept(channel, ""); // Kafka's protocol has no way to say why.
                        loop.execute(() -> {
                            broker = broker != null ? broker : new Broker(context, loop);
                            broker.accept(channel, host);
                        });
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close.run();
            throw Sockets.cannotListen(context.listen(), bound.cause());
        }
        return close::run;
    }
}
