package braid.http;

import braid.model.BraidException;
import braid.model.ErrorCode;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;

/** What a request's line and header fields may be. The sizes are those that nginx passes on. */
final class RequestHead {
    static final int LINE_BYTES = 8 << 10;
    static final int HEADER_BYTES = 32 << 10;
    static final int HEADER_FIELDS = 100;

    private static final HttpHeadersFactory FEW_FIELDS = new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
            return new FewFields();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
            return new FewFields();
        }
    };

    /** A field of three bytes takes a hundred in memory, so a limit on bytes alone is not enough. */
    private static final class FewFields extends DefaultHttpHeaders {
        @Override
        public HttpHeaders add(CharSequence name, Object value) {
            if (size() == HEADER_FIELDS) {
                throw new TooLongHttpHeaderException();
            }
            return super.add(name, value);
        }
    }

    private RequestHead() {}

    static HttpServerCodec newCodec() {
        return new HttpServerCodec(new HttpDecoderConfig()
                .setMaxInitialLineLength(LINE_BYTES)
                .setMaxHeaderSize(HEADER_BYTES)
                .setHeadersFactory(FEW_FIELDS)
                .setTrailersFactory(FEW_FIELDS));
    }

    /** Refuses a body that would be misread, or be taken for the next request. */
    static void checkEncoding(HttpRequest request) {
        checkOnly(request, HttpHeaderNames.TRANSFER_ENCODING, "chunked");
        checkOnly(request, HttpHeaderNames.CONTENT_ENCODING, "identity");
    }

    /** Returns the answer to a request that the codec could not read. */
    static FullHttpResponse refusalOf(Throwable failure) {
        if (failure instanceof TooLongHttpLineException) {
            return tooLarge(HttpResponseStatus.REQUEST_URI_TOO_LONG, "A request's line may have " + LINE_BYTES);
        } else if (failure instanceof TooLongHttpHeaderException) {
            return tooLarge(
                    HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
                    "A request may have " + HEADER_FIELDS + " header fields, with " + HEADER_BYTES);
        }
        return HttpErrors.closing(Exchange.invalid("Not a valid HTTP request. This is Braid's HTTP port."));
    }

    private static FullHttpResponse tooLarge(HttpResponseStatus status, String limit) {
        return HttpErrors.closing(new BraidException(ErrorCode.TOO_LARGE, limit + " bytes."))
                .setStatus(status);
    }

    private static void checkOnly(HttpRequest request, CharSequence header, String allowed) {
        String given = String.join(", ", request.headers().getAll(header));
        if (!given.isEmpty() && !given.equalsIgnoreCase(allowed)) {
            throw Exchange.invalid("Braid does not take '" + header + ": " + given + "'. Send the body uncompressed.");
        }
    }
}
