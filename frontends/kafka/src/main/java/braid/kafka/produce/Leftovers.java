package braid.kafka.produce;

import braid.host.real.ConnectionLimit;
import braid.host.real.FrameReader;
import braid.host.real.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator.DelegatingHandle;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.util.UncheckedBooleanSupplier;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Keeps in its socket what a producer with acks=0 has left behind, until the node has room for it.
 *
 * <p>Once a client has closed, Netty's epoll transport reads on to the end whatever {@code autoRead} says. That suits a client
 * that awaits answers: it will send its writes again, so its close must be seen at once. One with acks=0 will not, and a flood of
 * them would be evicted. So Netty's read is made to find nothing, and the rest is read here whenever more is asked for.
 */
public final class Leftovers {
    private final Channel channel;
    private final FrameReader frames;

    // Only the socket's thread writes these.
    private volatile boolean hasWritten;
    private volatile boolean wantsAnswers;
    private volatile boolean heldBack;

    public Leftovers(Channel channel, FrameReader frames) {
        this.channel = channel;
        this.frames = frames;
    }

    /** To be called on the socket's thread, with each whole write. */
    public void onWrite(ByteBuffer request) {
        if (!wantsAnswers && !WriteHead.hasNoAcks(request)) {
            wantsAnswers = true;
        }
        hasWritten = true;
    }

    /** Returns whether the client has written, and only with acks=0. */
    public boolean mustBeSaved() {
        return hasWritten && !wantsAnswers;
    }

    /** Returns whether a read was held back, which shows that the client has closed. */
    public boolean wereHeldBack() {
        return heldBack;
    }

    @SuppressWarnings("deprecation") // Netty's own interface returns the deprecated type.
    public RecvByteBufAllocator pace(RecvByteBufAllocator reads) {
        return () -> new PacedReads((ExtendedHandle) reads.newHandle());
    }

    private boolean mayWait() {
        return hasWritten ? !wantsAnswers : WriteHead.hasNoAcks(ByteBuffer.wrap(frames.peek(WriteHead.BYTES)));
    }

    /** Reads one buffer for each request, where Netty would read on to the end. */
    private final class LaterReads extends ChannelOutboundHandlerAdapter {
        private final ExtendedHandle reads;
        private boolean scheduled;

        LaterReads(ExtendedHandle reads) {
            this.reads = reads;
        }

        @Override
        public void read(ChannelHandlerContext context) {
            if (!scheduled) {
                scheduled = true;
                channel.eventLoop().execute(this::readOnce);
            }
        }

        private void readOnce() {
            if (!channel.isOpen()) {
                return;
            }
            ByteBuf input = reads.allocate(channel.alloc());
            if (fill(input)) {
                channel.pipeline().fireChannelRead(input);
                scheduled = false;
                channel.pipeline().fireChannelReadComplete(); // This asks for more, if there is room.
            } else {
                input.release();
                Sockets.closeNow(channel);
            }
        }

        /** Nothing is on its way any more, so an empty socket has ended. */
        private boolean fill(ByteBuf input) {
            try {
                return Sockets.readNow(channel, input);
            } catch (IOException reset) {
                return false;
            }
        }
    }

    private final class PacedReads extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle reads;
        private boolean isFirstOfRound;
        private boolean findsNothing;

        PacedReads(ExtendedHandle reads) {
            super(reads);
            this.reads = reads;
        }

        @Override
        public void reset(ChannelConfig of) {
            isFirstOfRound = true;
            reads.reset(of);
        }

        /** A round's first read may be one that TLS has asked for. Without {@code autoRead}, only a close brings a second. */
        @Override
        public ByteBuf allocate(ByteBufAllocator pool) {
            findsNothing = !isFirstOfRound && !channel.config().isAutoRead() && mayWait();
            isFirstOfRound = false;
            if (findsNothing && !heldBack) {
                heldBack = true;
                ConnectionLimit.linger(channel);
                channel.pipeline().addFirst(new LaterReads(reads));
            }
            return findsNothing ? pool.ioBuffer(0) : reads.allocate(pool);
        }

        /** Netty would take a read into no room for the end of the input. */
        @Override
        public int lastBytesRead() {
            return findsNothing ? 0 : reads.lastBytesRead();
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
            return reads.continueReading(mayHaveMore);
        }
    }
}
