package braid.bench.cluster;

import braid.host.real.NettyLoop;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.link.Request;
import braid.wire.Message;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks one particular node: the client library would try others. */
final class NodeCalls {
    static final long TIMEOUT_MICROS = 2_000_000;

    private final NettyLoop loop;
    private final CompletableFuture<Links> links;

    NodeCalls(NettyLoop loop, String token) {
        this.loop = loop;
        this.links = CompletableFuture.supplyAsync(
                () -> new Links(loop, loop.network(), new Dispatcher(), () -> Hello.of(0, LinkProtocol.CLIENT, token)),
                loop);
    }

    <R extends Message> CompletableFuture<R> call(String address, Request<R> request, long retryMicros) {
        return over(address, link -> link.call(request, TIMEOUT_MICROS), retryMicros);
    }

    /** Holds a conversation on a link of its own. */
    <R> CompletableFuture<R> over(String address, Function<Link, CompletableFuture<R>> talk, long retryMicros) {
        return links.thenComposeAsync(
                dialler -> Futures.retrying(loop, retryMicros, () -> {
                    Link link = dialler.dial(address);
                    return talk.apply(link).whenComplete((reply, failure) -> link.close());
                }),
                loop);
    }
}
