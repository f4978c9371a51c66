package braid.host.real;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import braid.host.Connection;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.wire.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One TCP connection. It owns the channel, from its handshake to its end, and joins the two halves to it. */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails here ends in a closed channel, which is heard of.
final class NettyConnection implements Connection, FlushQueue.Socket {
    private static final long LINGER_MICROS = 2_000_000;

    private static final int READS_BETWEEN_ACK_DELAYS = 16;

    private enum State {
        OPEN,
        /** This side has closed, and still tries to deliver what it sent. */
        CLOSING,
        CLOSED
    }

    private final NettyLoop loop;
    private final ConnectionInput input;
    private final ConnectionOutput output;
    private final LentBuffer tlsBuffer;
    private final Consumer<NettyConnection> flushLater;
    private @Nullable SocketChannel channel;
    private @Nullable FileDescriptor bare;
    private boolean secured;
    /** Set once the handshake is over. */
    private @Nullable TlsRecords records;

    private @Nullable Listener listener;
    private State state = State.OPEN;
    private Runnable onFirstInput = () -> {};
    private int pauses;
    private int reads;
    private boolean flushWanted;

    /** Written on this thread alone, and read by the owner of a bridged connection. */
    private volatile long bytesRead;

    NettyConnection(
            NettyLoop loop,
            Frames.Encoder encoder,
            LentBuffer buffer,
            LentBuffer tlsBuffer,
            MemoryBudget budget,
            Consumer<NettyConnection> flushLater) {
        this.loop = loop;
        this.tlsBuffer = tlsBuffer;
        this.flushLater = flushLater;
        Runnable evict = () -> abort("the other side had stalled, and others needed the memory");
        Supplier<MemoryBudget.Share> shares = () -> budget.newShare(loop.eventLoop(), evict);
        this.input = new ConnectionInput(this, loop, shares);
        this.output = new ConnectionOutput(this, encoder, buffer, shares.get());
        requestFlush();
    }

    void setListener(Listener heard) {
        if (state != State.CLOSING) {
            listener = heard;
        }
    }

    /** Treats the other side as a node, which may send more than a client and is the last to be evicted. */
    void expectNode() {
        input.expectNode();
        output.expectNode();
        giveUpPlace();
    }

    /** Gives the other side a client's place, if it needs one, or throws {@code OVERLOADED}. */
    void takePlace() {
        ConnectionLimit.seat(requireNonNull(channel), "connections");
    }

    private void giveUpPlace() {
        if (channel != null) {
            ConnectionLimit.exempt(channel);
        }
    }

    /** Takes over a channel, or closes it if it has come too late. */
    void attach(SocketChannel socket, Runnable onHeardFrom) {
        if (state == State.CLOSED) {
            socket.close();
            return;
        }
        channel = socket;
        onFirstInput = onHeardFrom;
        bare = Sockets.bare(socket);
        SslHandler handshake = socket.pipeline().get(SslHandler.class);
        if (handshake != null) {
            secured = true;
            input.expectTls(handshake.engine());
            TlsRecords.takeOver(socket, handshake, tlsBuffer, ready -> {
                records = ready;
                bare = Sockets.bare(socket);
                requestFlush();
            });
        }
        socket.pipeline().addLast(new Events());
        requestFlush();
    }

    @Override
    public void send(Envelope envelope) {
        if (state != State.OPEN) {
            return;
        }
        if (envelope.call() < 0) {
            input.onAnswered(-envelope.call());
        }
        output.add(envelope);
    }

    @Override
    public boolean isWritable() {
        return output.isWritable();
    }

    @Override
    public void ignoreInput() {
        input.ignore();
    }

    @Override
    public void close() {
        listener = null;
        output.copyMessages();
        if (state == State.OPEN) {
            state = State.CLOSING;
            giveUpPlace();
            loop.schedule(LINGER_MICROS, () -> abort("closed by this side"));
            shutDownIfDone();
        }
    }

    @Override
    public long bytesRead() {
        return bytesRead;
    }

    @Override
    public long bytesSent() {
        return output.bytesWritten();
    }

    /** Returns about how much memory the message takes that the listener is being given. */
    long messageBytes() {
        return input.messageBytes();
    }

    boolean isClosed() {
        return state == State.CLOSED;
    }

    /** Holds back the other side, until {@link #resume} has been called as often. */
    void pause() {
        pauses++;
        requireNonNull(channel).config().setAutoRead(false);
    }

    void resume() {
        requireNonNull(channel).config().setAutoRead(--pauses == 0);
    }

    /** Says what runs a task on this thread once the listener's loop has had a turn. */
    void setNextTurn(Executor executor) {
        input.setNextTurn(executor);
    }

    @Override
    public boolean leadsToNode() {
        return input.leadsToNode();
    }

    @Override
    public void flush() {
        flushWanted = false;
        SocketChannel socket = channel;
        if (socket == null || !socket.isActive() || (secured && records == null)) {
            output.copyMessages();
        } else {
            output.flush(socket, bare, records);
        }
    }

    void abortUnless(ChannelFuture step) {
        step.addListener(done -> {
            if (!done.isSuccess()) {
                abort(done.cause());
            }
        });
    }

    /** Ends the connection now, and tells the listener in a later task. */
    void abort(String reason) {
        if (state == State.CLOSED) {
            return;
        }
        state = State.CLOSED;
        output.discard();
        input.discard();
        if (channel != null) {
            Sockets.closeNow(channel);
        }
        tellLater(heard -> heard.onClosed(reason));
    }

    void abort(Throwable cause) {
        if (cause instanceof Error fatal) {
            loop.fail(fatal);
        }
        if (cause instanceof BraidException refusal) {
            tellLater(heard -> heard.onMessage(new Envelope(0, Failure.of(refusal))));
        }
        // Netty's messages run like "finishConnect(..) failed with error(-111): Connection refused: /127.0.0.1:7400".
        String message = requireNonNullElse(cause.getMessage(), "closed");
        abort(message.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "").replaceFirst(": \\S*/\\S+$", ""));
    }

    void requestFlush() {
        if (!flushWanted) {
            flushWanted = true;
            flushLater.accept(this);
        }
    }

    /** Closes only the output: closing with input unread would send a reset, which can overtake the last frames. */
    void shutDownIfDone() {
        if (state == State.CLOSING && output.isDrained() && channel != null) {
            abortUnless(channel.shutdownOutput());
        }
    }

    /** Returns whether a message that arrives now has anyone to go to. */
    boolean isHeard() {
        return state == State.OPEN && listener != null;
    }

    void tell(Envelope envelope) {
        requireNonNull(listener).onMessage(envelope);
    }

    void tellLater(Consumer<Listener> event) {
        loop.execute(() -> {
            if (listener != null) {
                event.accept(listener);
            }
        });
    }

    private final class Events extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            requestFlush();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            ByteBuf in = (ByteBuf) bytes;
            if (bytesRead == 0 && in.isReadable()) {
                onFirstInput.run();
            }
            long read = bytesRead + in.readableBytes();
            bytesRead = read;
            try {
                input.receive(in);
            } catch (Throwable bug) {
                loop.fail(bug);
            }
            in.release();
            if (++reads % READS_BETWEEN_ACK_DELAYS == 0) {
                Sockets.delayAcks(requireNonNull(channel));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            input.onEnded();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            abort(cause);
        }
    }
}
