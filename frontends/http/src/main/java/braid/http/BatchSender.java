package braid.http;

import braid.host.Loop;
import braid.host.Network;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Saves batches that a frontend has numbered for its own caller, which the client library's writer cannot do since it
 * numbers them itself. They go through the frontend's own node as their proxy. Owned by the loop.
 */
final class BatchSender {
    private static final long ATTEMPT_MICROS = 1_500_000;

    private record Key(int shard, long session, long number) {}

    private final Loop loop;
    private final Links links;
    private final String proxy;
    private final Map<Key, CompletableFuture<Ack>> unanswered = new LinkedHashMap<>();
    private @Nullable Link link;
    private boolean closed;

    BatchSender(Loop loop, Network network, String proxy, String token) {
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.on(Written.class, (from, written) -> written.acks().forEach(this::onAck));
        dispatcher.on(
                Resend.class,
                (from, resend) -> fail(
                        key -> resend.shards().contains(key.shard),
                        new BraidException(ErrorCode.UNAVAILABLE, "The shard's leader is out of reach.")));
        this.loop = loop;
        this.proxy = proxy;
        this.links = new Links(loop, network, dispatcher, () -> Hello.of(0, LinkProtocol.CLIENT, token));
    }

    /** Sends a batch until it is saved, a refusal is final, the disks are full, or time is up. */
    CompletableFuture<Ack> save(Batch batch, long forMicros) {
        AtomicBoolean hasRoom = new AtomicBoolean(true);
        return Futures.retrying(
                loop,
                forMicros,
                hasRoom::get,
                () -> attempt(batch)
                        .whenComplete((ack, error) ->
                                hasRoom.set(error == null || !Futures.isRefusal(error, ErrorCode.DISK_FULL))));
    }

    void close() {
        closed = true;
        links.close();
    }

    private CompletableFuture<Ack> attempt(Batch batch) {
        if (closed) {
            return Futures.refused(ErrorCode.UNAUTHENTICATED, "The token is no longer accepted.");
        }
        Key key = new Key(batch.shard(), batch.session(), batch.number());
        Link through = link();
        if (unanswered.containsKey(key) || !through.isWritable()) {
            return Futures.refused(ErrorCode.BUSY, "Earlier writes are still under way.");
        }
        CompletableFuture<Ack> answer = new CompletableFuture<>();
        unanswered.put(key, answer);
        through.send(new Write(List.of(batch)));
        Loop.Timer timer = loop.schedule(
                ATTEMPT_MICROS,
                () -> fail(key::equals, new BraidException(ErrorCode.TIMED_OUT, "The shard has not answered.")));
        return answer.whenComplete((ack, failure) -> timer.cancel());
    }

    private Link link() {
        if (link == null || !link.isOpen()) {
            link = links.dial(proxy);
            link.onClosed(reason -> fail(key -> true, reason));
        }
        return link;
    }

    private void onAck(Ack ack) {
        CompletableFuture<Ack> answer = unanswered.remove(new Key(ack.shard(), ack.session(), ack.number()));
        Failure failure = ack.failure();
        if (answer != null && failure == null) {
            answer.complete(ack);
        } else if (answer != null && failure != null) {
            answer.completeExceptionally(failure.toException());
        }
    }

    private void fail(Predicate<Key> which, BraidException why) {
        for (Key key : unanswered.keySet().stream().filter(which).toList()) {
            CompletableFuture<Ack> answer = unanswered.remove(key);
            if (answer != null) {
                answer.completeExceptionally(why);
            }
        }
    }
}
