package braid.host.real;

import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Token;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.security.cert.Certificate;
import java.util.HexFormat;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** What holds on a connection with TLS before the other side has said who it is. */
public final class HandshakeLimits {
    /** Room for a greeting, and too little for strangers to fill a node's memory. */
    static final int FRAME_BYTES = 4 << 10;

    private HandshakeLimits() {}

    /** Returns all that is sent on a connection which is refused before it has begun. */
    public static Bytes refusal(BraidException why) {
        ByteWriter out = new ByteWriter();
        out.writeRaw(Frames.PREAMBLE);
        new Frames.Encoder().encode(new Envelope(0, Failure.of(why))).forEach(out::writeRaw);
        return out.view();
    }

    /** Returns whether a caller's first bytes are those of Braid's own protocol. */
    public static boolean isNative(ByteBuf first) {
        int length = Frames.PREAMBLE.length();
        return first.readableBytes() >= length
                && first.slice(first.readerIndex(), length).equals(Unpooled.wrappedBuffer(Frames.PREAMBLE.copy()));
    }

    /** Returns the hash by which a certificate is known. It is that of the key, since a signature has several forms. */
    public static String hashOf(Certificate certificate) {
        return Token.hashOf(HexFormat.of().formatHex(certificate.getPublicKey().getEncoded()));
    }

    /** Names a node's certificate in its greeting, and throws if it has shown none. TLS has checked any that it showed. */
    static Hello certify(@Nullable SSLEngine tls, Hello hello) {
        if (tls == null || hello.node() == LinkProtocol.CLIENT) {
            return hello;
        }
        try {
            return hello.withToken(hashOf(tls.getSession().getPeerCertificates()[0]));
        } catch (SSLPeerUnverifiedException none) {
            throw new BraidException(ErrorCode.UNAUTHENTICATED, "A node must show a certificate of this cluster's.");
        }
    }
}
