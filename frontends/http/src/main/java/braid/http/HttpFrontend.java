package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.host.real.OutputMeter;
import braid.json.ChangeLines;
import braid.json.ChangeWriter;
import braid.json.Json;
import braid.json.Receipt;
import braid.server.Frontend;
import braid.server.FrontendContext;
import braid.server.FrontendSettings;
import braid.server.Settings;
import braid.wire.Bytes;
import io.netty.buffer.Unpooled;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** Serves HTTP clients. */
public final class HttpFrontend implements Frontend {
    private static final WriteBufferWaterMark WATER_MARKS = new WriteBufferWaterMark(128 << 10, 256 << 10);

    /** Each loop makes the JSON of the pages that its readers want, so more of them repeat more work. */
    private static final int MOST_LOOPS = 4;

    @Override
    public FrontendSettings settings() {
        return Settings.HTTP;
    }

    @Override
    public void rehearse() {
        EmbeddedChannel channel = new EmbeddedChannel(new HttpServerCodec());
        channel.writeInbound(Unpooled.copiedBuffer("POST /?a=b HTTP/1.1\r\nContent-Length: 0\r\n\r\n", UTF_8));
        channel.writeOutbound(HttpErrors.closing(Exchange.invalid("")));
        channel.finishAndReleaseAll();
        try {
            ChangeLines.readAll(Bytes.utf8("{\"key\": \"a\", \"value\": \"b\"}"), null, 1);
            Json.mapper().readTree(Json.write(List.of(new Receipt("", 0, 0L, ChangeWriter.time(Instant.EPOCH)))));
            new ChangeWriter(OutputStream.nullOutputStream()).generator().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String needsTls() {
        return Authenticator.NEEDS_TLS;
    }

    @Override
    public int mostLoops() {
        return MOST_LOOPS;
    }

    @Override
    public Consumer<DuplexChannel> open(FrontendContext context) {
        Site site = new Site(context);
        return channel -> {
            channel.config().setWriteBufferWaterMark(WATER_MARKS);
            channel.pipeline().addLast(new OutputMeter(context.budget(), channel, () -> {}));
            HttpConnection.serve(channel, site);
        };
    }
}
