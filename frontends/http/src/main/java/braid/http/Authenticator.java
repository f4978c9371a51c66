package braid.http;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.BatchSender;
import braid.server.Callers;
import braid.server.Callers.Visit;
import braid.server.FrontendContext;
import braid.server.PlainSessions;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds whom a request acts as, from its {@code Authorization} header. */
final class Authenticator {
    static final String NEEDS_TLS = """
            HTTP/1.1 400 Bad Request\r
            Content-Type: text/plain\r
            Connection: close\r
            \r
            This cluster needs TLS. Use https:// and its ca.pem.
            """;

    private static final String SCHEME = "Bearer ";

    /** A link to the node for writes, and the sessions of those that have no numbers. */
    record Way(BatchSender sender, PlainSessions plain) {}

    /**
     * One token's way into the cluster.
     *
     * @param bulk for large writes, so that small ones do not queue behind them
     * @param tables the identities of those it has written, which its node can confirm without the catalog's leader
     */
    record Bearer(BraidClient client, Way small, Way bulk, Map<String, Long> tables) implements Callers.Caller {
        @Override
        public void close() {
            client.abort();
            small.sender.close();
            bulk.sender.close();
        }
    }

    private final FrontendContext context;
    private final Loop loop;
    private final Callers<Bearer> callers;
    private final @Nullable Bearer anyone;

    Authenticator(FrontendContext context) {
        this.context = context;
        this.loop = context.loop();
        this.callers = new Callers<>(context, (token, owner) -> open(token));
        this.anyone = context.isSecured() ? null : open("");
    }

    static BraidException noToken() {
        return new BraidException(
                ErrorCode.UNAUTHENTICATED, "This cluster needs a token. Send it as 'Authorization: Bearer TOKEN'.");
    }

    /** Returns whether a request needs a token for anything of the cluster's, and names none. */
    boolean isAnonymous(HttpRequest request) {
        return context.isSecured() && !header(request).regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    }

    Visit<Bearer> admit(HttpRequest request, Channel channel, Consumer<BraidException> onRevoked) {
        if (anyone != null) {
            return new Visit<>(CompletableFuture.completedFuture(anyone), () -> {});
        }
        if (isAnonymous(request)) {
            return new Visit<>(CompletableFuture.failedFuture(noToken()), () -> {});
        }
        return callers.admit(secretOf(request), "HTTP", channel, onRevoked);
    }

    String secretOf(HttpRequest request) {
        if (isAnonymous(request)) {
            throw noToken();
        }
        return context.isSecured() ? header(request).substring(SCHEME.length()).strip() : "";
    }

    private Bearer open(String token) {
        return new Bearer(
                context.client(token).timeout(Site.LAST_ATTEMPT).build(),
                newWay(token),
                newWay(token),
                new HashMap<>());
    }

    private Way newWay(String token) {
        BatchSender sender = new BatchSender(context, token);
        return new Way(sender, new PlainSessions(loop, sender));
    }

    private static String header(HttpRequest request) {
        return request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    }
}
