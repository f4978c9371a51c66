package braid.kafka.produce;

import braid.host.Loop;
import braid.kafka.Broker;
import braid.kafka.connection.Call;
import braid.link.Futures;
import braid.model.Feed;
import braid.server.FrontendContext;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.ProduceRequestData;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a producer without idempotence in order when metadata moves it from one node's connection to another's. It does not
 * wait for its answers from the old node, and no request says that it has moved. So a connection's first write, and its first
 * after it may have been left, waits until the other nodes have answered all that the same client had sent them by then.
 *
 * <p>Some of that may still be in the sockets. A connection has <em>caught up</em> once it has run dry for a while, or has
 * brought more than sockets hold, and all that came is answered. It must do so twice, since a client may have had one more
 * request ready that waited for an answer.
 */
public final class ProducerHandover implements FrontendContext.PlainSender {
    private static final long LOOK_MICROS = 50_000;
    private static final int DRY_LOOKS = 5;
    private static final int ROUNDS = 2;
    private static final long SOCKET_BYTES = 64 << 20;

    /** The rest of a request that has not come for so long is lost with its host or network. */
    private static final int STALLED_LOOKS = 100;

    private static final long NOT_HELD = Long.MIN_VALUE;

    private final FrontendContext context;
    private final Loop loop;

    // Only the socket's thread writes these.
    private volatile long bytes;
    private volatile long writes;
    private volatile boolean isRead = true;
    private volatile boolean isInRequest;

    private volatile long answers;
    private volatile boolean isIdempotent;
    private volatile boolean isPlain;
    private volatile boolean mayHaveBeenLeft = true;

    /** The ticket of the write that waits here. It is the wall clock's, which need only be the same whoever compares it. */
    private volatile long heldTicket = NOT_HELD;

    /** All that the client had sent by this time is answered. */
    private volatile long caughtUpTo;

    /** It also goes by a name for each table that it writes with acks=0, since many producers may share its client's. */
    private final Set<Long> namesWithoutAcks = new LinkedHashSet<>();

    private @Nullable Long client;
    private @Nullable CompletableFuture<?> hold;
    private boolean catchingUp;
    private boolean ended;

    public ProducerHandover(FrontendContext context) {
        this.context = context;
        this.loop = context.loop();
        this.caughtUpTo = loop.nowMicros();
    }

    /** To be called on the socket's thread. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    public void onBytes(int count) {
        bytes += count;
    }

    /** To be called on the socket's thread. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    public void onWrite() {
        writes++;
    }

    /** To be called on the socket's thread. */
    public void onReading(boolean read, boolean inRequest) {
        isRead = read;
        isInRequest = inRequest;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    public void onAnswer() {
        answers++;
    }

    public boolean hasWritten() {
        return writes > 0;
    }

    /** Makes the connection known to its node, before its first write if it can. */
    public void introduce(LongSupplier name) {
        if (client == null && !ended) {
            client = name.getAsLong();
            context.addPlainSender(client, this);
        }
    }

    /** Says that the connection is closed, and has nothing left to save. */
    public void end() {
        if (client != null && !ended) {
            context.removePlainSender(client, this);
        }
        namesWithoutAcks.forEach(name -> context.removePlainSender(name, this));
        ended = true;
    }

    void onIdempotentWrite() {
        isIdempotent = true;
    }

    /** Returns null if a plain write may begin, or else what it must wait for before it asks again. */
    @Nullable
    CompletableFuture<?> admit(Call<ProduceRequestData> call, Feed table) {
        if (call.request().acks() == 0 && !ended) {
            long name = call.client() ^ table.identity();
            if (namesWithoutAcks.add(name)) {
                context.addPlainSender(name, this);
            }
        }
        isPlain = true;
        if (mayHaveBeenLeft) {
            mayHaveBeenLeft = false;
            heldTicket = loop.wallMicros();
            hold = awaitOthers(call, loop.nowMicros()).whenComplete((done, failure) -> heldTicket = NOT_HELD);
        }
        return hold == null || hold.isDone() ? null : hold;
    }

    /** Completes once the node is awake, with whether it can serve and no other takes the client's writes with acks=0 to these tables. */
    public CompletableFuture<Boolean> mayGoOnAfterPause() {
        if (context.isCutOff()) {
            return CompletableFuture.completedFuture(false);
        }
        return context.trouble().isPresent()
                ? Broker.pause(loop, LOOK_MICROS).thenCompose(later -> mayGoOnAfterPause())
                : Futures.all(namesWithoutAcks.stream()
                                .map(name -> context.mustPlainWriteWait(name, 0, Long.MAX_VALUE))
                                .toList())
                        .thenApply(isElsewhere -> !isElsewhere.contains(true));
    }

    @Override
    public boolean writesPlainly() {
        return isPlain || (hasWritten() && !isIdempotent);
    }

    /** A connection that is in use has not been left. */
    @Override
    public void expectReturn() {
        if (answers == writes) {
            mayHaveBeenLeft = true;
        }
    }

    @Override
    public boolean mayPrecede(long waitedMicros, long ticket) {
        if (heldTicket >= ticket || caughtUpTo >= loop.nowMicros() - waitedMicros) {
            return false;
        }
        loop.execute(() -> {
            if (!catchingUp) {
                catchingUp = true;
                new CatchUp().lookSoon();
            }
        });
        return true;
    }

    private CompletableFuture<Void> awaitOthers(Call<?> call, long since) {
        return context.mustPlainWriteWait(call.client(), loop.nowMicros() - since, heldTicket)
                .thenCompose(waits -> waits
                                && (call.connection().isOpen()
                                        || !call.connection().awaitsAnswers())
                        ? Broker.pause(loop, LOOK_MICROS).thenCompose(later -> awaitOthers(call, since))
                        : CompletableFuture.completedFuture(null));
    }

    private final class CatchUp {
        private final long begunAt = loop.nowMicros();
        private final long bytesAtFirst = bytes;
        private long bytesSeen = bytesAtFirst;
        private int silentLooks;
        private int dryLooks;
        private int rounds;

        /** How many writes had come when the socket had run dry, or -1. */
        private long awaited = -1;

        void lookSoon() {
            if (!ended) {
                loop.schedule(LOOK_MICROS, this::look);
            }
        }

        private void look() {
            silentLooks = bytes == bytesSeen ? silentLooks + 1 : 0;
            bytesSeen = bytes;
            dryLooks += isRead && (!isInRequest || silentLooks > STALLED_LOOKS) ? 1 : 0;
            if (awaited < 0 && (dryLooks >= DRY_LOOKS || bytesSeen - bytesAtFirst > SOCKET_BYTES)) {
                awaited = writes;
            }
            if (awaited >= 0 && answers >= awaited) {
                rounds++;
                dryLooks = 0;
                awaited = -1;
            }
            if (rounds < ROUNDS) {
                lookSoon();
            } else {
                caughtUpTo = begunAt;
                catchingUp = false;
            }
        }
    }
}
