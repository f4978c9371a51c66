package braid.host.real;

import braid.host.Connection;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import braid.wire.Envelope;
import braid.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sending half of a connection. At the end of a turn its messages are copied into the thread's buffer, and written together. */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails here ends in a closed channel, which is heard of.
final class ConnectionOutput {
    static final int HIGH_WATER_BYTES = 1 << 20;
    /** A sender that ignores {@link #isWritable()} loses the connection here, rather than its memory. */
    static final int MAX_BACKLOG_BYTES = 64 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(ConnectionOutput.class);
    private static final int LOW_WATER_BYTES = HIGH_WATER_BYTES / 2;
    private static final int CHUNK_BYTES = 32 << 10;
    /** Messages of unknown size that may wait uncopied, and so uncounted, for the end of the turn. */
    private static final int MOST_UNWEIGHED = 4;

    private final NettyConnection connection;
    private final Frames.Encoder encoder;
    private final LentBuffer buffer;
    private final MemoryBudget.Share unsent;
    private final Deque<ByteBuf> chunks = new ArrayDeque<>();
    private final Deque<Envelope> uncopied = new ArrayDeque<>();
    private long backlogBytes;

    /** The memory of the chunks that hold the backlog. */
    private long chunkBytes;

    private int uncopiedBytes;
    private int unweighed;
    private boolean blocked;
    private int writesOpen;
    private volatile long bytesWritten;

    ConnectionOutput(NettyConnection connection, Frames.Encoder encoder, LentBuffer buffer, MemoryBudget.Share unsent) {
        this.connection = connection;
        this.encoder = encoder;
        this.buffer = buffer;
        this.unsent = unsent;
        queue(List.of(Frames.PREAMBLE));
    }

    void expectNode() {
        unsent.belongToNode();
    }

    void add(Envelope envelope) {
        if (backlogBytes > MAX_BACKLOG_BYTES) {
            connection.abort("the other side has left " + (MAX_BACKLOG_BYTES >> 20) + " MiB unread");
            return;
        }
        int shared = envelope.message().sharedBytes();
        uncopied.add(envelope);
        uncopiedBytes += shared;
        if (shared == 0 && ++unweighed > MOST_UNWEIGHED) {
            copyMessages();
        }
        blocked |= backlogBytes + uncopiedBytes > HIGH_WATER_BYTES;
        connection.requestFlush();
    }

    boolean isWritable() {
        if (unweighed > 0) {
            copyMessages();
        }
        return !blocked;
    }

    /** Returns how much the socket has taken. Safe on any thread. */
    long bytesWritten() {
        return bytesWritten;
    }

    /** Returns whether the socket has taken all that has been copied. */
    boolean isDrained() {
        return backlogBytes == 0;
    }

    /** Writes to a socket that is ready, through its descriptor if that is given, and encrypted if there are records. */
    void flush(SocketChannel socket, @Nullable FileDescriptor bare, @Nullable TlsRecords records) {
        if (writesOpen > 0) {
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

    void copyMessages() {
        encodeMessages();
        unsent.set(chunkBytes);
    }

    void discard() {
        chunks.forEach(ByteBuf::release);
        chunks.clear();
        uncopied.clear();
        unsent.close();
    }

    /** Encrypts the whole backlog, none of which is with the socket yet. */
    private void seal(TlsRecords sealer) {
        try {
            sealer.seal(chunks);
        } catch (SSLException broken) {
            connection.abort(broken);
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
            connection.abort(broken);
        }
    }

    private void writeThroughPipeline(SocketChannel socket) {
        for (ByteBuf chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            int bytes = chunk.readableBytes();
            int capacity = chunk.capacity();
            writesOpen++;
            socket.write(chunk).addListener(write -> {
                if (!write.isSuccess()) {
                    connection.abort(write.cause());
                    return;
                }
                if (--writesOpen == 0 && !chunks.isEmpty()) {
                    connection.requestFlush();
                }
                chunkBytes -= capacity;
                unsent.set(Math.min(chunkBytes, unsent.bytes()));
                onWritten(bytes);
            });
        }
        socket.flush();
    }

    private void encodeMessages() {
        for (Envelope next = uncopied.poll(); next != null; next = uncopied.poll()) {
            uncopiedBytes -= next.message().sharedBytes();
            try {
                queue(encoder.encode(next));
            } catch (MalformedException tooLong) {
                onTooLong(next, String.valueOf(tooLong.getMessage()));
            }
        }
        unweighed = 0;
        blocked |= backlogBytes > HIGH_WATER_BYTES;
    }

    /** A reply is replaced by a refusal, since other requests share the connection. Any other message would be missed. */
    private void onTooLong(Envelope envelope, String why) {
        String type = envelope.message().getClass().getSimpleName();
        LOG.error("Cannot send {}: {}", type, why);
        if (envelope.call() < 0) {
            var refusal = new BraidException(ErrorCode.TOO_LARGE, "The answer (" + type + ") cannot be sent: " + why);
            queue(encoder.encode(new Envelope(envelope.call(), Failure.of(refusal))));
        } else {
            connection.abort(why);
        }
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

    private void onWritten(int bytes) {
        long written = bytesWritten + bytes; // Only the socket's thread writes it.
        bytesWritten = written;
        backlogBytes -= bytes;
        if (blocked && backlogBytes + uncopiedBytes <= LOW_WATER_BYTES) {
            blocked = false;
            connection.tellLater(Connection.Listener::onWritable);
        }
        connection.shutDownIfDone();
    }
}
