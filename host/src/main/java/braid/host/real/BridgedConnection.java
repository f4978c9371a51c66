package braid.host.real;

import braid.host.Connection;
import braid.wire.Envelope;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A connection as its owner's loop sees it, while a {@link SocketThread} has the socket. */
final class BridgedConnection implements Connection {
    /** Messages on their way to the socket thread, beyond which senders should wait. */
    private static final int IN_TRANSIT = 48;

    /** Bytes read that the owner has not come to, beyond which the other side is held back. */
    private static final int READ_AHEAD_BYTES = 512 << 10;

    private final SocketThread thread;
    private final NettyConnection socket;

    // Written by the owner.
    private @Nullable Listener listener;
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
        thread.back.post(() -> listener = acceptor.apply(this));
    }

    @Override
    public void send(Envelope envelope) {
        long number = ++posted;
        thread.there.post(() -> {
            socket.send(envelope);
            socketWritable = socket.isWritable();
            sent = number;
        });
    }

    @Override
    public boolean isWritable() {
        if (!awaitingRoom && posted - sent >= IN_TRANSIT) {
            awaitingRoom = true;
            thread.there.post(() -> tell(owner -> {
                awaitingRoom = false;
                owner.onWritable();
            }));
        }
        return !awaitingRoom && socketWritable;
    }

    @Override
    public void ignoreInput() {
        thread.there.post(socket::ignoreInput);
    }

    @Override
    public void close() {
        listener = null;
        thread.there.post(socket::close);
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
            if (!paused && read - consumed > READ_AHEAD_BYTES) {
                paused = true;
                socket.setReading(false);
                thread.back.post(() -> thread.there.post(() -> {
                    paused = false;
                    socket.setReading(true);
                }));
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
