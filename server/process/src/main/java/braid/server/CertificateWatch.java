package braid.server;

import braid.access.Access;
import braid.host.Host;
import braid.host.tls.NodeTls;
import braid.host.tls.TlsContexts;
import braid.link.Futures;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a running node take the certificates in its folder when they change. Files that it cannot use change nothing. */
final class CertificateWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);
    private static final long LOOK_MICROS = 2_000_000;

    private final Host host;
    private final NodeTls tls;
    private final Access access;
    private String lastRefusal = "";

    CertificateWatch(Host host, NodeTls tls, Access access) {
        this.host = host;
        this.tls = tls;
        this.access = access;
    }

    void start() {
        host.loop().schedule(LOOK_MICROS, this::look);
    }

    private void look() {
        CompletableFuture<Void> looked = host.worker("certificates")
                .submit(() -> {
                    tls.reviewLinks();
                    return tls.readIfChanged();
                })
                .thenAccept(renewed -> renewed.ifPresent(this::use));
        Futures.whenDone(host.loop(), looked, done -> onLooked(""), refusal -> onLooked(refusal.getMessage()));
    }

    private void use(TlsContexts renewed) {
        access.renewCertificate(renewed.certificate());
        tls.use(renewed);
        LOG.info("Reloaded the certificates, which last until {}", renewed.expiry());
    }

    private void onLooked(String refusal) {
        if (!refusal.isEmpty() && !refusal.equals(lastRefusal)) {
            LOG.warn("The earlier certificates stay in use. {}", refusal);
        }
        lastRefusal = refusal;
        start();
    }
}
