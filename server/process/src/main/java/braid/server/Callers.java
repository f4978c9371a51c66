package braid.server;

import braid.host.Loop;
import braid.host.real.ConnectionLimit;
import braid.host.real.MemoryBudget;
import braid.host.real.Sockets;
import braid.host.tls.Secrets;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Token;
import braid.protocol.SecurityProtocol.Identity;
import braid.protocol.SecurityProtocol.WhoAmI;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * What a frontend keeps for each token in use, such as a client that shows it. A frontend judges no token: it greets
 * its node with it, and keeps that link open to hear of a revocation. Owned by the frontend's loop.
 */
public final class Callers<C extends Callers.Caller> {
    private static final int MAX_UNCHECKED = 128;
    private static final long CHECK_MICROS = 3_000_000;
    private static final long UNUSED_MICROS = 60_000_000;

    /** How long a refused connection stays, for its client to read why. */
    private static final long REFUSAL_MICROS = 200_000;

    /** One token's way into the cluster. */
    public interface Caller {
        void close();
    }

    /** One use of a token, by a connection or a request. */
    public record Visit<C>(CompletableFuture<C> caller, Runnable leave) {}

    private final FrontendContext context;
    private final Loop loop;
    private final BiFunction<String, Token, C> opener;
    private final Map<String, Holder> byHash = new HashMap<>();
    private int unchecked;

    /** {@code opener} takes a token's secret, and what the cluster knows of it. */
    public Callers(FrontendContext context, BiFunction<String, Token, C> opener) {
        this.context = context;
        this.loop = context.loop();
        this.opener = opener;
        loop.every(UNUSED_MICROS / 2, () -> List.copyOf(byHash.values()).forEach(Holder::endIfUnused));
    }

    /**
     * Starts to use a token, and counts the connection as the token's until it closes. If the token has its share of the
     * port's connections already, the visit is refused and the connection closed soon after.
     *
     * @param onRevoked is called if the token ends after it was accepted, and before the visit does
     */
    public Visit<C> admit(String secret, String port, Channel channel, Consumer<BraidException> onRevoked) {
        if (!Secrets.isToken(secret)) {
            return refused(
                    ErrorCode.UNAUTHENTICATED, "That is not a token. One is 'braid_' and 64 hexadecimal digits.");
        }
        String hash = Token.hashOf(secret);
        Holder holder = byHash.get(hash);
        if (holder == null) {
            if (unchecked >= MAX_UNCHECKED) {
                return refused(ErrorCode.OVERLOADED, "This node is checking " + MAX_UNCHECKED + " new tokens already.");
            }
            holder = new Holder(hash, secret);
            byHash.put(hash, holder);
            holder.start();
        }
        return holder.visit(port, channel, onRevoked);
    }

    private void seat(String token, String port, Channel channel) {
        if (channel.attr(MemoryBudget.TOKEN).get() != null) {
            return;
        }
        try {
            Runnable disconnect = context.tenants().connect(port, token);
            channel.attr(MemoryBudget.TOKEN).set(token);
            ConnectionLimit.exempt(channel);
            var unused = channel.closeFuture().addListener(closed -> disconnect.run());
        } catch (BraidException refusal) {
            loop.schedule(REFUSAL_MICROS, () -> Sockets.closeNow(channel));
            throw refusal;
        }
    }

    private Visit<C> refused(ErrorCode code, String why) {
        return new Visit<>(Futures.refused(code, why), () -> {});
    }

    private final class Holder {
        private final String hash;
        private final String secret;
        private final Links links;
        private final CompletableFuture<C> caller = new CompletableFuture<>();
        private final Set<Consumer<BraidException>> visitors = new LinkedHashSet<>();
        private long usedAt = loop.nowMicros();
        private String name = "";
        private boolean ended;

        Holder(String hash, String secret) {
            this.hash = hash;
            this.secret = secret;
            this.links = new Links(
                    loop, context.network(), new Dispatcher(), () -> Hello.of(0, LinkProtocol.CLIENT, secret));
        }

        void start() {
            unchecked++;
            var unused = caller.whenComplete((accepted, refusal) -> unchecked--);
            watch();
        }

        Visit<C> visit(String port, Channel channel, Consumer<BraidException> onRevoked) {
            visitors.add(onRevoked);
            CompletableFuture<C> seated = caller.thenApply(accepted -> {
                seat(name, port, channel);
                return accepted;
            });
            return new Visit<>(seated, () -> {
                visitors.remove(onRevoked);
                usedAt = loop.nowMicros();
            });
        }

        void endIfUnused() {
            if (visitors.isEmpty() && loop.nowMicros() - usedAt > UNUSED_MICROS) {
                end(new BraidException(ErrorCode.CLOSED, "The token is not in use."));
            }
        }

        /** A frontend that cannot tell whether a token still holds stops serving it. */
        private void watch() {
            Futures.whenDone(loop, Futures.retrying(loop, CHECK_MICROS, this::greet), this::onAccepted, this::end);
        }

        private CompletableFuture<Identity> greet() {
            if (ended) {
                return Futures.refused(ErrorCode.CLOSED, "The token is not in use.");
            }
            Link link = links.dial(context.nodeAddress());
            return link.call(new WhoAmI()).whenComplete((identity, refusal) -> {
                if (refusal == null) {
                    link.onClosed(this::onLost);
                } else {
                    link.close();
                }
            });
        }

        private void onAccepted(Identity identity) {
            if (!caller.isDone()) {
                name = identity.token().name();
                caller.complete(opener.apply(secret, identity.token()));
            }
        }

        private void onLost(BraidException why) {
            if (why.isRetryable()) {
                watch();
            } else {
                end(why);
            }
        }

        private void end(BraidException why) {
            if (ended) {
                return;
            }
            ended = true;
            byHash.remove(hash);
            links.close();
            if (!caller.completeExceptionally(why)) {
                List.copyOf(visitors).forEach(visitor -> visitor.accept(why));
                caller.join().close();
            }
        }
    }
}
