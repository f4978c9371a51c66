package braid.link;

import static java.util.Objects.requireNonNull;

import braid.host.Connection;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.link.LinkProtocol.Ping;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Envelope;
import braid.wire.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A conversation with one node or client. Messages arrive in order until it closes; then whoever used it must assume
 * that any of the last were lost.
 *
 * <p>Silence is counted in sweeps rather than by the clock, so a process that was itself paused blames nobody.
 */
public final class Link {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final long CALL_MICROS = 15_000_000;
    private static final int MAX_REQUESTS = 16_384;
    /** The side that dialled must notice trouble fast, to go elsewhere. The other side only has to tidy up. */
    private static final Patience DIALLER = new Patience(26, 5);

    private static final Patience ACCEPTOR = new Patience(2, 133);

    private record Patience(int pingAfterSweeps, int closeAfterSweeps) {}

    private record Call(CompletableFuture<Message> reply, long deadline) {}

    final Connection.Listener listener = new Events();
    private final Links links;
    private final String name;
    private final Patience patience;
    private final Consumer<Message> receiver;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final List<Consumer<BraidException>> closeListeners = new ArrayList<>();
    private final List<Runnable> writableListeners = new ArrayList<>();
    private @Nullable Connection connection;
    private @Nullable Hello remote;
    private @Nullable BraidException closed;
    private boolean doomed;
    private long lastCall;
    private long sent;
    private int requestsOpen;
    private int sweepsSinceSent;
    private int sweepsSinceHeard;
    private boolean spokeSinceHeard;
    private int timesMissed;
    private int sweepsSinceMissed;

    Link(Links links, String name, boolean dialled) {
        this.links = links;
        this.name = name;
        this.patience = dialled ? DIALLER : ACCEPTOR;
        this.receiver = links.dispatcher.receiverFor(this);
    }

    void start(Connection started) {
        connection = started;
        send(links.hello());
    }

    /** Returns the other side's greeting, or null before it arrives. Handlers always find it set. */
    public @Nullable Hello remote() {
        return remote;
    }

    /** Returns the other side's node id, or {@link LinkProtocol#CLIENT}. */
    public int node() {
        return remote == null ? LinkProtocol.CLIENT : remote.node();
    }

    public boolean isOpen() {
        return closed == null;
    }

    public boolean isWritable() {
        return closed == null && requireNonNull(connection).isWritable();
    }

    /** Sends a message, or drops it if the link has closed. */
    public void send(Message message) {
        send(0, message);
    }

    public <R extends Message> CompletableFuture<R> call(Request<R> request) {
        return call(request, CALL_MICROS);
    }

    /** Sends a request. The result fails with a {@link BraidException} on a refusal, a closed link or the timeout. */
    @SuppressWarnings("unchecked") // A request's type says what answers it.
    public <R extends Message> CompletableFuture<R> call(Request<R> request, long timeoutMicros) {
        if (closed != null) {
            return CompletableFuture.failedFuture(closed);
        }
        CompletableFuture<Message> reply = new CompletableFuture<>();
        calls.put(++lastCall, new Call(reply, links.loop.nowMicros() + timeoutMicros));
        send(lastCall, request);
        return (CompletableFuture<R>) reply;
    }

    /** Returns whether a request sent on this link still waits for its reply. */
    public boolean hasCalls() {
        return !calls.isEmpty();
    }

    /** Calls back once when the link closes, for whatever reason, and never from inside this call. */
    public void onClosed(Consumer<BraidException> callback) {
        BraidException reason = closed;
        if (reason == null) {
            closeListeners.add(callback);
        } else {
            links.loop.execute(() -> callback.accept(reason));
        }
    }

    /** Calls back each time the link becomes writable again. */
    public void onWritable(Runnable callback) {
        writableListeners.add(callback);
    }

    public void close() {
        close(unavailable("closed by this side"));
    }

    /** Tells the other side why, and closes. */
    public void refuse(BraidException reason) {
        send(Failure.of(reason));
        close(reason);
    }

    /** Hears nothing more, and refuses the link once the reason, or the failure to find one, is known. */
    public void refuseWhenKnown(CompletableFuture<BraidException> reason) {
        doomed = true;
        requireNonNull(connection).ignoreInput();
        Futures.whenDone(links.loop, reason, this::refuse, this::refuse);
    }

    void close(BraidException reason) {
        if (closed != null) {
            return;
        }
        LOG.debug("Link closed: {}", reason.getMessage());
        closed = reason;
        requireNonNull(connection).close();
        links.forget(this);
        List<Call> unanswered = List.copyOf(calls.values());
        calls.clear();
        closeListeners.forEach(callback -> callback.accept(reason));
        closeListeners.clear();
        unanswered.forEach(call -> call.reply.completeExceptionally(reason));
    }

    /** Returns how many messages were sent since the last call. */
    long takeSent() {
        long count = sent;
        sent = 0;
        return count;
    }

    void sweep() {
        if (++sweepsSinceHeard > patience.closeAfterSweeps) {
            close(unavailable("no answer"));
            return;
        }
        sweepsSinceMissed++;
        if (missesDialler()) {
            send(new Ping(++timesMissed));
        } else if (++sweepsSinceSent >= patience.pingAfterSweeps) {
            send(new Ping(0));
        }
        if (!calls.isEmpty()) {
            long now = links.loop.nowMicros();
            List<Call> late =
                    calls.values().stream().filter(call -> call.deadline < now).toList();
            calls.values().removeIf(call -> call.deadline < now);
            late.forEach(call -> call.reply.completeExceptionally(
                    new BraidException(ErrorCode.TIMED_OUT, "No reply from " + name + " in time.")));
        }
    }

    /** Returns whether the node that dialled should have been heard by now. It may just have nothing to say. */
    private boolean missesDialler() {
        int expectedSweeps = (spokeSinceHeard ? 0 : DIALLER.pingAfterSweeps) + DIALLER.closeAfterSweeps;
        return patience.equals(ACCEPTOR) && node() != LinkProtocol.CLIENT && sweepsSinceHeard > expectedSweeps;
    }

    /** Answers a node that misses this one, and gives up if that has not helped: the link is dead in one direction. */
    private void onMissed(int times) {
        if (times == 1) {
            sweepsSinceMissed = 0;
            send(new Ping(0));
        } else if (sweepsSinceMissed > DIALLER.closeAfterSweeps) {
            close(unavailable("it does not hear this node"));
        }
    }

    private void send(long call, Message message) {
        if (closed == null) {
            sent++;
            sweepsSinceSent = 0;
            spokeSinceHeard |= !(message instanceof Ping);
            requireNonNull(connection).send(new Envelope(call, message));
        }
    }

    private void receive(long call, Message message) {
        if (call < 0 && remote != null) {
            onReply(calls.remove(-call), message);
        } else if (message instanceof Failure failure) {
            close(failure.toException());
        } else if (remote == null) {
            remote = greeted(message);
            links.dispatcher.greet(this, remote);
        } else if (call > 0) {
            onRequest(call, message);
        } else if (!(message instanceof Ping ping)) {
            receiver.accept(message);
        } else if (ping.timesMissed() > 0) {
            onMissed(ping.timesMissed());
        }
    }

    private Hello greeted(Message message) {
        Hello own = links.hello();
        if (!(message instanceof Hello other)) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "A connection must start with a greeting.");
        }
        if (other.node() < LinkProtocol.CLIENT) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "There is no node " + other.node() + ".");
        }
        if (other.version() < own.oldestVersion() || own.version() < other.oldestVersion()) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "One side speaks protocol versions %d to %d, the other %d to %d. Upgrade the older."
                            .formatted(own.oldestVersion(), own.version(), other.oldestVersion(), other.version()));
        }
        if (own.cluster() != 0 && other.cluster() != 0 && own.cluster() != other.cluster()) {
            throw new BraidException(
                    ErrorCode.WRONG_CLUSTER,
                    "The two sides belong to different clusters, %x and %x. Was the cluster made anew?"
                            .formatted(own.cluster(), other.cluster()));
        }
        return other;
    }

    private void onRequest(long call, Message request) {
        if (requestsOpen >= MAX_REQUESTS) {
            String why = "A connection may have " + MAX_REQUESTS + " requests in flight.";
            send(-call, Failure.of(new BraidException(ErrorCode.OVERLOADED, why)));
            return;
        }
        requestsOpen++;
        Consumer<Message> reply = message -> {
            requestsOpen--;
            send(-call, message);
        };
        Futures.whenDone(links.loop, links.dispatcher.answer(this, request), reply, no -> reply.accept(Failure.of(no)));
    }

    private static void onReply(@Nullable Call call, Message message) {
        if (call != null && message instanceof Failure failure) {
            call.reply.completeExceptionally(failure.toException());
        } else if (call != null) {
            call.reply.complete(message);
        }
    }

    private BraidException unavailable(String why) {
        return new BraidException(ErrorCode.UNAVAILABLE, "No connection to " + name + ": " + why + ".");
    }

    private final class Events implements Connection.Listener {
        @Override
        public void onMessage(Envelope envelope) {
            sweepsSinceHeard = 0;
            timesMissed = 0;
            spokeSinceHeard = false;
            try {
                if (closed == null && !doomed) {
                    receive(envelope.call(), envelope.message());
                }
            } catch (BraidException refusal) {
                refuse(refusal);
            }
        }

        @Override
        public void onWritable() {
            writableListeners.forEach(Runnable::run);
        }

        @Override
        public void onClosed(String reason) {
            close(unavailable(reason));
        }
    }
}
