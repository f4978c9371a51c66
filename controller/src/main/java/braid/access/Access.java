package braid.access;

import braid.link.Dispatcher;
import braid.link.Link;
import braid.metadata.Editor;
import braid.model.Token;
import braid.peer.NodeContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's guard, as the rest of the node sees it. */
public interface Access extends Dispatcher.Guard {
    /** Starts to guard a node, which without {@code security} asks for no token. */
    static Access start(NodeContext context, @Nullable Security security) {
        Access access =
                security == null ? new OpenGuard(new Rights(context.catalog())) : TokenGuard.start(context, security);
        context.dispatcher().guard(access);
        return access;
    }

    /** Starts to answer the requests that manage tokens. */
    default void manageWith(Editor editor) {}

    /** Has the catalog record a certificate that this node is about to show, by its hash. Throws if a removal has ended it. */
    default void renewCertificate(String hash) {}

    /** Completes if a token's secret may see everything. It needs no link, which would cost more than a scrape. */
    default CompletableFuture<Void> admitWatcher(String secret) {
        return CompletableFuture.completedFuture(null);
    }

    /** Returns the token that limits what a link may ask, or null if none does. */
    default @Nullable Token tokenOf(Link link) {
        return null;
    }
}
