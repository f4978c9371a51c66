package braid.host.real;

import braid.host.Connection;
import braid.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A connection as its owner's loop sees it, while a {@link SocketThread} has the socket. */
final class BridgedConnection implements Connection {
    /** What a message counts as on its way to the socket thread, unless it says that it is larger. */
    private static final int MESSAGE_BYTES = 16 << 10;

    /** Bytes read that the owner has not come to, beyond which the other side is held back. */
    private static final int READ_AHEAD_BYTES = 512 << 10;

    private final SocketThread thread;
    private final NettyConnection socket;

    // Written by the owner.
    private @Nullable Listener listener;
    private List<Envelope> outbox = new ArrayList<>();
    private long outboxHandOver = -1;
    private long posted;
    private boolean awaitingRoom;
    private volatile long consumed;

    // Written by the socket thread.
    private boolean paused;
    private volatile long sent;
    private volatile boolean socketWritable = true;

    BridgedConnection(SocketThread thread, NettyConnection socket) {
        this.thread = thread;
        this.socket = socket;
    }

    /** Offers the connection to its owner. Called on the socket thread. */
    void start(Function<Connection, Listener> acceptor) {
        socket.setListener(new Events());
        socket.setNextTurn(thread::afterOwner);
        thread.back.post(() -> listener = acceptor.apply(this));
    }

    @Override
    public void send(Envelope envelope) {
        if (outboxHandOver != thread.there.handOvers()) {
            outboxHandOver = thread.there.handOvers();
            List<Envelope> envelopes = new ArrayList<>();
            outbox = envelopes;
            thread.there.post(() -> pass(envelopes));
        }
        outbox.add(envelope);
        posted += weightOf(envelope);
    }

    @Override
    public boolean isWritable() {
        if (!awaitingRoom && posted - sent >= ConnectionOutput.HIGH_WATER_BYTES) {
            awaitingRoom = true;
            thread.there.post(() -> tell(owner -> {
                awaitingRoom = false;
                owner.onWritable();
            }));
        }
        return !awaitingRoom && socketWritable;
    }

    @Override
    public long bytesRead() {
        return socket.bytesRead();
    }

    @Override
    public long bytesSent() {
        return socket.bytesSent();
    }

    @Override
    public void ignoreInput() {
        thread.there.post(socket::ignoreInput);
    }

    @Override
    public void close() {
        listener = null;
        outboxHandOver = -1;
        thread.there.post(socket::close);
    }

    private void pass(List<Envelope> envelopes) {
        long bytes = sent;
        for (Envelope envelope : envelopes) {
            socket.send(envelope);
            bytes += weightOf(envelope);
        }
        socketWritable = socket.isWritable();
        sent = bytes;
    }

    private static int weightOf(Envelope envelope) {
        return Math.max(MESSAGE_BYTES, envelope.message().sharedBytes());
    }

    private void tell(Consumer<Listener> event) {
        thread.back.post(() -> {
            if (listener != null) {
                event.accept(listener);
            }
        });
    }

    private final class Events implements Listener {
        @Override
        public void onMessage(Envelope envelope) {
            long read = socket.bytesRead();
            tell(owner -> {
                consumed = read;
                owner.onMessage(envelope);
            });
            thread.onPassed(socket.messageBytes());
            if (!paused && read - consumed > READ_AHEAD_BYTES) {
                paused = true;
                socket.pause();
                thread.afterOwner(() -> {
                    paused = false;
                    socket.resume();
                });
            }
        }

        @Override
        public void onWritable() {
            socketWritable = socket.isWritable();
            tell(Listener::onWritable);
        }

        @Override
        public void onClosed(String reason) {
            tell(owner -> owner.onClosed(reason));
        }
    }
}
