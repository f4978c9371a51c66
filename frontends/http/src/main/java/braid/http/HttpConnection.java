package braid.http;

import braid.host.Loop;
import braid.host.real.ConnectionLimit;
import braid.host.real.InputBuffer;
import braid.host.real.MemoryBudget;
import braid.host.real.Sockets;
import braid.link.Futures;
import braid.link.RequestBoundary;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One connection: gathers each request within the frontend's limits, and has them answered one at a time. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is heard of.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    static final int BODY_BYTES = 16 << 20;

    private static final int PIPELINED = 16;
    private static final int FIELD_OVERHEAD_BYTES = 64;
    /** More than the decoder takes of one head. */
    private static final int MOST_HEAD_BYTES = 48 << 10;
    /** How long a connection may go without a whole request. */
    private static final long IDLE_MICROS = 120_000_000;
    /** How long a refused upload may go on, so that its sender comes to read the refusal rather than a reset. */
    private static final long LINGER_MICROS = 5_000_000;
    /** How long a connection beyond the limit may take to ask, so that it is refused in the form that it asks for. */
    private static final long UNWELCOME_MICROS = 1_000_000;

    /** How long an answer may stand still once its client may have left. */
    private static final long HALF_CLOSED_MICROS = 1_000_000;

    private final DuplexChannel channel;
    private final Site site;
    private final Queue<Exchange> exchanges = new ArrayDeque<>();
    private final MemoryBudget.Share unfinished;
    private final InputBuffer body;

    /** The decoder's buffers, which keep the size of the largest head, and the requests that have no answer yet. */
    private final MemoryBudget.Share unanswered;

    private long headBytes;
    private long largestHeadBytes;
    private @Nullable HttpRequest head;
    private @Nullable BraidException unwelcome;
    private boolean refused;
    private boolean inputClosed;
    private boolean progressed;
    private Loop.Timer deadline = () -> {};

    private HttpConnection(DuplexChannel channel, Site site) {
        this.channel = channel;
        this.site = site;
        this.unfinished =
                site.budget.newShare(channel.eventLoop(), this::onBodyEvicted).chargedTo(channel);
        this.unanswered = site.budget
                .newShare(channel.eventLoop(), () -> Sockets.closeNow(channel))
                .chargedTo(channel);
        this.body = new InputBuffer(unfinished);
    }

    static void serve(DuplexChannel channel, Site site) {
        HttpConnection connection = new HttpConnection(channel, site);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline().addLast(connection.new HeadMeter(), RequestHead.newCodec(), connection);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        closeAfter(IDLE_MICROS);
        try {
            if (!site.context.isSecured()) {
                ConnectionLimit.seat(channel, "HTTP connections");
            }
        } catch (BraidException full) {
            unwelcome = full;
            deadline.cancel();
            deadline = site.loop.schedule(UNWELCOME_MICROS, () -> refuseAndClose(full));
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (refused) {
            return;
        }
        if (part.decoderResult().isFailure()) {
            closeWith(RequestHead.refusalOf(part.decoderResult().cause()));
            return;
        }
        try {
            if (part instanceof HttpRequest request) {
                onHead(request);
            }
            if (part instanceof HttpContent content) {
                onContent(content.content());
            }
            if (part instanceof LastHttpContent && head != null && !refused) {
                onComplete(head);
            }
        } catch (BraidException refusal) {
            refuseAndClose(refusal);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable() && !exchanges.isEmpty()) {
            exchanges.peek().resume();
        }
    }

    /**
     * A client that closes its sending side may still read, or may have left: the two look alike. So its requests are
     * answered, but they change nothing more and do not wait long.
     */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof ChannelInputShutdownEvent)) {
            return;
        }
        inputClosed = true;
        if (exchanges.isEmpty()) {
            channel.close();
            return;
        }
        BraidException why = new BraidException(
                ErrorCode.UNAVAILABLE,
                "The client closed its sending side, which looks like giving up. Keep it open until the answer has come.",
                1000);
        exchanges.forEach(exchange -> exchange.onInputClosed(why));
        sendAwayUnlessProgress(why);
    }

    private void sendAwayUnlessProgress(BraidException why) {
        progressed = false;
        site.loop.schedule(HALF_CLOSED_MICROS, () -> {
            if (!exchanges.isEmpty()) {
                if (!progressed && channel.isWritable()) {
                    exchanges.element().sendAway(why);
                }
                sendAwayUnlessProgress(why);
            }
        });
    }

    void onProgress() {
        progressed = true;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        deadline.cancel();
        body.clear();
        unfinished.close();
        unanswered.close();
        for (Exchange exchange = exchanges.poll(); exchange != null; exchange = exchanges.poll()) {
            exchange.end();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!Sockets.isOtherSidesFault(cause)) {
            var unused = RequestBoundary.refusalFor(site.loop, cause);
        }
        channel.close();
    }

    private void onHead(HttpRequest request) {
        head = request;
        headBytes = 0;
        long bytes = request.uri().length();
        for (Map.Entry<String, String> field : request.headers()) {
            bytes += field.getKey().length() + field.getValue().length() + FIELD_OVERHEAD_BYTES;
        }
        largestHeadBytes = Math.max(largestHeadBytes, bytes);
        if (unwelcome != null) {
            if (!request.uri().equals(MonitorRoutes.HEALTH)) {
                throw unwelcome;
            }
            HttpUtil.setKeepAlive(request, false); // A full node is alive, but has no place for the probe to stay.
        }
        RequestHead.checkEncoding(request);
        checkSize(HttpUtil.getContentLength(request, 0L));
        if (exchanges.size() >= PIPELINED) {
            throw new BraidException(ErrorCode.OVERLOADED, "A connection may have " + PIPELINED + " requests waiting.");
        }
        if (HttpUtil.getContentLength(request, 0L) > 0 || HttpUtil.isTransferEncodingChunked(request)) {
            checkTokenBeforeBody(request);
        }
    }

    /** Reads no further until the token has passed, so that strangers cannot use up the room for bodies. */
    private void checkTokenBeforeBody(HttpRequest request) {
        var visit = site.bearers.admit(request, channel, revoked -> {});
        channel.config().setAutoRead(visit.caller().isDone());
        visit.caller().whenComplete((bearer, failure) -> {
            visit.leave().run();
            channel.config().setAutoRead(true);
            if (!request.equals(head) || refused) {
                return; // The whole of it came at once, and is answered like any other.
            }
            if (failure != null && Futures.cause(failure) instanceof BraidException refusal) {
                refuseAndClose(refusal);
            } else if (HttpUtil.is100ContinueExpected(request) && exchanges.isEmpty()) {
                channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        });
    }

    private void onContent(ByteBuf content) {
        checkSize((long) body.size() + content.readableBytes());
        body.append(content);
    }

    private void onComplete(HttpRequest request) {
        deadline.cancel();
        if (isStranger()) {
            deadline = site.loop.schedule(IDLE_MICROS, this::closeIfStranger);
        }
        Bytes whole = Bytes.of(body.finish(Unpooled.EMPTY_BUFFER, 0));
        exchanges.add(new Exchange(site, channel, request, whole, this));
        head = null;
        account();
        if (exchanges.size() == 1) {
            site.reception.receive(exchanges.element());
        }
    }

    void onAnswered() {
        Exchange done = exchanges.poll();
        if (done == null) {
            return;
        }
        account();
        onProgress();
        if (!exchanges.isEmpty()) {
            site.reception.receive(exchanges.element());
        } else if (refused || inputClosed) {
            channel.close();
        } else {
            closeAfter(IDLE_MICROS);
        }
    }

    private void refuseAndClose(BraidException refusal) {
        if (head == null) {
            closeWith(HttpErrors.closing(refusal));
        } else {
            FullHttpResponse response = HttpErrors.closing(head, refusal);
            site.origins.share(head, response);
            closeWith(response);
        }
    }

    /** Refuses before a request is whole. If earlier ones are waiting, their answers are the last instead. */
    private void closeWith(FullHttpResponse refusal) {
        refused = true;
        body.clear();
        if (exchanges.isEmpty()) {
            channel.writeAndFlush(refusal).addListener(written -> channel.shutdownOutput());
            closeAfter(LINGER_MICROS);
        }
    }

    private void onBodyEvicted() {
        if (!refused) {
            refuseAndClose(new BraidException(
                    ErrorCode.OVERLOADED,
                    "This node is short of memory, and this request was the slowest to arrive. Send it again.",
                    1000));
        }
    }

    void account() {
        long bytes = (exchanges.size() + 2) * largestHeadBytes;
        for (Exchange exchange : exchanges) {
            bytes += exchange.body().length();
        }
        unanswered.set(bytes);
    }

    private boolean isStranger() {
        return site.context.isSecured() && channel.attr(MemoryBudget.TOKEN).get() == null;
    }

    /** A stranger that takes no answers must not stay for longer than one that does. */
    private void closeIfStranger() {
        if (isStranger()) {
            Sockets.closeNow(channel);
        }
    }

    private void closeAfter(long micros) {
        deadline.cancel();
        deadline = site.loop.schedule(micros, channel::close);
    }

    /** Counts what the decoder keeps of a head that has not ended. */
    private final class HeadMeter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object input) {
            headBytes += head == null ? ((ByteBuf) input).readableBytes() : 0;
            context.fireChannelRead(input);
            largestHeadBytes = Math.max(largestHeadBytes, Math.min(headBytes, MOST_HEAD_BYTES));
            account();
        }
    }

    private static void checkSize(long bytes) {
        if (bytes > BODY_BYTES) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE, "A request's body may have " + BODY_BYTES + " bytes. Send it in parts.");
        }
    }
}
