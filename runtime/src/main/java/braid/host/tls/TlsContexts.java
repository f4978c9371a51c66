package braid.host.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.host.real.Address;
import braid.host.real.HandshakeLimits;
import braid.model.BraidException;
import braid.model.ErrorCode;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** What one reading of a node's certificates gives. */
public final class TlsContexts {
    /** The text of the files. */
    record Pems(String ca, String certificate, String key) {
        static Pems in(NodeFolder folder) {
            return new Pems(Secrets.read(folder.ca()), Secrets.read(folder.certificate()), Secrets.read(folder.key()));
        }
    }

    final Pems files;
    final SslContext accepting;
    final SslContext dialling;
    final SslContext frontends;

    private final String certificate;
    private final Instant expiry;
    private final X509TrustManager trust;

    /** Throws unless clients would accept the files at each of these addresses. */
    TlsContexts(NodeFolder folder, Pems files, Iterable<Address> advertised) {
        this.files = files;
        accepting = Tls.build(
                folder.path(),
                () -> serving()
                        .trustManager(stream(files.ca))
                        .clientAuth(ClientAuth.OPTIONAL)
                        .protocols(Tls.VERSION));
        frontends = Tls.build(folder.path(), () -> serving().protocols(Tls.VERSION, "TLSv1.2"));
        dialling = dialler(folder, "");
        SslContext strict = dialler(folder, "HTTPS");
        advertised.forEach(address -> rehearse(folder, strict, address));
        try {
            CertificateFactory parser = CertificateFactory.getInstance("X.509");
            var own = (X509Certificate) parser.generateCertificate(stream(files.certificate));
            certificate = HandshakeLimits.hashOf(own);
            Collection<? extends Certificate> authorities = parser.generateCertificates(stream(files.ca));
            expiry = expiryOf(own, authorities);
            trust = trustIn(authorities);
        } catch (GeneralSecurityException | IOException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot read the certificates in %s (%s).".formatted(folder.path(), e.getMessage()));
        }
    }

    /** Returns the hash by which other nodes know this certificate. */
    public String certificate() {
        return certificate;
    }

    /** Returns when the node's certificate ends, or its authority if that is sooner. */
    public Instant expiry() {
        return expiry;
    }

    /** Returns whether another node's certificate would pass a handshake now. */
    boolean trusts(List<X509Certificate> chain) {
        try {
            trust.checkClientTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
            return true;
        } catch (CertificateException refused) {
            return false;
        }
    }

    private static X509TrustManager trustIn(Collection<? extends Certificate> authorities)
            throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (Certificate authority : authorities) {
            store.setCertificateEntry("authority " + store.size(), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }

    private static Instant expiryOf(X509Certificate own, Collection<? extends Certificate> authorities) {
        Instant ownEnd = own.getNotAfter().toInstant();
        return authorities.stream()
                .map(X509Certificate.class::cast)
                .filter(authority -> hasSigned(authority, own))
                .map(authority -> authority.getNotAfter().toInstant())
                .max(Comparator.naturalOrder())
                .filter(ownEnd::isAfter)
                .orElse(ownEnd);
    }

    private static boolean hasSigned(X509Certificate authority, X509Certificate certificate) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException another) {
            return false;
        }
    }

    private static InputStream stream(String pem) {
        return new ByteArrayInputStream(pem.getBytes(UTF_8));
    }

    private SslContextBuilder serving() {
        return SslContextBuilder.forServer(stream(files.certificate), stream(files.key));
    }

    private SslContext dialler(NodeFolder folder, String hostCheck) {
        return Tls.build(
                folder.path(),
                () -> SslContextBuilder.forClient()
                        .keyManager(stream(files.certificate), stream(files.key))
                        .trustManager(stream(files.ca))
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
}
