package braid.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;

/**
 * Lets the receiver of an answer of unknown length tell its end from a cut, even if this process is killed.
 *
 * <p>HTTP/1.1 has the last chunk for that. nginx asks in HTTP/1.0, where an answer ends with its connection, and passes a
 * cut answer on as whole. So until such an answer is complete, its socket is set to close with a TCP reset.
 *
 * <p>Under TLS nginx takes even a reset for a proper end. There the answer has chunks whatever the version. RFC 9112
 * forbids that, but nginx and curl read them, and nothing else shows them the cut.
 */
final class Framing {
    private static final int RESET_ON_CLOSE = 0;
    private static final int ORDERLY_CLOSE = -1;

    private Framing() {}

    static void begin(Channel channel, HttpRequest request, HttpResponse response) {
        if (request.protocolVersion().equals(HttpVersion.HTTP_1_1)
                || channel.pipeline().get(SslHandler.class) != null) {
            HttpUtil.setTransferEncodingChunked(response, true);
        } else {
            setLinger(channel, RESET_ON_CLOSE);
        }
    }

    /** Says that the socket has taken all of a complete answer. */
    static void complete(Channel channel) {
        setLinger(channel, ORDERLY_CLOSE);
    }

    private static void setLinger(Channel channel, int seconds) {
        if (channel.isActive()) {
            channel.config().setOption(ChannelOption.SO_LINGER, seconds);
        }
    }
}
