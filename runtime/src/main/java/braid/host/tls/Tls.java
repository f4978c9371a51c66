package braid.host.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.host.real.Address;
import braid.host.real.NetworkOptions;
import braid.model.BraidException;
import braid.model.ErrorCode;
import io.netty.channel.Channel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;

/** The side of TLS that dials. */
final class Tls {
    /** Braid's own ends need no other version. */
    static final String VERSION = "TLSv1.3";

    private Tls() {}

    /**
     * Returns the network of a client. Until one node has passed, a node that fails means wrong settings, and is final.
     * From then on it is that node's fault, and the client goes to another.
     */
    static NetworkOptions forClient(Path ca) {
        SslContext context = build(
                ca,
                () -> SslContextBuilder.forClient()
                        .trustManager(pem(ca))
                        .endpointIdentificationAlgorithm("HTTPS")
                        .protocols(VERSION));
        AtomicBoolean anyPassed = new AtomicBoolean();
        return NetworkOptions.DEFAULT.withHandlers(channel -> {}, (channel, address) -> {
            SslHandler tls = context.newHandler(channel.alloc(), address.host(), address.port());
            var unused = tls.handshakeFuture().addListener(done -> anyPassed.compareAndSet(false, done.isSuccess()));
            dial(channel, address, tls, why -> {
                ErrorCode code = anyPassed.get() ? ErrorCode.UNAVAILABLE : ErrorCode.UNAUTHENTICATED;
                channel.pipeline().fireExceptionCaught(new BraidException(code, why));
            });
        });
    }

    /** Adds TLS to a channel, and says why if the other side turns out not to be a node of the cluster. */
    static void dial(Channel channel, Address address, SslHandler tls, Consumer<String> onStranger) {
        channel.pipeline().addLast(tls);
        var unused = tls.handshakeFuture().addListener(done -> {
            if (!done.isSuccess()) {
                explain(address, done.cause()).ifPresent(onStranger);
            }
        });
    }

    interface Recipe {
        SslContextBuilder get() throws SSLException;
    }

    static SslContext build(Path files, Recipe recipe) {
        try {
            return recipe.get().build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot use %s for TLS (%s). It must be as 'braid security init' made it."
                            .formatted(files, e.getMessage()));
        }
    }

    static InputStream pem(Path file) {
        return new ByteArrayInputStream(Secrets.read(file).getBytes(UTF_8));
    }

    static Throwable rootOf(Throwable failure) {
        return failure.getCause() == null ? failure : rootOf(failure.getCause());
    }

    /** Returns nothing for a connection that merely broke. */
    private static Optional<String> explain(Address address, Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException) {
                return Optional.of(
                        "The certificate at %s is not one of this cluster's for that host (%s). Check the address, and that ca.pem is this cluster's."
                                .formatted(address, rootOf(failure).getMessage()));
            }
            if (cause instanceof NotSslRecordException
                    || String.valueOf(cause.getMessage()).matches(".*(WRONG_VERSION_NUMBER|Unrecognized record).*")) {
                return Optional.of(address
                        + " does not speak TLS. Either it lacks the 'security' setting, or no ca.pem is needed.");
            }
        }
        return Optional.empty();
    }
}
