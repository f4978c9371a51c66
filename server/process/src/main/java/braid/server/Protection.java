package braid.server;

import braid.access.Security;
import braid.host.real.Address;
import braid.host.real.ConnectionLimit;
import braid.host.real.HandshakeLimits;
import braid.host.real.NetworkOptions;
import braid.host.real.WrongProtocol;
import braid.host.tls.NodeFolder;
import braid.host.tls.NodeTls;
import braid.host.tls.Secrets;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Token;
import braid.node.Node;
import braid.wire.Bytes;
import io.netty.channel.Channel;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process's security, or its lack of any, for its node and its frontends. */
public final class Protection {
    private static final Logger LOG = LoggerFactory.getLogger(Protection.class);
    private static final List<FrontendSettings> FRONTENDS = List.of(Settings.HTTP, Settings.KAFKA);

    private final @Nullable NodeTls tls;
    private final @Nullable Security security;
    private final String frontendsToken;
    private final Bytes wrongPort;

    private Protection(Configuration file, @Nullable NodeTls tls, @Nullable Security security, String frontendsToken) {
        this.wrongPort = HandshakeLimits.refusal(new BraidException(
                ErrorCode.INVALID_ARGUMENT,
                "That port is for HTTP or Kafka clients. The command and the Java client use "
                        + Settings.advertisedIn(file) + "."));
        this.tls = tls;
        this.security = security;
        this.frontendsToken = frontendsToken;
    }

    /** Reads the node's certificates, and throws if it would be open to other machines without saying so. */
    static Protection of(Configuration file) {
        Optional<NodeFolder> folder = file.get(Settings.SECURITY).map(path -> new NodeFolder(file.resolve(path)));
        if (folder.isEmpty()) {
            requireLoopback(
                    file, "without TLS and tokens. Set 'security' to this host's folder from 'braid security init'");
        } else if (file.get(Settings.FAULT_SWITCH).orElse(false)) {
            requireLoopback(file, "with a fault switch, which needs no token. Remove " + Settings.FAULT_SWITCH.name());
        }
        return folder.map(files -> secured(file, files)).orElseGet(() -> new Protection(file, null, null, ""));
    }

    public boolean isOn() {
        return tls != null;
    }

    /** Returns the token with which a frontend reads on behalf of several callers. It never leaves the process. */
    public String frontendsToken() {
        return frontendsToken;
    }

    /** Returns the options for a loop whose connections go to nodes. */
    public NetworkOptions secure(NetworkOptions plain) {
        return tls == null ? plain : tls.secure(plain);
    }

    /** Does the same for clients within this process, which take none of the places that the node has for others. */
    NetworkOptions ofOwnClients(ConnectionLimit atNode) {
        NetworkOptions secured = secure(NetworkOptions.DEFAULT);
        return secured.withHandlers(
                secured.onAccept(), secured.onDial().andThen((channel, node) -> atNode.expectFrontend(channel)));
    }

    /** Prepares a connection that a frontend has accepted. {@code needsTls} is the answer to a caller without it. */
    public void accept(Channel channel, String needsTls) {
        channel.pipeline().addLast(new WrongProtocol(HandshakeLimits::isNative, wrongPort));
        if (tls != null) {
            tls.acceptAtFrontend(channel, Bytes.utf8(needsTls));
            channel.pipeline().addLast(new WrongProtocol(HandshakeLimits::isNative, wrongPort));
        }
    }

    /** Has a node that has started take renewed certificates. Call it on the node's loop. */
    void watchCertificates(Node node) {
        node.context()
                .counters()
                .add(
                        "certificate_expiry_timestamp_seconds",
                        () -> tls == null ? 0 : tls.inUse().expiry().getEpochSecond());
        if (tls != null) {
            new CertificateWatch(node.context().host(), tls, node.access()).start();
        }
    }

    @Nullable
    Security security() {
        return security;
    }

    private static Protection secured(Configuration file, NodeFolder folder) {
        List<Address> advertised = Stream.concat(
                        Stream.of(Settings.advertisedIn(file)),
                        FRONTENDS.stream().flatMap(frontend -> frontend.advertisedIn(file).stream()))
                .toList();
        String frontendsToken = Secrets.newToken();
        Security security = Security.of(Secrets.read(folder.firstTokenHash()), Token.hashOf(frontendsToken));
        NodeTls tls = new NodeTls(folder, advertised);
        return new Protection(file, tls, security.withCertificate(tls.inUse().certificate()), frontendsToken);
    }

    private static void requireLoopback(Configuration file, String lackAndRemedy) {
        Optional<Address> open = Stream.concat(
                        Stream.of(Settings.listenIn(file)),
                        FRONTENDS.stream().flatMap(frontend -> frontend.listenIn(file).stream()))
                .filter(address -> !address.resolve().getAddress().isLoopbackAddress())
                .findFirst();
        if (open.isPresent() && !file.get(Settings.INSECURE).orElse(false)) {
            throw file.invalid("Other machines could reach %s %s, or on a network that you trust add 'insecure = true'."
                    .formatted(open.get(), lackAndRemedy));
        }
        open.ifPresent(address -> LOG.warn("Insecure: anyone who reaches {} can harm this cluster", address));
    }
}
