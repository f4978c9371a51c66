package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.json.Json;
import braid.model.BraidException;
import braid.model.ErrorCode;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;

/** Errors as HTTP shows them. */
final class HttpErrors {
    record Reply(HttpResponseStatus status, String type, byte[] content) {
        static Reply of(HttpResponseStatus status, BraidException refusal) {
            return new Reply(status, Exchange.JSON, (json(refusal) + "\n").getBytes(UTF_8));
        }
    }

    private HttpErrors() {}

    /** An EventSource gives up for good on any status but 200, so that is what it gets for passing trouble. */
    static Reply replyTo(HttpRequest request, HttpResponseStatus status, BraidException refusal) {
        if (refusal.isRetryable() && Query.isForEvents(request)) {
            byte[] event = (Answer.RETRY + event(refusal)).getBytes(UTF_8);
            return new Reply(HttpResponseStatus.OK, Query.Format.EVENTS.contentType(), event);
        }
        return Reply.of(status, refusal);
    }

    static String event(BraidException refusal) {
        return "event: failure\ndata: " + json(refusal) + "\n\n";
    }

    static HttpResponseStatus statusOf(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT, CURSOR_DAMAGED, CURSOR_FOREIGN, UNSUPPORTED_VERSION ->
                HttpResponseStatus.BAD_REQUEST;
            case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
            case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case ALREADY_EXISTS, CONFLICT, FENCED -> HttpResponseStatus.CONFLICT;
            case CURSOR_EXPIRED, CURSOR_UNSAFE, WRITER_FORGOTTEN -> HttpResponseStatus.GONE;
            case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            default ->
                code.isRetryable() ? HttpResponseStatus.SERVICE_UNAVAILABLE : HttpResponseStatus.INTERNAL_SERVER_ERROR;
        };
    }

    static String json(BraidException refusal) {
        return Json.write(Json.ErrorReply.of(refusal));
    }

    static void addHints(HttpHeaders headers, BraidException refusal) {
        if (refusal.code() == ErrorCode.UNAUTHENTICATED) {
            headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        if (refusal.isRetryable()) {
            headers.setInt(HttpHeaderNames.RETRY_AFTER, Math.max(1, (refusal.retryAfterMillis() + 999) / 1000));
        }
    }

    /** Returns the last answer of a connection. */
    static FullHttpResponse closing(BraidException refusal) {
        return closing(Reply.of(statusOf(refusal.code()), refusal), refusal);
    }

    /** Returns the last answer of a connection, to a request whose head is known. */
    static FullHttpResponse closing(HttpRequest request, BraidException refusal) {
        return closing(replyTo(request, statusOf(refusal.code()), refusal), refusal);
    }

    private static FullHttpResponse closing(Reply reply, BraidException refusal) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, reply.status, Unpooled.wrappedBuffer(reply.content));
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, reply.type);
        addHints(response.headers(), refusal);
        HttpUtil.setContentLength(response, response.content().readableBytes());
        HttpUtil.setKeepAlive(response, false);
        return response;
    }
}
