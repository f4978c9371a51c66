package braid.host.real;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import braid.host.Connection;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.wire.Bytes;
import braid.wire.Envelope;
import braid.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection. At the end of a turn its messages are copied into the thread's buffer, and written together. */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails here ends in a closed channel, which is heard of.
final class NettyConnection implements Connection {
    static final int HIGH_WATER_BYTES = 1 << 20;
    /** A sender that ignores {@link #isWritable()} loses the connection here, rather than its memory. */
    static final int MAX_BACKLOG_BYTES = 64 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);
    private static final int LOW_WATER_BYTES = HIGH_WATER_BYTES / 2;
    private static final int CHUNK_BYTES = 32 << 10;
    /** Messages of unknown size that may wait uncopied, and so uncounted, for the end of the turn. */
    private static final int MOST_UNWEIGHED = 4;

    /** One read can hold 50,000 requests, and the loop has others to serve. */
    private static final int MESSAGES_A_TURN = 64;

    private static final String CLOSED_BY_OTHER = "closed by the other side";
    private static final long LINGER_MICROS = 2_000_000;

    private enum State {
        OPEN,
        /** This side has closed, and still tries to deliver what it sent. */
        CLOSING,
        CLOSED
    }

    private final NettyLoop loop;
    private final Frames.Encoder encoder;
    private final LentBuffer buffer;
    private final LentBuffer tlsBuffer;
    private final Frames.Decoder decoder;
    private final MemoryBudget.Share unfinished;
    private final MemoryBudget.Share paced;
    private final MemoryBudget.Share unanswered;
    private final MemoryBudget.Share unsent;
    private final OpenRequests requests;
    private final Consumer<NettyConnection> flushLater;
    private final Deque<ByteBuf> chunks = new ArrayDeque<>();
    private final Deque<Envelope> uncopied = new ArrayDeque<>();
    private @Nullable SocketChannel channel;
    private @Nullable FileDescriptor bare;
    private @Nullable SSLEngine tls;
    /** Set once the handshake is over. */
    private @Nullable TlsRecords records;

    private @Nullable Listener listener;
    private State state = State.OPEN;
    private Runnable onFirstInput = () -> {};
    private Executor nextTurn;
    /** A client's input that waits for the next turn. */
    private @Nullable ByteBuf heldBack;

    private int pauses;
    private boolean inputEnded;
    private boolean toNode;
    private long backlogBytes;
    /** The memory of the chunks that hold the backlog. */
    private long chunkBytes;

    private int uncopiedBytes;
    private int unweighed;
    private boolean blocked;
    private boolean deaf;
    private boolean flushWanted;
    private int writesOpen;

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
        this.encoder = encoder;
        this.buffer = buffer;
        this.tlsBuffer = tlsBuffer;
        this.flushLater = flushLater;
        this.nextTurn = task -> loop.schedule(0, task);
        Runnable evict = () -> abort("the other side had stalled, and others needed the memory");
        this.unfinished = budget.newShare(loop.eventLoop(), evict);
        this.paced = budget.newShare(loop.eventLoop(), evict);
        this.unanswered = budget.newShare(loop.eventLoop(), evict);
        this.unsent = budget.newShare(loop.eventLoop(), evict);
        this.decoder = new Frames.Decoder(unfinished);
        this.requests = new OpenRequests(unanswered);
        queue(List.of(Frames.PREAMBLE));
        requestFlush();
    }

    void setListener(Listener heard) {
        if (state != State.CLOSING) {
            listener = heard;
        }
    }

    /** Treats the other side as a node, which may send more than a client and is the last to be evicted. */
    void expectNode() {
        toNode = true;
        decoder.expectNode();
        unfinished.belongToNode();
        unsent.belongToNode();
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
            tls = handshake.engine();
            decoder.frames.setLimit(HandshakeLimits.FRAME_BYTES);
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
        if (backlogBytes > MAX_BACKLOG_BYTES) {
            abort("the other side has left " + (MAX_BACKLOG_BYTES >> 20) + " MiB unread");
            return;
        }
        if (envelope.call() < 0) {
            requests.onAnswered(-envelope.call());
        }
        int shared = envelope.message().sharedBytes();
        uncopied.add(envelope);
        uncopiedBytes += shared;
        if (shared == 0 && ++unweighed > MOST_UNWEIGHED) {
            copyMessages();
        }
        blocked |= backlogBytes + uncopiedBytes > HIGH_WATER_BYTES;
        requestFlush();
    }

    @Override
    public boolean isWritable() {
        if (unweighed > 0) {
            copyMessages();
        }
        return !blocked;
    }

    @Override
    public void ignoreInput() {
        deaf = true;
    }

    @Override
    public void close() {
        listener = null;
        copyMessages();
        if (state == State.OPEN) {
            state = State.CLOSING;
            loop.schedule(LINGER_MICROS, () -> abort("closed by this side"));
            shutDownIfDone();
        }
    }

    @Override
    public long bytesRead() {
        return bytesRead;
    }

    /** Returns about how much memory the message takes that the listener is being given. */
    long messageBytes() {
        return decoder.lastBytes();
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
        nextTurn = executor;
    }

    void flush() {
        flushWanted = false;
        SocketChannel socket = channel;
        if (socket == null || !socket.isActive() || (tls != null && records == null) || writesOpen > 0) {
            copyMessages(); // While the socket is full, frames stay here, so that small ones share a chunk.
            return;
        }
        if (chunks.isEmpty() && !uncopied.isEmpty()) {
            addChunk(buffer.borrow());
        }
        encodeMessages();
        if (records != null && !chunks.isEmpty()) {
            seal(records);
        }
        if (bare != null && chunks.size() == 1 && chunks.element().hasMemoryAddress()) {
            writeDirectly(bare, chunks.element());
        }
        if (!chunks.isEmpty()) {
            writeThroughPipeline(socket);
        }
        unsent.set(chunkBytes); // Only now, so that what the socket takes at once never touches the budget.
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
        chunks.forEach(ByteBuf::release);
        chunks.clear();
        uncopied.clear();
        decoder.frames.discard();
        heldBack = null;
        List.of(unfinished, paced, unanswered, unsent).forEach(MemoryBudget.Share::close);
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

    /** Encrypts the whole backlog, none of which is with the socket yet. */
    private void seal(TlsRecords sealer) {
        try {
            sealer.seal(chunks);
        } catch (SSLException broken) {
            abort(broken);
        }
        backlogBytes = 0;
        chunkBytes = 0;
        for (ByteBuf chunk : chunks) {
            backlogBytes += chunk.readableBytes();
            chunkBytes += chunk.capacity();
        }
    }

    /** Writes what the socket takes at once. With cold caches, the way through the pipeline is long. */
    private void writeDirectly(FileDescriptor socket, ByteBuf chunk) {
        try {
            int bytes = socket.writeAddress(chunk.memoryAddress(), chunk.readerIndex(), chunk.writerIndex());
            if (!chunk.skipBytes(bytes).isReadable()) {
                chunkBytes -= chunk.capacity();
                chunks.remove().release();
            }
            onWritten(bytes);
        } catch (IOException broken) {
            abort(broken);
        }
    }

    private void writeThroughPipeline(SocketChannel socket) {
        for (ByteBuf chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            int bytes = chunk.readableBytes();
            int capacity = chunk.capacity();
            writesOpen++;
            socket.write(chunk).addListener(write -> {
                if (!write.isSuccess()) {
                    abort(write.cause());
                    return;
                }
                if (--writesOpen == 0 && !chunks.isEmpty()) {
                    requestFlush();
                }
                chunkBytes -= capacity;
                unsent.set(Math.min(chunkBytes, unsent.bytes()));
                onWritten(bytes);
            });
        }
        socket.flush();
    }

    private void copyMessages() {
        encodeMessages();
        unsent.set(chunkBytes);
    }

    private void encodeMessages() {
        for (Envelope next = uncopied.poll(); next != null; next = uncopied.poll()) {
            uncopiedBytes -= next.message().sharedBytes();
            try {
                queue(encoder.encode(next));
            } catch (MalformedException tooLong) {
                LOG.error("Cannot send {}: {}", next.message().getClass().getSimpleName(), tooLong.getMessage());
                abort(String.valueOf(tooLong.getMessage()));
            }
        }
        unweighed = 0;
        blocked |= backlogBytes > HIGH_WATER_BYTES;
    }

    private void queue(List<Bytes> frame) {
        int length = Bytes.lengthOf(frame);
        ByteBuf last = chunks.peekLast();
        if (last == null || last.writableBytes() < length) {
            last = PooledByteBufAllocator.DEFAULT.directBuffer(Math.max(CHUNK_BYTES, length + uncopiedBytes));
            addChunk(last);
        }
        for (Bytes part : frame) {
            last.writeBytes(part.array(), part.offset(), part.length());
        }
        backlogBytes += length;
    }

    private void addChunk(ByteBuf chunk) {
        chunks.add(chunk);
        chunkBytes += chunk.capacity();
    }

    private void requestFlush() {
        if (!flushWanted) {
            flushWanted = true;
            flushLater.accept(this);
        }
    }

    private void onWritten(int bytes) {
        backlogBytes -= bytes;
        if (blocked && backlogBytes + uncopiedBytes <= LOW_WATER_BYTES) {
            blocked = false;
            tellLater(Listener::onWritable);
        }
        shutDownIfDone();
    }

    /** Closes only the output: closing with input unread would send a reset, which can overtake the last frames. */
    private void shutDownIfDone() {
        if (state == State.CLOSING && backlogBytes == 0 && channel != null) {
            abortUnless(channel.shutdownOutput());
        }
    }

    private void receive(ByteBuf in) {
        if (heldBack != null) {
            heldBack.writeBytes(in);
            paced.set(heldBack.capacity());
        } else if (deliver(in)) {
            ByteBuf rest = Unpooled.buffer(in.readableBytes()).writeBytes(in);
            heldBack = rest;
            pause();
            nextTurn.execute(this::deliverHeldBack);
            paced.set(rest.capacity());
        }
    }

    private void deliverHeldBack() {
        ByteBuf in = heldBack;
        if (in != null && deliver(in)) {
            paced.onProgress();
            nextTurn.execute(this::deliverHeldBack);
            return;
        }
        heldBack = null;
        paced.set(0);
        resume();
        if (inputEnded) {
            abort(CLOSED_BY_OTHER);
        }
    }

    /** Delivers messages, and returns whether some input must wait for the next turn. */
    private boolean deliver(ByteBuf in) {
        for (int count = 0; state == State.OPEN && listener != null && !deaf && loop.isRunning(); count++) {
            if (count == MESSAGES_A_TURN && !toNode) {
                return in.isReadable();
            }
            Envelope envelope;
            try {
                envelope = decoder.next(in);
                if (envelope != null && envelope.call() > 0 && !toNode) {
                    requests.open(envelope.call(), decoder.lastBytes());
                }
            } catch (Frames.TooLarge large) {
                refuse(large.call, new BraidException(ErrorCode.TOO_LARGE, large.getMessage() + "."));
                continue;
            } catch (MalformedException garbage) {
                abort(String.valueOf(garbage.getMessage()));
                break;
            }
            if (envelope == null || (envelope.message() instanceof Hello hello && !believes(hello))) {
                break;
            }
            listener.onMessage(envelope);
        }
        return false;
    }

    /** Refuses a request, or if the call is none, the whole connection. */
    private void refuse(long call, BraidException why) {
        Envelope refusal = new Envelope(call > 0 ? -call : 0, Failure.of(why));
        send(refusal);
        if (call <= 0) {
            ignoreInput();
            tellLater(heard -> heard.onMessage(refusal));
        }
    }

    private boolean believes(Hello hello) {
        try {
            HandshakeLimits.checkClaim(tls, hello);
            decoder.frames.setLimit(Limits.FRAME_BYTES);
            if (hello.node() != LinkProtocol.CLIENT) {
                expectNode();
            }
            return true;
        } catch (BraidException impostor) {
            refuse(0, impostor);
            return false;
        }
    }

    private void tellLater(Consumer<Listener> event) {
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
        public void channelRead(ChannelHandlerContext context, Object input) {
            ByteBuf in = (ByteBuf) input;
            if (bytesRead == 0 && in.isReadable()) {
                onFirstInput.run();
            }
            long read = bytesRead + in.readableBytes();
            bytesRead = read;
            try {
                receive(in);
            } catch (Throwable bug) {
                loop.fail(bug);
            }
            in.release();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            inputEnded = true;
            if (heldBack == null) {
                abort(CLOSED_BY_OTHER);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            abort(cause);
        }
    }
}
