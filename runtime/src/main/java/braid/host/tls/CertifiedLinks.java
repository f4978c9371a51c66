package braid.host.tls;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;

/** The open connections whose other ends have shown a certificate. Each lasts only for as long as its handshake would pass again. */
final class CertifiedLinks {
    private record Shown(List<X509Certificate> chain, TlsContexts judgedBy) {
        boolean isInDate() {
            try {
                for (X509Certificate each : chain) {
                    each.checkValidity();
                }
                return true;
            } catch (CertificateException expired) {
                return false;
            }
        }
    }

    private final Map<Channel, Shown> open = new ConcurrentHashMap<>();

    /** Returns the handler, which was made by these contexts. */
    SslHandler watch(Channel channel, SslHandler tls, TlsContexts contexts) {
        var unused = tls.handshakeFuture().addListener(done -> {
            if (done.isSuccess()) {
                add(channel, tls, contexts);
            }
        });
        return tls;
    }

    /** Closes those whose certificates have expired, or are of an authority that has been replaced. Blocks. */
    void review(TlsContexts present) {
        Map<List<X509Certificate>, Boolean> verdicts = new HashMap<>();
        open.forEach((channel, shown) -> {
            if (shown.judgedBy == present && shown.isInDate()) {
                return;
            }
            if (verdicts.computeIfAbsent(shown.chain, present::trusts)) {
                open.replace(channel, new Shown(shown.chain, present));
            } else {
                var unused = channel.close();
            }
        });
    }

    private void add(Channel channel, SslHandler tls, TlsContexts contexts) {
        try {
            List<X509Certificate> chain = Stream.of(tls.engine().getSession().getPeerCertificates())
                    .map(X509Certificate.class::cast)
                    .toList();
            open.put(channel, new Shown(chain, contexts));
            var unused = channel.closeFuture().addListener(closed -> open.remove(channel));
        } catch (SSLPeerUnverifiedException aClient) {
            // It shows a token instead.
        }
    }
}
