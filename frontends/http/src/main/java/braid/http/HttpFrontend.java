package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import braid.host.real.OutputMeter;
import braid.host.real.Sockets;
import braid.json.ChangeLines;
import braid.json.ChangeWriter;
import braid.json.Json;
import braid.json.Receipt;
import braid.server.Frontend;
import braid.server.FrontendSettings;
import braid.server.Settings;
import braid.wire.Bytes;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the port. The frontend's state, and its link to the node, wait for the first connection. */
public final class HttpFrontend implements Frontend {
    private static final WriteBufferWaterMark WATER_MARKS = new WriteBufferWaterMark(128 << 10, 256 << 10);

    @Override
    public FrontendSettings settings() {
        return Settings.HTTP;
    }

    @Override
    public void rehearse() {
        EmbeddedChannel channel = new EmbeddedChannel(new HttpServerCodec());
        channel.writeInbound(Unpooled.copiedBuffer("POST /?a=b HTTP/1.1\r\nContent-Length: 0\r\n\r\n", UTF_8));
        channel.writeOutbound(Refusals.closing(Exchange.invalid("")));
        channel.finishAndReleaseAll();
        try {
            ChangeLines.readAll(Bytes.utf8("{\"key\": \"a\", \"value\": \"b\"}"), 1);
            Json.mapper().readTree(Json.write(List.of(new Receipt("", 0, 0, ChangeWriter.time(0)))));
            new ChangeWriter(OutputStream.nullOutputStream()).generator().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
                .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARKS)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    private @Nullable Site site;

                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (site == null) {
                            site = new Site(context, loop);
                        }
                        Sockets.keepAlive(channel);
                        context.protection().accept(channel, Bearers.NEEDS_TLS);
                        channel.pipeline().addLast(new OutputMeter(context.budget(), channel, () -> {}));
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
