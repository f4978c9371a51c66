package braid.access;

import braid.link.Link;
import braid.link.LinkProtocol;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.SecurityProtocol;
import braid.wire.Message;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Guards a node without security: a client has every right, but may send nothing that only nodes exchange. */
final class OpenGuard implements Access {
    private final Rights rights;

    OpenGuard(Rights rights) {
        this.rights = rights;
    }

    @Override
    public void deliver(Link link, Message message, Consumer<Message> handler) {
        admit(link, message);
        handler.accept(message);
    }

    @Override
    public CompletableFuture<? extends Message> answer(
            Link link, Message request, Function<Message, CompletableFuture<? extends Message>> handler) {
        admit(link, request);
        return handler.apply(request);
    }

    private void admit(Link link, Message message) {
        if (link.node() != LinkProtocol.CLIENT) {
            return;
        }
        rights.requireListed(message.getClass());
        if (message.getClass().getDeclaringClass() == SecurityProtocol.class) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "This cluster runs without security, so it has no tokens. See docs/security.md.");
        }
    }
}
