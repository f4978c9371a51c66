package braid.access;

import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.ReadBeat;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.SecurityProtocol;
import braid.protocol.WriteProtocol.Written;
import braid.wire.Message;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Guards a node without security: a client may send all of {@code braid.protocol}, and nothing that nodes exchange. */
final class OpenGuard implements Access {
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

    private static void admit(Link link, Message message) {
        if (link.node() != LinkProtocol.CLIENT || message instanceof ReadBeat) {
            return;
        }
        if (message.getClass().getPackage() != Written.class.getPackage() || message instanceof Written) {
            throw Rights.onlyForNodes(message);
        }
        if (message.getClass().getDeclaringClass() == SecurityProtocol.class) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "This cluster runs without security, so it has no tokens. See docs/security.md.");
        }
    }
}
