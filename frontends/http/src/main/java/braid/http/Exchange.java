package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.client.BraidClient;
import braid.client.Groups;
import braid.host.real.MemoryBudget;
import braid.json.ChangeWriter;
import braid.json.Json;
import braid.link.Futures;
import braid.link.RequestBoundary;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.ClientPresence;
import braid.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One request and its answer. Used only on the frontend's loop. Once it has ended, whatever is sent is dropped. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is heard of.
final class Exchange {
    static final String TRIMMED_THROUGH = "Braid-Trimmed-Through";

    static final String JSON = "application/json";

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
    private final HttpConnection connection;
    private final HttpHeaders headers = new DefaultHttpHeaders();
    private final List<Runnable> endListeners = new ArrayList<>();
    private final CompletableFuture<BraidException> clientMayHaveLeft = new CompletableFuture<>();
    private final Timers timers;
    private Bytes body;
    private RequestTarget target = RequestTarget.NONE;
    private String name = "";
    private Authenticator.@Nullable Bearer bearer;
    private Step onWritable = () -> {};
    private Next<BraidException> onRefusal = this::fail;
    private CompletableFuture<?> outcome = CompletableFuture.completedFuture(null);
    private @Nullable Gzip gzip;
    private boolean keepAlive;
    private boolean resuming;
    private boolean streaming;
    private boolean ended;

    Exchange(Site site, Channel channel, HttpRequest request, Bytes body, HttpConnection connection) {
        this.site = site;
        this.channel = channel;
        this.request = request;
        this.body = body;
        this.timers = new Timers(site.loop);
        this.connection = connection;
        this.keepAlive =
                HttpUtil.isKeepAlive(request) && request.protocolVersion().equals(HttpVersion.HTTP_1_1);
        headers.set(HttpHeaderNames.CACHE_CONTROL, "no-store").set("X-Content-Type-Options", "nosniff");
    }

    static BraidException invalid(String message) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, message);
    }

    /** Returns the groups, which change only while the client waits for this answer. */
    Groups groups() {
        return client().groups().onlyIf(this::awaited);
    }

    /** Completes if the client still waits for the answer, so that a change cannot land behind its later ones. */
    CompletableFuture<Void> awaited() {
        return CompletableFuture.completedFuture(this)
                .thenComposeAsync(
                        asked -> ClientPresence.confirm(site.context, () -> !hasEnded() && !clientMayHaveLeft.isDone()),
                        site.loop);
    }

    /** Calls back with the reason once nothing more may be changed for this client, which may be writing elsewhere by now. */
    void onClientMayHaveLeft(Consumer<BraidException> listener) {
        clientMayHaveLeft.thenAccept(listener);
        onEnd(() -> listener.accept(new BraidException(ErrorCode.UNAVAILABLE, "The client has gone.")));
    }

    void onInputClosed(BraidException why) {
        clientMayHaveLeft.complete(why);
    }

    BraidClient client() {
        return bearer().client();
    }

    /** Returns whom the request acts as. A request without a token gets this far, for what needs none. */
    Authenticator.Bearer bearer() {
        if (bearer == null) {
            throw Authenticator.noToken();
        }
        return bearer;
    }

    /** Returns the secret of the request's token, unchecked. */
    String secret() {
        return site.bearers.secretOf(request);
    }

    Channel channel() {
        return channel;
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

    /** Has the answer say that its start at the earliest lacks changes up to a time. */
    void tellOfTrim(Instant through) {
        headers.set(TRIMMED_THROUGH, ChangeWriter.time(through));
    }

    /** Returns that time for the body, since an EventSource sees no header, or null. */
    @Nullable
    String trimmedThrough() {
        return headers.get(TRIMMED_THROUGH);
    }

    /** Runs a step. A refusal becomes the answer, and so does a bug, since it concerns only this request. */
    void attempt(Step step) {
        try {
            try {
                step.run();
            } catch (BraidException refusal) {
                onRefusal.take(refusal);
            }
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    /** Says how the refusal of a step is sent, if not as an answer of its own. */
    void onRefusal(Next<BraidException> send) {
        onRefusal = send;
    }

    /** Refuses, and closes the connection, so that a load balancer can choose another node for the next request. */
    void sendAway(BraidException why) {
        keepAlive = false;
        attempt(() -> onRefusal.take(why));
    }

    /** Goes on when a result comes, even after the answer has ended, so that what was opened can be closed. */
    <T> void when(CompletableFuture<T> result, Next<T> next) {
        result.whenComplete((value, failure) -> site.loop.execute(() -> attempt(() -> {
            if (failure == null) {
                next.take(value);
            } else {
                throw Futures.cause(failure) instanceof BraidException refusal
                        ? refusal
                        : new CompletionException(failure);
            }
        })));
    }

    /** Runs a step later, unless the answer has ended by then. */
    void after(long micros, Step step) {
        timers.schedule(micros, () -> attempt(step));
    }

    /** Refuses if some calls have not ended in time. Each has a timeout of its own, so several in a row could take too long. */
    <T> CompletableFuture<T> inTime(CompletableFuture<T> calls) {
        after(Site.PATIENCE.toMillis() * 1000, () -> {
            if (!calls.isDone()) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "The cluster has not answered in time. See 'braid cluster status'.",
                        1000);
            }
        });
        return calls;
    }

    /** Answers with a result as JSON, when it comes. */
    void reply(HttpResponseStatus status, CompletableFuture<?> result) {
        outcome = result;
        when(result, value -> {
            if (!ended) {
                finishWith(whole(status, JSON, jsonOf(value)));
            }
        });
    }

    void reply(HttpResponseStatus status, String type, byte[] content) {
        if (!ended) {
            finishWith(whole(status, type, Unpooled.wrappedBuffer(content)));
        }
    }

    void refuse(HttpResponseStatus status, BraidException refusal) {
        if (streaming) {
            breakOff();
        } else {
            HttpErrors.addHints(headers, refusal);
            HttpErrors.Reply reply = HttpErrors.replyTo(request, status, refusal);
            reply(reply.status(), reply.type(), reply.content());
        }
    }

    void fail(Throwable failure) {
        // The frontend has no disk. Its IOException is from the JSON library.
        Throwable cause = Futures.cause(failure);
        boolean ofJson = cause instanceof IOException || cause instanceof UncheckedIOException;
        BraidException refusal =
                RequestBoundary.refusalFor(site.loop, ofJson ? new IllegalArgumentException(cause) : cause);
        refuse(HttpErrors.statusOf(refusal.code()), refusal);
    }

    /** Sends the next part of a good answer, compressed if the client takes that. The first part fixes the type. */
    void send(String type, List<SharedText> texts, boolean last) throws IOException {
        if (ended || (streaming && texts.isEmpty() && !last)) {
            return;
        }
        if (!streaming
                && header(HttpHeaderNames.ACCEPT_ENCODING).filter(Gzip::isIn).isPresent()) {
            gzip = new Gzip(site.deflater);
            headers.set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
        }
        List<byte[]> parts =
                gzip == null ? texts.stream().map(text -> text.plain).toList() : gzip.encode(texts, last);
        ByteBuf content = channel.alloc()
                .directBuffer(parts.stream().mapToInt(part -> part.length).sum());
        parts.forEach(content::writeBytes);
        if (!streaming && last && !isHead()) {
            finishWith(whole(HttpResponseStatus.OK, type, content));
            return;
        }
        if (!streaming) {
            streaming = true;
            HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
            // Also for HTTP/1.0, against RFC 9112: nginx asks in it, and nothing but chunks shows it a cut on every
            // route.
            HttpUtil.setTransferEncodingChunked(response, true);
            // A proxy that gathers or compresses a stream holds its changes back.
            headers.set("X-Accel-Buffering", "no").set(HttpHeaderNames.CACHE_CONTROL, "no-store, no-transform");
            channel.write(withHeaders(response, type));
        }
        if (last) {
            finishWith(new DefaultLastHttpContent(content));
        } else {
            connection.onProgress();
            channel.writeAndFlush(new DefaultHttpContent(content));
        }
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

    /** Calls back once the answer has ended or the connection is lost; at once, if that has happened. */
    void onEnd(Runnable listener) {
        if (ended) {
            listener.run();
        } else {
            endListeners.add(listener);
        }
    }

    void parseAddress() {
        target = RequestTarget.parse(request.uri());
    }

    void actAs(Authenticator.Bearer accepted) {
        bearer = accepted;
    }

    void bind(String named, List<String> allowed) {
        name = RequestTarget.decode(named);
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

    /**
     * Runs the step for a writable socket in a later task, and once however often it is asked. A step that fills the socket is resumed by
     * itself and by the socket, so its tasks would multiply until every other request of the loop waited behind hundreds of them.
     */
    void resume() {
        if (!resuming) {
            resuming = true;
            site.loop.execute(() -> {
                resuming = false;
                attempt(onWritable);
            });
        }
    }

    /** Counts what is made of the body until the reply's result has come, also if the client leaves first. Throws if there is no room. */
    void countAsWork(long bytes) {
        if (site.bodyBytes >= site.budget.limit() / (body.length() <= MemoryBudget.SMALL_BYTES ? 4 : 8)) {
            throw new BraidException(
                    ErrorCode.OVERLOADED,
                    "This node has too many unanswered requests. Try later, or another node.",
                    1000);
        }
        site.addBodyBytes(bytes);
        onEnd(() -> outcome.whenComplete((result, failure) -> site.loop.execute(() -> site.addBodyBytes(-bytes))));
    }

    /** Returns a share of the memory budget, which its holder must close. */
    MemoryBudget.Share newShare(Step onEvicted) {
        return site.context.newShare(() -> attempt(onEvicted)).chargedTo(channel);
    }

    /** What the handler keeps of the body is its own to account for. */
    void dropBody() {
        body = Bytes.EMPTY;
        connection.account();
    }

    /** Lets go of whatever made the answer, so that a reader who is slow to take it keeps only the socket's copy. */
    void end() {
        if (!ended) {
            ended = true;
            timers.close();
            endListeners.forEach(Runnable::run);
            endListeners.clear();
            onWritable = () -> {};
            onRefusal = this::fail;
        }
    }

    /** Writes straight into the socket's buffer, since the text of a large answer and its copies would fill a small heap. */
    private ByteBuf jsonOf(Object value) throws IOException {
        ByteBuf content = channel.alloc().directBuffer();
        try {
            Json.mapper().writeValue(new OutputStreamWriter(new ByteBufOutputStream(content), UTF_8), value);
            return content.writeByte('\n').retain();
        } finally {
            content.release();
        }
    }

    /** Closes without the last chunk, so that the reader's HTTP library does not take the answer for complete. */
    private void breakOff() {
        if (!ended) {
            keepAlive = false;
            finishWith(Unpooled.EMPTY_BUFFER);
        }
    }

    private HttpResponse whole(HttpResponseStatus status, String type, ByteBuf content) {
        HttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, content);
        HttpUtil.setContentLength(response, content.readableBytes());
        return withHeaders(response, type);
    }

    private HttpResponse withHeaders(HttpResponse response, String type) {
        response.headers().add(headers).set(HttpHeaderNames.CONTENT_TYPE, type);
        HttpUtil.setKeepAlive(response, keepAlive);
        return response;
    }

    private void finishWith(Object last) {
        end();
        channel.writeAndFlush(last).addListener(written -> {
            if (keepAlive && written.isSuccess()) {
                site.loop.execute(connection::onAnswered);
            } else {
                channel.close();
            }
        });
    }
}
