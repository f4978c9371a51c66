package braid.link;

import static braid.model.Invariants.check;

import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Leads each incoming message to the handler of its type. */
public final class Dispatcher {
    /** Stands between the links and the handlers. It refuses as they do, with a {@link BraidException}. */
    public interface Guard {
        /** Sees a link's greeting, before any of its messages. */
        default void greet(Link link, Hello hello) {}

        /** Returns why every client is turned away just now, or null. */
        default @Nullable String outage() {
            return null;
        }

        /** Returns why some tokens or all must wait for an operator, and what ends that, or null. */
        default @Nullable String suspension() {
            return null;
        }

        /** Returns which hosts must wait for an operator, and what ends that, or null. */
        default @Nullable String waitingHosts() {
            return null;
        }

        default void deliver(Link link, Message message, Consumer<Message> handler) {
            handler.accept(message);
        }

        default CompletableFuture<? extends Message> answer(
                Link link, Message request, Function<Message, CompletableFuture<? extends Message>> handler) {
            return handler.apply(request);
        }
    }

    private final Map<Class<?>, BiConsumer<Link, Message>> listeners = new HashMap<>();
    private final Map<Class<?>, BiFunction<Link, Message, CompletableFuture<? extends Message>>> servers =
            new HashMap<>();
    private Guard guard = new Guard() {};
    private Consumer<Message> floodCheck = request -> {};

    /** Handles messages that want no reply. Throwing a {@link BraidException} closes the link. */
    public <M extends Message> void on(Class<M> type, BiConsumer<Link, M> handler) {
        var earlier = listeners.put(type, (link, message) -> handler.accept(link, type.cast(message)));
        check(earlier == null, "A message has two handlers", type);
    }

    /** Answers requests. A {@link BraidException}, thrown or in the future, is sent as the reply. For the rest see {@link RequestBoundary}. */
    public <R extends Message, Q extends Request<R>> void serve(
            Class<Q> type, BiFunction<Link, Q, CompletableFuture<R>> handler) {
        var earlier = servers.put(type, (link, message) -> handler.apply(link, type.cast(message)));
        check(earlier == null, "A request has two handlers", type);
    }

    /** Sets the guard, which sees every message and request, also those that have no handler. */
    public void guard(Guard only) {
        guard = only;
    }

    /** Sets a check of each request with which a link {@linkplain Link#isFloodingWith floods}. It refuses by throwing. */
    public void checkFloodsBy(Consumer<Message> check) {
        floodCheck = check;
    }

    /** See {@link Guard#outage()}. */
    public @Nullable String outage() {
        return guard.outage();
    }

    /** See {@link Guard#suspension()}. */
    public @Nullable String suspension() {
        return guard.suspension();
    }

    /** See {@link Guard#waitingHosts()}. */
    public @Nullable String waitingHosts() {
        return guard.waitingHosts();
    }

    void greet(Link link, Hello hello) {
        guard.greet(link, hello);
    }

    /** Returns what takes a link's messages. */
    Consumer<Message> receiverFor(Link link) {
        Consumer<Message> handler = passed -> handlerOf(passed, listeners).accept(link, passed);
        return message -> guard.deliver(link, message, handler);
    }

    CompletableFuture<? extends Message> answer(Link link, Message request) {
        if (link.isFloodingWith(request)) {
            floodCheck.accept(request);
        }
        return guard.answer(link, request, passed -> handlerOf(passed, servers).apply(link, passed));
    }

    private static <H> H handlerOf(Message message, Map<Class<?>, H> handlers) {
        H handler = handlers.get(message.getClass());
        if (handler == null) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Unexpected " + message.getClass().getSimpleName() + ".");
        }
        return handler;
    }
}
