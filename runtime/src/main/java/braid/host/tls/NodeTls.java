package braid.host.tls;

import braid.host.real.Address;
import braid.host.real.HandshakeLimits;
import braid.host.real.NetworkOptions;
import braid.host.real.WrongProtocol;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import io.netty.channel.Channel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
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

    private final NodeFolder folder;
    private final Iterable<Address> advertised;
    private final Map<Address, Long> warnedAt = new ConcurrentHashMap<>();
    private final CertifiedLinks links = new CertifiedLinks();
    private volatile TlsContexts contexts;

    /** Reads a node's files, and throws unless clients would accept them at each of these addresses. */
    public NodeTls(NodeFolder folder, Iterable<Address> advertised) {
        this.folder = folder;
        this.advertised = advertised;
        this.contexts = new TlsContexts(folder, TlsContexts.Pems.in(folder), advertised);
        if (!OpenSsl.isAvailable()) {
            LOG.warn(
                    "TLS runs on the JDK's slower engine, since BoringSSL did not load ({}). It needs Linux on x86-64, and a folder"
                            + " that is not mounted noexec: if {} is, name another with -Dio.netty.native.workdir in BRAID_JAVA_OPTS.",
                    OpenSsl.unavailabilityCause().getMessage(),
                    System.getProperty("java.io.tmpdir"));
        }
    }

    public TlsContexts inUse() {
        return contexts;
    }

    /** Reads the files, if they differ from those in use. Throws if they would not pass at a start, as in the midst of a copy. Blocks. */
    public Optional<TlsContexts> readIfChanged() {
        TlsContexts.Pems files = TlsContexts.Pems.in(folder);
        return files.equals(contexts.files)
                ? Optional.empty()
                : Optional.of(new TlsContexts(folder, files, advertised));
    }

    /** Has new connections use other certificates. */
    public void use(TlsContexts renewed) {
        contexts = renewed;
    }

    /** Closes the links to nodes whose certificates would no longer pass. Blocks. */
    public void reviewLinks() {
        links.review(contexts);
    }

    /** Adds TLS to a loop's network. */
    public NetworkOptions secure(NetworkOptions options) {
        Bytes refusal = HandshakeLimits.refusal(new BraidException(
                ErrorCode.UNAUTHENTICATED,
                "This cluster needs TLS and a token. Name its ca.pem with --ca or BRAID_CA, and a token's file with"
                        + " --token-file or BRAID_TOKEN_FILE. A node needs the setting 'security'."));
        return options.withHandlers(
                channel -> accept(channel, watched(channel, inUse -> inUse.accepting), refusal),
                (channel, address) -> Tls.dial(
                        channel, address, watched(channel, inUse -> inUse.dialling), why -> warn(address, why)));
    }

    /** Adds TLS to a connection that a frontend has accepted. A caller without TLS is sent {@code refusal} as it is. */
    public void acceptAtFrontend(Channel channel, Bytes refusal) {
        accept(channel, contexts.frontends.newHandler(channel.alloc()), refusal);
    }

    private SslHandler watched(Channel channel, Function<TlsContexts, SslContext> side) {
        TlsContexts inUse = contexts;
        return links.watch(channel, side.apply(inUse).newHandler(channel.alloc()), inUse);
    }

    private static void accept(Channel channel, SslHandler tls, Bytes refusal) {
        WrongProtocol onlyTls =
                new WrongProtocol(first -> first.getByte(first.readerIndex()) != HANDSHAKE_RECORD, refusal);
        channel.pipeline().addLast(onlyTls, tls);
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
