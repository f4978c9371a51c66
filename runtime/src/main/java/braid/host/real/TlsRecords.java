package braid.host.real;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.Status.BUFFER_OVERFLOW;
import static javax.net.ssl.SSLEngineResult.Status.CLOSED;
import static javax.net.ssl.SSLEngineResult.Status.OK;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Drives a connection's TLS engine once Netty's handler has shaken hands. For each message that handler takes pooled
 * buffers, promises and queues, which cost more than the cipher. This one works in the thread's own buffers.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails here ends in a closed channel, which is heard of.
final class TlsRecords extends ChannelInboundHandlerAdapter {
    /** An engine wants room for a whole record, however little it has to write. */
    private static final int RECORD_ROOM_BYTES = 17 << 10;

    /** The JDK's engine keeps its answer to each until the next write. BoringSSL has this limit of its own. */
    private static final int MOST_KEY_UPDATES = 32;

    private final SSLEngine engine;
    private final LentBuffer buffer;

    /** The start of a record, which the JDK's engine leaves to its caller until the rest has come. */
    private @Nullable ByteBuf unfinished;

    private int keyUpdates;

    private TlsRecords(SSLEngine engine, LentBuffer buffer) {
        this.engine = ReferenceCountUtil.retain(engine);
        this.buffer = buffer;
    }

    /** Takes the handler's place once it has sent the last of its handshake. Nothing may be written until then. */
    static void takeOver(Channel channel, SslHandler handshake, LentBuffer buffer, Consumer<TlsRecords> onReady) {
        Runnable replace = () -> {
            if (channel.isActive()) {
                TlsRecords records = new TlsRecords(handshake.engine(), buffer);
                channel.pipeline().replace(handshake, null, records);
                onReady.accept(records);
            }
        };
        handshake.handshakeFuture().addListener(shaken -> {
            if (shaken.isSuccess()) {
                // In a task of its own, since the handler may be in the middle of a read.
                channel.writeAndFlush(Unpooled.EMPTY_BUFFER)
                        .addListener(sent -> channel.eventLoop().execute(replace));
            }
        });
    }

    /** Replaces chunks of frames with chunks of records, which must be the next that the socket is given. */
    void seal(Deque<ByteBuf> chunks) throws SSLException {
        keyUpdates = 0;
        int plainChunks = chunks.size();
        chunks.add(buffer.borrow());
        for (; plainChunks > 0; plainChunks--) {
            ByteBuf plain = chunks.element();
            while (plain.isReadable()) {
                if (chunks.getLast().writableBytes() < RECORD_ROOM_BYTES) {
                    chunks.add(PooledByteBufAllocator.DEFAULT.directBuffer(
                            Math.min(LentBuffer.BYTES, plain.readableBytes() + 2 * RECORD_ROOM_BYTES)));
                }
                ByteBuf sealed = chunks.getLast();
                SSLEngineResult result = engine.wrap(contentOf(plain), roomOf(sealed));
                if (!advance(plain, sealed, result)) {
                    throw new SSLException("TLS takes no more output: " + result.getStatus());
                }
            }
            chunks.remove().release();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) throws SSLException {
        ByteBuf received = (ByteBuf) input;
        try {
            ByteBuf sealed = unfinished == null ? received : unfinished.writeBytes(received);
            open(context, sealed);
            unfinished = sealed.isReadable() ? Unpooled.copiedBuffer(sealed) : null;
        } finally {
            received.release();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        ReferenceCountUtil.release(engine);
    }

    /** Passes on what the whole records hold, and leaves the rest unread. */
    private void open(ChannelHandlerContext context, ByteBuf sealed) throws SSLException {
        SSLEngineResult.Status status;
        do {
            ByteBuf plain = buffer.borrow();
            try {
                status = fill(plain, sealed);
            } catch (SSLException | RuntimeException damaged) {
                plain.release();
                throw damaged;
            }
            context.fireChannelRead(plain);
        } while (status == BUFFER_OVERFLOW);
        if (status == CLOSED) {
            sealed.skipBytes(sealed.readableBytes());
            context.close();
        }
    }

    private SSLEngineResult.Status fill(ByteBuf plain, ByteBuf sealed) throws SSLException {
        SSLEngineResult result;
        do {
            result = engine.unwrap(contentOf(sealed), roomOf(plain));
            if (!advance(sealed, plain, result) && result.getStatus() == OK) {
                throw new SSLException("TLS takes no more input: " + result.getHandshakeStatus());
            }
            if (result.getHandshakeStatus() == NEED_WRAP && result.getStatus() == OK) {
                onAnswerDue(result);
            }
        } while (result.getStatus() == OK && sealed.isReadable());
        return result.getStatus();
    }

    /** After the handshake, BoringSSL asks to write only its alert about bad input, and the JDK only a key update. */
    private void onAnswerDue(SSLEngineResult result) throws SSLException {
        if (engine instanceof ReferenceCountedOpenSslEngine) {
            throw new SSLException("a TLS record is damaged");
        }
        if (result.bytesProduced() == 0 && ++keyUpdates > MOST_KEY_UPDATES) {
            throw new SSLException("the other side keeps asking for new TLS keys");
        }
    }

    /** Moves both buffers on by what the engine did, and returns whether it did anything. */
    private static boolean advance(ByteBuf from, ByteBuf to, SSLEngineResult result) {
        from.skipBytes(result.bytesConsumed());
        to.writerIndex(to.writerIndex() + result.bytesProduced());
        return result.bytesConsumed() + result.bytesProduced() > 0;
    }

    private static ByteBuffer contentOf(ByteBuf bytes) {
        return bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
    }

    private static ByteBuffer roomOf(ByteBuf bytes) {
        return bytes.internalNioBuffer(bytes.writerIndex(), bytes.writableBytes());
    }
}
