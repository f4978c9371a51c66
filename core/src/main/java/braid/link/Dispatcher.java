package braid.link;

import static braid.model.Invariants.check;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Leads each incoming message to the handler of its type. */
public final class Dispatcher {
    /** Decides whether a link may send a message at all, and throws a {@link BraidException} if not. */
    public interface Guard {
        void admit(Link link, Message message);
    }

    private final Map<Class<?>, BiConsumer<Link, Message>> listeners = new HashMap<>();
    private final Map<Class<?>, BiFunction<Link, Message, CompletableFuture<? extends Message>>> servers =
            new HashMap<>();
    private final List<Guard> guards = new ArrayList<>();

    /** Handles messages that want no reply. Throwing a {@link BraidException} closes the link. */
    public <M extends Message> void on(Class<M> type, BiConsumer<Link, M> handler) {
        var earlier = listeners.put(type, (link, message) -> handler.accept(link, type.cast(message)));
        check(earlier == null, "A message has two handlers", type);
    }

    /** Answers requests. A {@link BraidException}, thrown or in the future, is sent as the reply. */
    public <R extends Message, Q extends Request<R>> void serve(
            Class<Q> type, BiFunction<Link, Q, CompletableFuture<R>> handler) {
        var earlier = servers.put(type, (link, message) -> handler.apply(link, type.cast(message)));
        check(earlier == null, "A request has two handlers", type);
    }

    /** Adds a guard that sees every message and request before its handler. */
    public void guard(Guard guard) {
        guards.add(guard);
    }

    void deliver(Link link, Message message) {
        admitted(link, message, listeners.get(message.getClass())).accept(link, message);
    }

    CompletableFuture<? extends Message> answer(Link link, Message request) {
        try {
            return admitted(link, request, servers.get(request.getClass())).apply(link, request);
        } catch (BraidException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private <H> H admitted(Link link, Message message, @Nullable H handler) {
        if (handler == null) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Unexpected " + message.getClass().getSimpleName() + ".");
        }
        for (Guard guard : guards) {
            guard.admit(link, message);
        }
        return handler;
    }
}
