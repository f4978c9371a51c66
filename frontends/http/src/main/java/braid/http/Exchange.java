package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.client.BraidClient;
import braid.json.Json;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its answer. Used only on the frontend's loop. Once it has ended, whatever is sent is dropped. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is heard of.
final class Exchange {
    static final String JSON = "application/json";

    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

    /** A step towards the answer. */
    interface Step {
        void run() throws IOException;
    }

    /** A step that needs a result. */
    interface Next<T> {
        void take(T result) throws IOException;
    }

    private final Site site;
    private final Channel channel;
    private final HttpRequest request;
    private final Bytes body;
    private final Runnable onAnswered;
    private final HttpHeaders headers = new DefaultHttpHeaders();
    private final List<Runnable> endListeners = new ArrayList<>();
    private final List<Runnable> goneListeners = new ArrayList<>();
    private Target target = Target.NONE;
    private String name = "";
    private Bearers.@Nullable Bearer bearer;
    private Step onWritable = () -> {};
    private boolean keepAlive;
    private boolean streaming;
    private boolean ended;
    private boolean gone;

    Exchange(Site site, Channel channel, HttpRequest request, Bytes body, Runnable onAnswered) {
        this.site = site;
        this.channel = channel;
        this.request = request;
        this.body = body;
        this.onAnswered = onAnswered;
        this.keepAlive =
                HttpUtil.isKeepAlive(request) && request.protocolVersion().equals(HttpVersion.HTTP_1_1);
        headers.set(HttpHeaderNames.CACHE_CONTROL, "no-store").set("X-Content-Type-Options", "nosniff");
    }

    static BraidException invalid(String message) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, message);
    }

    BraidClient client() {
        return bearer().client();
    }

    /** Returns whom the request acts as. A request without a token gets this far, for what needs none. */
    Bearers.Bearer bearer() {
        if (bearer == null) {
            throw Bearers.noToken();
        }
        return bearer;
    }

    /** Returns the secret of the request's token, unchecked. */
    String secret() {
        return site.bearers.secretOf(request);
    }

    HttpRequest request() {
        return request;
    }

    HttpMethod method() {
        return request.method();
    }

    boolean isHead() {
        return method().equals(HttpMethod.HEAD);
    }

    String path() {
        return target.path();
    }

    /** Returns the part of the path that names a table, a feed or a group. */
    String name() {
        return name;
    }

    Bytes body() {
        return body;
    }

    Optional<String> header(CharSequence header) {
        return Optional.ofNullable(request.headers().get(header)).filter(value -> !value.isEmpty());
    }

    <T> Optional<T> parameter(String parameter, Function<String, T> parser) {
        try {
            return target.query().getOrDefault(parameter, List.of()).stream()
                    .findAny()
                    .map(parser);
        } catch (BraidException bad) {
            throw new BraidException(bad.code(), "Parameter " + parameter + ": " + bad.getMessage());
        }
    }

    /** Returns the headers that the answer will have. */
    HttpHeaders headers() {
        return headers;
    }

    /** Runs a step. A refusal becomes the answer, and so does a bug, since it concerns only this request. */
    void attempt(Step step) {
        try {
            step.run();
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    /** Goes on when a result comes, even after the answer has ended, so that what was opened can be closed. */
    <T> void when(CompletableFuture<T> result, Next<T> next, Next<BraidException> onRefusal) {
        result.whenComplete((value, failure) -> site.loop.execute(() -> {
            if (failure == null) {
                attempt(() -> next.take(value));
            } else if (Futures.cause(failure) instanceof BraidException refusal) {
                attempt(() -> onRefusal.take(refusal));
            } else {
                fail(failure);
            }
        }));
    }

    /** Answers with a result as JSON, when it comes. */
    void reply(HttpResponseStatus status, CompletableFuture<?> result) {
        when(result, value -> reply(status, JSON, (Json.write(value) + "\n").getBytes(UTF_8)), this::fail);
    }

    void reply(HttpResponseStatus status, String type, byte[] content) {
        if (!ended) {
            var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(content));
            HttpUtil.setContentLength(response, content.length);
            finishWith(withHeaders(response, type));
        }
    }

    void refuse(HttpResponseStatus status, BraidException refusal) {
        if (streaming) {
            breakOff();
        } else {
            Refusals.addHints(headers, refusal);
            Refusals.Reply reply = Refusals.replyTo(request, status, refusal);
            reply(reply.status(), reply.type(), reply.content());
        }
    }

    void fail(Throwable failure) {
        if (Futures.cause(failure) instanceof BraidException refusal) {
            refuse(Refusals.statusOf(refusal.code()), refusal);
        } else {
            LOG.error("Cannot answer {} {}", request.method(), path(), failure);
            fail(new BraidException(ErrorCode.INTERNAL, "This is a bug in Braid. The node's log has more."));
        }
    }

    /** Sends a part of an answer whose length is not known. The first part fixes the type. */
    void send(String type, Bytes part) {
        if (ended) {
            return;
        }
        if (!streaming) {
            streaming = true;
            HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
            Framing.begin(channel, request, response);
            // A proxy that gathers or compresses a stream holds its changes back.
            headers.set("X-Accel-Buffering", "no").set(HttpHeaderNames.CACHE_CONTROL, "no-store, no-transform");
            channel.write(withHeaders(response, type));
        }
        ByteBuf copy =
                channel.alloc().directBuffer(part.length()).writeBytes(part.array(), part.offset(), part.length());
        channel.writeAndFlush(new DefaultHttpContent(copy));
    }

    boolean hasEnded() {
        return ended;
    }

    boolean isStreaming() {
        return streaming;
    }

    boolean isWritable() {
        return !ended && channel.isWritable();
    }

    void onWritable(Step step) {
        onWritable = step;
    }

    /** Ends the parts. */
    void finish() {
        if (!ended) {
            finishWith(LastHttpContent.EMPTY_LAST_CONTENT);
        }
    }

    /** Calls back once the answer has ended or the connection is lost; at once, if that has happened. */
    void onEnd(Runnable listener) {
        if (ended) {
            listener.run();
        } else {
            endListeners.add(listener);
        }
    }

    /** Like {@link #onEnd}, but waits until the socket has taken all of the answer, which is in memory until then. */
    void onGone(Runnable listener) {
        if (gone) {
            listener.run();
        } else {
            goneListeners.add(listener);
        }
    }

    void parseAddress() {
        target = Target.parse(request.uri());
    }

    void actAs(Bearers.Bearer accepted) {
        bearer = accepted;
    }

    void bind(String named, List<String> allowed) {
        name = Target.decode(named);
        target.query().forEach((parameter, values) -> {
            if (!allowed.contains(parameter)) {
                throw invalid("There is no parameter '" + parameter + "'. This path takes "
                        + (allowed.isEmpty() ? "none" : String.join(", ", allowed)) + ".");
            }
            if (values.size() > 1) {
                throw invalid("The parameter '" + parameter + "' is given twice.");
            }
        });
    }

    void resume() {
        site.loop.execute(() -> attempt(onWritable));
    }

    /** Says that nothing more of the answer will leave, because all has or the connection is lost. */
    void release() {
        end();
        if (!gone) {
            gone = true;
            goneListeners.forEach(Runnable::run);
        }
    }

    /** Lets go of whatever made the answer, so that a reader who is slow to take it keeps only the socket's copy. */
    private void end() {
        if (!ended) {
            ended = true;
            endListeners.forEach(Runnable::run);
            endListeners.clear();
            onWritable = () -> {};
        }
    }

    /** Closes without the last chunk, or with a reset, so that the reader's HTTP library does not take the answer for complete. */
    private void breakOff() {
        if (!ended) {
            keepAlive = false;
            finishWith(Unpooled.EMPTY_BUFFER);
        }
    }

    private HttpResponse withHeaders(HttpResponse response, String type) {
        response.headers().add(headers).set(HttpHeaderNames.CONTENT_TYPE, type);
        HttpUtil.setKeepAlive(response, keepAlive);
        return response;
    }

    private void finishWith(Object last) {
        end();
        channel.writeAndFlush(last).addListener(written -> {
            release();
            if (keepAlive && written.isSuccess()) {
                site.loop.execute(onAnswered);
            } else {
                if (last instanceof LastHttpContent && written.isSuccess()) {
                    Framing.complete(channel);
                }
                channel.close();
            }
        });
    }
}
