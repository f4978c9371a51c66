package braid.server;

import braid.host.Loop;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.protocol.Deadlines;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.OpenSession;
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.SessionOpened;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.server.Parts.Numbers;
import braid.server.Parts.Part;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Saves batches that a frontend has numbered, each for one {@link WriteScope} and only while that lasts. The client library's
 * writer can do neither: it numbers batches itself, and fills each with the writes of all its callers. They go through
 * the frontend's own node as their proxy. Owned by the loop.
 */
public final class BatchSender {
    /** A copy is taken for lost after this many times its life. */
    private static final int LIVES_TO_WAIT = 3;

    private static final int BATCH_OVERHEAD_BYTES = 64;

    /** The refusals that come before a copy is in any log. */
    private static final Set<ErrorCode> NOT_SAVED =
            EnumSet.of(ErrorCode.DISK_FULL, ErrorCode.BUSY, ErrorCode.OVERLOADED, ErrorCode.FENCED);

    private record Key(int shard, long session, long number) {}

    /** One attempt to save a batch. */
    private static final class Copy {
        final WriteScope scope;
        final Batch batch;
        final CompletableFuture<Ack> answer = new CompletableFuture<>();
        Loop.Timer timeout = () -> {};
        long sentAt;

        Copy(WriteScope scope, Batch batch) {
            this.scope = scope;
            this.batch = batch;
        }

        Key key() {
            return new Key(batch.shard(), batch.session(), batch.number());
        }
    }

    private final FrontendContext context;
    private final Loop loop;
    private final Links links;
    private final Map<Integer, Deadlines> deadlines = new HashMap<>();
    private final ArrayDeque<Copy> unsent = new ArrayDeque<>();
    private final Map<Key, Copy> unanswered = new LinkedHashMap<>();
    private @Nullable Link link;
    private boolean sendIsDue;
    private boolean closed;

    public BatchSender(FrontendContext context, String token) {
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.on(Written.class, (from, written) -> written.acks().forEach(this::onAck));
        dispatcher.on(
                Resend.class,
                (from, resend) -> fail(
                        key -> resend.shards().contains(key.shard),
                        new BraidException(ErrorCode.UNAVAILABLE, "The shard's leader is out of reach.", 10)));
        this.context = context;
        this.loop = context.loop();
        this.links = new Links(loop, context.network(), dispatcher, () -> Hello.of(0, LinkProtocol.CLIENT, token));
    }

    /**
     * Sends a batch until it is saved, a refusal is final, the disks are full, time is up, or the scope is withdrawn.
     * {@code DISK_FULL} means that no copy was saved.
     */
    public CompletableFuture<Ack> save(WriteScope scope, Part part, Numbers numbers, long forMicros) {
        Batch batch = part.toBatch(numbers);
        Set<ErrorCode> refusals = EnumSet.noneOf(ErrorCode.class);
        return Futures.retrying(
                        loop,
                        forMicros,
                        () -> !refusals.contains(ErrorCode.DISK_FULL) && scope.whyWithdrawn() == null,
                        () -> attempt(new Copy(scope, batch)).exceptionallyCompose(error -> {
                            if (Futures.cause(error) instanceof BraidException refusal) {
                                refusals.add(refusal.code());
                            }
                            return Futures.isRefusal(error, ErrorCode.FENCED)
                                    ? explainUnknown(part.table())
                                    : CompletableFuture.failedFuture(error);
                        }))
                .exceptionallyCompose(
                        error -> Futures.isRefusal(error, ErrorCode.DISK_FULL) && !NOT_SAVED.containsAll(refusals)
                                ? Futures.refused(
                                        ErrorCode.UNAVAILABLE,
                                        Futures.cause(error).getMessage() + " An earlier attempt may have been saved.")
                                : CompletableFuture.failedFuture(error));
    }

    public void close() {
        closed = true;
        links.close();
    }

    /** Asks once for what a new session's batches must carry. */
    CompletableFuture<SessionOpened> open(int shard) {
        if (closed) {
            return CompletableFuture.failedFuture(closing());
        }
        Deadlines ofShard = deadlinesOf(shard);
        return link().call(new OpenSession(shard), LIVES_TO_WAIT * ofShard.lifeMicros())
                .thenApply(opened -> {
                    ofShard.onInTime(opened.time(), loop.nowMicros());
                    return opened;
                });
    }

    /** A node that does not know a table by its id may only be behind. Otherwise the table was lost with the catalog. */
    private CompletableFuture<Ack> explainUnknown(Feed table) {
        if (closed) {
            return CompletableFuture.failedFuture(closing());
        }
        return link().call(new Describe(table.name(), true, 0))
                .thenCompose(found -> found.feed().identity() == table.identity()
                        ? Futures.refused(
                                ErrorCode.UNAVAILABLE, "A node has not heard of table '" + table.name() + "' yet.")
                        : Futures.refused(
                                ErrorCode.NOT_FOUND,
                                "The table '" + table.name()
                                        + "' was lost in a restore or a forced recovery, and another has its name."));
    }

    private CompletableFuture<Ack> attempt(Copy copy) {
        unsent.add(copy);
        sendSoon();
        return copy.answer;
    }

    private void sendSoon() {
        if (!sendIsDue && !unsent.isEmpty()) {
            sendIsDue = true;
            loop.execute(this::send);
        }
    }

    private void send() {
        sendIsDue = false;
        while (!unsent.isEmpty() && (closed || link().isWritable())) {
            List<Batch> batches = new ArrayList<>();
            List<Runnable> refusals = new ArrayList<>();
            for (int bytes = 0; !unsent.isEmpty() && bytes < Limits.BATCH_BYTES; ) {
                Copy copy = unsent.remove();
                bytes += copy.batch.changes().length() + BATCH_OVERHEAD_BYTES;
                BraidException obstacle = start(copy, batches);
                if (obstacle != null) {
                    refusals.add(() -> copy.answer.completeExceptionally(obstacle));
                }
            }
            if (!batches.isEmpty()) {
                link().send(new Write(batches));
            }
            refusals.forEach(Runnable::run);
        }
    }

    /** Adds a copy to a message, or returns why not. The deadline is fixed first, so that a pause in between is noticed. */
    private @Nullable BraidException start(Copy copy, List<Batch> message) {
        Deadlines ofShard = deadlinesOf(copy.batch.shard());
        Batch batch = copy.batch.until(ofShard.next());
        BraidException obstacle = closed ? closing() : copy.scope.obstacle();
        if (obstacle != null) {
            return obstacle;
        }
        if (unanswered.putIfAbsent(copy.key(), copy) != null) {
            return new BraidException(ErrorCode.BUSY, "Earlier writes are still under way.");
        }
        message.add(batch);
        copy.sentAt = loop.nowMicros();
        copy.scope.onSent(ofShard.lapseAt());
        copy.timeout = loop.schedule(
                LIVES_TO_WAIT * ofShard.lifeMicros(),
                () -> fail(copy, new BraidException(ErrorCode.TIMED_OUT, "The shard has not answered.")));
        return null;
    }

    private Link link() {
        if (link == null || !link.isOpen()) {
            link = links.dial(context.nodeAddress());
            link.onWritable(this::sendSoon);
            link.onClosed(this::onClosed);
        }
        return link;
    }

    private void onClosed(BraidException reason) {
        List<Copy> waiting = List.copyOf(unsent);
        unsent.clear();
        fail(key -> true, reason);
        waiting.forEach(copy -> copy.answer.completeExceptionally(reason));
    }

    private void onAck(Ack ack) {
        Copy copy = unanswered.remove(new Key(ack.shard(), ack.session(), ack.number()));
        deadlinesOf(ack.shard()).onAck(ack, copy == null ? loop.nowMicros() : copy.sentAt);
        if (copy == null) {
            return;
        }
        copy.timeout.cancel();
        copy.scope.onAnswered();
        Failure failure = ack.failure();
        if (failure == null) {
            copy.answer.complete(ack);
        } else {
            copy.answer.completeExceptionally(failure.toException());
        }
    }

    private void fail(Predicate<Key> which, BraidException why) {
        unanswered.values().stream()
                .filter(copy -> which.test(copy.key()))
                .toList()
                .forEach(copy -> fail(copy, why));
    }

    private void fail(Copy copy, BraidException why) {
        unanswered.remove(copy.key(), copy);
        copy.timeout.cancel();
        copy.answer.completeExceptionally(why);
    }

    private Deadlines deadlinesOf(int shard) {
        return deadlines.computeIfAbsent(shard, unused -> new Deadlines(loop));
    }

    /** It does not blame the token, which may only have gone unconfirmed. The client learns that when it comes back. */
    private static BraidException closing() {
        return new BraidException(ErrorCode.CLOSED, "This node has stopped serving the token.");
    }
}
