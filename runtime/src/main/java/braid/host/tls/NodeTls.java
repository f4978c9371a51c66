package braid.host.tls;

import braid.host.real.Address;
import braid.host.real.HandshakeLimits;
import braid.host.real.NetworkOptions;
import braid.host.real.WrongProtocol;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS for one node's process. Between nodes both ends show a certificate, and host names are not compared: any holder
 * of one is trusted with everything, wherever it is, until its node is removed.
 */
public final class NodeTls {
    private static final Logger LOG = LoggerFactory.getLogger(NodeTls.class);
    private static final byte HANDSHAKE_RECORD = 22;
    private static final long WARNINGS_APART_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final SslContext accepting;
    private final SslContext dialling;
    private final SslContext frontends;
    private final String certificate;
    private final Map<Address, Long> warnedAt = new ConcurrentHashMap<>();

    /** Reads a node's files, and throws unless clients would accept them at each of these addresses. */
    public NodeTls(NodeFolder folder, Iterable<Address> advertised) {
        accepting = Tls.build(
                folder.path(),
                () -> serving(folder)
                        .trustManager(Tls.pem(folder.ca()))
                        .clientAuth(ClientAuth.OPTIONAL)
                        .protocols(Tls.VERSION));
        frontends = Tls.build(folder.path(), () -> serving(folder).protocols(Tls.VERSION, "TLSv1.2"));
        dialling = dialler(folder, "");
        SslContext strict = dialler(folder, "HTTPS");
        advertised.forEach(address -> rehearse(folder, strict, address));
        certificate = hashOfCertificate(folder);
        if (!OpenSsl.isAvailable()) {
            LOG.warn(
                    "TLS runs on the JDK's slower engine, since BoringSSL did not load ({}). It needs Linux on x86-64, and a folder"
                            + " that is not mounted noexec: if {} is, name another with -Dio.netty.native.workdir in BRAID_JAVA_OPTS.",
                    OpenSsl.unavailabilityCause().getMessage(),
                    System.getProperty("java.io.tmpdir"));
        }
    }

    /** Returns the hash by which other nodes know this one's certificate. */
    public String certificate() {
        return certificate;
    }

    /** Adds TLS to a loop's network. */
    public NetworkOptions secure(NetworkOptions options) {
        Bytes refusal = HandshakeLimits.refusal(new BraidException(
                ErrorCode.UNAUTHENTICATED,
                "This cluster needs TLS and a token. Name its ca.pem with --ca or BRAID_CA, and a token's file with"
                        + " --token-file or BRAID_TOKEN_FILE. A node needs the setting 'security'."));
        return options.withHandlers(
                channel -> accept(channel, accepting, refusal),
                (channel, address) ->
                        Tls.dial(channel, address, dialling.newHandler(channel.alloc()), why -> warn(address, why)));
    }

    /** Adds TLS to a connection that a frontend has accepted. A caller without TLS is sent {@code refusal} as it is. */
    public void acceptAtFrontend(Channel channel, Bytes refusal) {
        accept(channel, frontends, refusal);
    }

    private static void accept(Channel channel, SslContext context, Bytes refusal) {
        WrongProtocol onlyTls =
                new WrongProtocol(first -> first.getByte(first.readerIndex()) != HANDSHAKE_RECORD, refusal);
        channel.pipeline().addLast(onlyTls, context.newHandler(channel.alloc()));
    }

    private static String hashOfCertificate(NodeFolder folder) {
        try {
            return HandshakeLimits.hashOf(
                    CertificateFactory.getInstance("X.509").generateCertificate(Tls.pem(folder.certificate())));
        } catch (CertificateException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "Cannot read %s (%s).".formatted(folder.certificate(), e.getMessage()));
        }
    }

    private static SslContextBuilder serving(NodeFolder folder) {
        return SslContextBuilder.forServer(Tls.pem(folder.certificate()), Tls.pem(folder.key()));
    }

    private static SslContext dialler(NodeFolder folder, String hostCheck) {
        return Tls.build(
                folder.path(),
                () -> SslContextBuilder.forClient()
                        .keyManager(Tls.pem(folder.certificate()), Tls.pem(folder.key()))
                        .trustManager(Tls.pem(folder.ca()))
                        .endpointIdentificationAlgorithm(hostCheck)
                        .protocols(Tls.VERSION));
    }

    /**
     * Shakes hands with itself, in memory. That finds an expired certificate, a wrong host and mixed-up files at the
     * start, and loads the code that would otherwise make the first real handshake seem like a dead node.
     */
    private void rehearse(NodeFolder folder, SslContext strict, Address address) {
        SslHandler calling = strict.newHandler(ByteBufAllocator.DEFAULT, address.host(), address.port());
        SslHandler called = accepting.newHandler(ByteBufAllocator.DEFAULT);
        calling.setHandshakeTimeoutMillis(0);
        called.setHandshakeTimeoutMillis(0);
        EmbeddedChannel near = new EmbeddedChannel(calling);
        EmbeddedChannel far = new EmbeddedChannel(called);
        try {
            while (!near.outboundMessages().isEmpty()) {
                carry(near, far);
                carry(far, near);
            }
            near.finishAndReleaseAll();
            far.finishAndReleaseAll();
        } catch (RuntimeException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Clients would refuse %s at %s (%s). Make this host's folder with 'braid security init --hosts %s'."
                            .formatted(
                                    folder.certificate(), address, Tls.rootOf(e).getMessage(), address.host()));
        }
    }

    private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }

    private void warn(Address address, String why) {
        long now = System.nanoTime();
        Long last = warnedAt.get(address);
        if (last == null || now - last > WARNINGS_APART_NANOS) {
            warnedAt.put(address, now);
            LOG.warn(why);
        }
    }
}
