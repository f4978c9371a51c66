package braid.bench.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import braid.bench.system.Receiver;
import braid.bench.system.Target;
import braid.bench.workload.Workload;
import braid.host.real.Address;
import braid.host.real.NettyLoop;
import braid.host.real.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpContentDecompressor;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ByteProcessor;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads one stream, or a whole feed, on one HTTP connection. Any refusal or cut fails the run. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is heard of.
public final class HttpReader extends SimpleChannelInboundHandler<HttpObject> implements Target.Reading {
    /** How a team reads. */
    public enum Form {
        LINES,
        /** Compressed lines. */
        GZIP,
        PAGES,
        /** Pages of the streams that a group gives each worker, each asked for with the last one's commit. */
        WORKERS;

        boolean isPaged() {
            return this == PAGES || this == WORKERS;
        }
    }

    /** What to read. A worker has its group and no stream, and -1 is the whole feed. */
    record Source(Address server, String feed, int stream, String group) {}

    private static final int MOST_CHUNK_BYTES = 1 << 20;

    /** About half of what one thread can parse and check. */
    private static final double DELIVERIES_A_THREAD = 160_000;

    private final NettyLoop loop;
    private final Form form;
    private final Source source;
    private final JsonChanges changes;
    private final Receiver receiver;
    private final ByteBuf unread = Unpooled.buffer();
    private final Channel channel;
    private String from;
    private String worker = "";
    private boolean joining;
    private byte[] reading = {};
    private boolean refused;
    private boolean ended;
    private boolean waiting;
    private volatile boolean closed;

    HttpReader(
            NettyLoop loop,
            Form form,
            Source source,
            byte @Nullable [] cursor,
            JsonChanges changes,
            Receiver receiver) {
        this.loop = loop;
        this.form = form;
        this.source = source;
        this.from = cursor == null ? "earliest" : new String(cursor, US_ASCII);
        this.changes = changes;
        this.receiver = receiver;
        ChannelFactory<Channel> channels = Sockets::newChannel;
        ChannelFuture connected = new Bootstrap()
                .group(loop.eventLoop())
                .channelFactory(channels)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        HttpDecoderConfig sizes = new HttpDecoderConfig().setMaxChunkSize(MOST_CHUNK_BYTES);
                        opened.pipeline()
                                .addLast(new HttpClientCodec(sizes, false, false), new HttpContentDecompressor(0))
                                .addLast(HttpReader.this);
                    }
                })
                .connect(source.server.resolve());
        this.channel = connected.channel();
        connected.addListener(done -> {
            if (!done.isSuccess()) {
                fail(done.cause());
            }
        });
    }

    /** Returns how many threads one of so many generators needs, so that its readers are not the limit. */
    public static int threadsFor(Workload workload, int generators) {
        int teams = workload.teams().stream().mapToInt(Workload.TeamSet::count).sum();
        double threads = teams * workload.peakRate() / generators / DELIVERIES_A_THREAD;
        return Math.min(Runtime.getRuntime().availableProcessors(), (int) threads + 1);
    }

    @Override
    public void close() {
        closed = true;
        channel.close();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (form == Form.WORKERS) {
            joining = true;
            send(
                    context.channel(),
                    HttpMethod.POST,
                    "/v1/groups/" + source.group + "/workers",
                    "{\"feed\": \"" + source.feed + "\"}");
        } else {
            ask(context.channel());
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
        if (part instanceof HttpResponse response) {
            refused = response.status().codeClass() != HttpStatusClass.SUCCESS;
        }
        if (part instanceof HttpContent content) {
            unread.writeBytes(content.content());
        }
        ended = part instanceof LastHttpContent;
        if (ended && (refused || !form.isPaged())) {
            throw new IOException("The answer ended: " + unread.toString(UTF_8));
        }
        if (ended && joining) {
            joining = false;
            worker = JsonChanges.MAPPER
                    .readTree(unread.toString(UTF_8))
                    .path("worker")
                    .asText(worker);
            unread.clear();
            ask(channel);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws IOException {
        takeMore();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(new IOException(source.server + " closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    private void ask(Channel through) {
        String part = form == Form.WORKERS
                ? "group=" + source.group + "&worker=" + worker
                : "from=" + from + (source.stream < 0 ? "" : "&stream=" + source.stream);
        String query = part + (form.isPaged() ? "&limit=100000" : "&format=lines");
        send(through, HttpMethod.GET, "/v1/feeds/" + source.feed + "/changes?" + query, "");
    }

    private void send(Channel through, HttpMethod method, String path, String body) {
        ended = false;
        HttpRequest request =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, Unpooled.copiedBuffer(body, US_ASCII));
        request.headers()
                .set(HttpHeaderNames.HOST, source.server.toString())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length());
        if (form == Form.GZIP) {
            request.headers().set(HttpHeaderNames.ACCEPT_ENCODING, "gzip");
        }
        through.writeAndFlush(request);
    }

    private void takeMore() throws IOException {
        int length = !form.isPaged()
                ? unread.forEachByteDesc(ByteProcessor.FIND_LF) + 1
                : ended ? unread.readableBytes() : 0;
        if (length == 0 || waiting || refused) {
            return;
        }
        reading = reading.length < length ? new byte[length + length / 2] : reading;
        unread.readBytes(reading, 0, length).discardReadBytes();
        changes.open(reading, length, form.isPaged());
        offer();
    }

    private void offer() throws IOException {
        waiting = !receiver.take(changes);
        channel.config().setAutoRead(!waiting);
        if (waiting) {
            loop.schedule(Receiver.RETRY_MILLIS * 1000L, () -> {
                try {
                    offer();
                    takeMore();
                } catch (IOException e) {
                    fail(e);
                }
            });
        } else if (ended && form == Form.WORKERS) {
            send(
                    channel,
                    HttpMethod.POST,
                    "/v1/feeds/" + source.feed + "/pages?limit=100000&group=" + source.group,
                    changes.commit());
        } else if (ended) {
            from = new String(changes.cursor(), US_ASCII);
            ask(channel);
        }
    }

    private void fail(Throwable cause) {
        if (!closed) {
            close();
            receiver.onFailed(cause);
        }
    }
}
