package braid.link;

import static java.util.Objects.requireNonNull;

import braid.host.Connection;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.link.LinkProtocol.Signal;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Envelope;
import braid.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A conversation with one node or client. Messages arrive in order until it closes; then whoever used it must assume
 * that any of the last were lost.
 *
 * <p>A dialled link comes into <em>doubt</em> well before it closes, when the other side is late to answer. It loses
 * nothing by that, but whoever has another way should take it.
 */
public final class Link {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final long CALL_MICROS = 15_000_000;
    private static final int MAX_REQUESTS = 16_384;

    private static final int MANY_OF_A_TYPE = 16;

    /** More in one sweep than echoes and pings take. */
    private static final int BULK_BYTES = 1024;

    /** So much in about the last 32 sweeps can queue on a narrow way. With less, a late echo shows distance. */
    private static final int LOAD_BYTES = 128 << 10;

    private record Call(long number, CompletableFuture<Message> reply, long deadline, boolean endsInDoubt) {}

    final Connection.Listener listener = new Events();
    final Traffic traffic = new Traffic();
    private final Links links;
    private final String name;
    private final boolean dialled;
    private final int expected;
    private final Liveness liveness;
    private final Consumer<Message> receiver;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final List<Consumer<BraidException>> closeListeners = new ArrayList<>();
    private final List<Consumer<BraidException>> doubtListeners = new ArrayList<>();
    private final List<Runnable> writableListeners = new ArrayList<>();
    private final Map<Class<?>, Integer> openByType = new HashMap<>();
    private @Nullable Connection connection;
    private @Nullable Hello remote;
    private @Nullable BraidException closed;
    private Predicate<Message> maySend = message -> true;
    private boolean doomed;
    private boolean turnedAway;
    private boolean hasSpoken;
    private Hello told;
    private @Nullable Message toldPreface;
    private long lastCall;
    private long sent;
    private int requestsOpen;
    private boolean heard;
    private long bytesRead;
    private long bytesSent;
    private long recentBytes;
    private boolean receivesBulk;

    Link(Links links, String name, boolean dialled, int expected, Hello greeting, Function<Link, Liveness> liveness) {
        this.links = links;
        this.name = name;
        this.dialled = dialled;
        this.expected = expected;
        this.told = greeting;
        this.liveness = liveness.apply(this);
        this.receiver = links.dispatcher.receiverFor(this);
    }

    void start(Connection started) {
        connection = started;
        sendHello(told);
    }

    /** Returns whether this side has dialled the other. */
    public boolean isDialled() {
        return dialled;
    }

    /** Returns whether this side has dialled the other at an address. */
    public boolean isDialledAt(String address) {
        return dialled && name.equals(address);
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

    /** Returns whether the connection was refused or broke before a greeting. A process that only stalls stays silent instead. */
    public boolean wasTurnedAway() {
        return turnedAway;
    }

    /** Returns whether anything has come from the other side, if only a refusal or a greeting that this side refused. */
    public boolean hasSpoken() {
        return hasSpoken;
    }

    /** Returns whether the other side's answer is overdue. */
    public boolean isDoubted() {
        return liveness.isDoubted();
    }

    /** Returns whether the other side has greeted, and the link is neither doubted nor closed. */
    public boolean answers() {
        return remote != null && closed == null && !liveness.isDoubted();
    }

    /** Returns how long the slowest echo since the last call took, or has taken so far. A silent link gives none. */
    public long takeSlowestEchoMicros() {
        return liveness.takeSlowestEchoMicros();
    }

    /** Returns how long what is sent now has been seen to queue on a way that works. Only repeated calls find that out. */
    public long backlogMicros() {
        return liveness.backlogMicros();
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
    public <R extends Message> CompletableFuture<R> call(Request<R> request, long timeoutMicros) {
        return call(request, timeoutMicros, false);
    }

    /** Sends a request that another node could answer too, and so also fails if the link is or comes to be doubted. */
    public <R extends Message> CompletableFuture<R> callUntilDoubted(Request<R> request) {
        return isDoubted() && isOpen()
                ? CompletableFuture.failedFuture(unavailable("no answer"))
                : call(request, CALL_MICROS, true);
    }

    @SuppressWarnings("unchecked") // A request's type says what answers it.
    private <R extends Message> CompletableFuture<R> call(Request<R> request, long timeoutMicros, boolean endsInDoubt) {
        if (closed != null) {
            return CompletableFuture.failedFuture(closed);
        }
        BraidException tooNew = VersionCheck.refusalToSend(request, remote);
        if (tooNew != null) {
            return CompletableFuture.failedFuture(tooNew);
        }
        CompletableFuture<Message> reply = new CompletableFuture<>();
        lastCall++;
        calls.put(lastCall, new Call(lastCall, reply, links.loop.nowMicros() + timeoutMicros, endsInDoubt));
        send(lastCall, request);
        return (CompletableFuture<R>) reply;
    }

    /** Returns whether a request sent on this link still waits for its reply. */
    public boolean hasCalls() {
        return !calls.isEmpty();
    }

    /** Returns whether a client has many such requests in flight. What a node is short of goes to the others first. */
    public boolean isFloodingWith(Message request) {
        return node() == LinkProtocol.CLIENT && openByType.getOrDefault(request.getClass(), 0) > MANY_OF_A_TYPE;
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

    /** Calls back each time the link comes into doubt. */
    public void onDoubted(Consumer<BraidException> callback) {
        doubtListeners.add(callback);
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

    /** Drops all other messages and replies from now on, for a link that is to close after a last answer. */
    public void sendOnly(Predicate<Message> wanted) {
        maySend = wanted;
    }

    /** Hears nothing more, and refuses the link once the reason, or the failure to find one, is known. */
    public void refuseWhenKnown(CompletableFuture<BraidException> reason) {
        doomed = true;
        requireNonNull(connection).ignoreInput();
        Futures.whenDone(links.loop, reason, this::refuse, this::refuse);
    }

    void close(BraidException given) {
        if (closed != null) {
            return;
        }
        BraidException reason = links.reviser.apply(this, given);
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
        long read = requireNonNull(connection).bytesRead();
        boolean anyInput = heard || read > bytesRead;
        heard = false;
        receivesBulk = read - bytesRead >= BULK_BYTES;
        recentBytes += read - bytesRead - recentBytes / 32;
        long written = connection.bytesSent();
        long moved = Math.max(0, read - bytesRead) + written - bytesSent;
        traffic.startSweep();
        traffic.add(moved);
        links.traffic.add(moved);
        bytesRead = read;
        bytesSent = written;
        if (closed == null) {
            liveness.sweep(anyInput);
        }
    }

    boolean receivesBulk() {
        return receivesBulk;
    }

    boolean receivesLoad() {
        return recentBytes >= LOAD_BYTES;
    }

    void expireCalls(long now) {
        failCalls(
                call -> call.deadline < now,
                () -> new BraidException(ErrorCode.TIMED_OUT, "No reply from " + name + " in time."));
    }

    /** Judges the other side's greeting anew, and greets again if this node has since learnt its cluster or history. */
    void review() {
        try {
            if (closed == null && remote != null && !doomed) {
                links.onGreeted(this, greeted(remote));
                Hello own = links.hello();
                if (closed == null && own.node() != LinkProtocol.CLIENT && !own.hasHistoryOf(told)) {
                    sendHello(own);
                }
            }
        } catch (BraidException refusal) {
            refuse(refusal);
        }
    }

    void check() {
        liveness.check();
    }

    void warnOfStrain() {
        liveness.warnOfStrain();
    }

    /** Tells those who wait on this link to take another way. */
    public void doubt(String why) {
        BraidException reason = unavailable(why);
        LOG.debug("Link doubted: {}", reason.getMessage());
        List.copyOf(doubtListeners).forEach(callback -> callback.accept(reason));
        failCalls(Call::endsInDoubt, () -> reason);
    }

    void giveUp(String why) {
        if (dialled) {
            links.expectSilenceAt(name);
        }
        close(unavailable(why));
    }

    void signal(Signal signal) {
        if (closed == null) {
            requireNonNull(connection).send(new Envelope(0, signal));
        }
    }

    private void sendHello(Hello own) {
        told = own;
        requireNonNull(connection).send(new Envelope(0, own.addressedTo(expected)));
    }

    private void failCalls(Predicate<Call> which, Supplier<BraidException> reason) {
        if (!calls.isEmpty()) {
            List<Call> failed = calls.values().stream().filter(which).toList();
            failed.forEach(call -> calls.remove(call.number));
            failed.forEach(call -> call.reply.completeExceptionally(reason.get()));
        }
    }

    private void send(long call, Message message) {
        BraidException tooNew = VersionCheck.refusalToSend(message, remote);
        if (tooNew != null && call < 0) {
            send(call, Failure.of(tooNew));
        } else if (tooNew != null) {
            refuse(tooNew);
        } else if (closed == null && maySend.test(message)) {
            sent++;
            liveness.beforeSend();
            sendPrefaceIfNew();
            requireNonNull(connection).send(new Envelope(call, message));
        }
    }

    @SuppressWarnings("ReferenceEquality") // This runs for every message.
    private void sendPrefaceIfNew() {
        Message preface = links.preface.get();
        if (preface != null && preface != toldPreface && (dialled || node() != LinkProtocol.CLIENT)) {
            toldPreface = preface;
            requireNonNull(connection).send(new Envelope(0, preface));
        }
    }

    private void receive(long call, Message message) {
        if (call < 0 && remote != null) {
            onReply(calls.remove(-call), message);
        } else if (message instanceof Failure failure) {
            close(failure.toException());
        } else if (remote == null) {
            remote = greeted(message);
            links.admission.accept(remote);
            links.dispatcher.greet(this, remote);
            review();
        } else if (message instanceof Hello again && again.node() == node() && node() != LinkProtocol.CLIENT) {
            remote = again;
            review();
        } else if (call > 0) {
            onRequest(call, message);
        } else if (!(message instanceof Signal) && !links.isUnwanted.test(this, message)) {
            receiver.accept(inUse(message));
        }
    }

    private Message inUse(Message message) {
        if (node() == LinkProtocol.CLIENT) {
            VersionCheck.requireInUse(message, links);
        }
        return message;
    }

    private Hello greeted(Message message) {
        Hello own = links.hello();
        if (!(message instanceof Hello other)) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "A connection must start with a greeting.");
        }
        if (other.node() < LinkProtocol.CLIENT) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "There is no node " + other.node() + ".");
        }
        if (own.cluster() != 0 && other.cluster() != 0 && own.cluster() != other.cluster()) {
            throw new BraidException(
                    ErrorCode.WRONG_CLUSTER,
                    "The two sides belong to different clusters, %x and %x. Was the cluster made anew?"
                            .formatted(own.cluster(), other.cluster()));
        }
        if (other.version() < own.oldestVersion() || own.version() < other.oldestVersion()) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "One side speaks protocol versions %d to %d, the other %d to %d. Upgrade the older."
                            .formatted(own.oldestVersion(), own.version(), other.oldestVersion(), other.version()));
        }
        if (expected != LinkProtocol.ANY_NODE && other.node() != expected) {
            throw unavailable("node %d is there, not node %d".formatted(other.node(), expected));
        }
        if (other.to() != LinkProtocol.ANY_NODE && other.to() != own.node()) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE, "This is node %d, not node %d.".formatted(own.node(), other.to()));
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
        Class<?> type = request.getClass();
        openByType.merge(type, 1, Integer::sum);
        Consumer<Message> reply = message -> {
            openByType.merge(type, -1, Integer::sum);
            requestsOpen--;
            send(-call, message);
        };
        RequestBoundary.<Message>run(
                links.loop,
                () -> links.dispatcher.answer(this, inUse(request)),
                reply,
                no -> reply.accept(Failure.of(no)));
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
            heard = true;
            hasSpoken = true;
            try {
                if (closed == null && !doomed) {
                    liveness.onMessage(envelope.message());
                    receive(envelope.call(), envelope.message());
                }
            } catch (BraidException refusal) {
                refuse(refusal);
            } catch (RuntimeException bug) {
                if (dialled || node() != LinkProtocol.CLIENT) {
                    throw bug; // What a node sends without asking for a reply drives replication and shared flows.
                }
                refuse(RequestBoundary.refusalFor(links.loop, bug));
            }
        }

        @Override
        public void onWritable() {
            writableListeners.forEach(Runnable::run);
        }

        @Override
        public void onClosed(String reason) {
            turnedAway |= closed == null && remote == null;
            close(unavailable(reason));
        }
    }
}
