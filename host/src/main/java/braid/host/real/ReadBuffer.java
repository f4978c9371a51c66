package braid.host.real;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** The one buffer that all sockets of a thread are read into. Taking one from Netty's pool costs as much as the read. */
final class ReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
    /** Larger than a tick's traffic, because a read that fills its buffer costs a second system call. */
    private static final int BYTES = 256 << 10;

    private static final int READS_PER_TURN = 4;

    private @Nullable ByteBuf buffer;

    ReadBuffer() {
        super(READS_PER_TURN);
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return BYTES;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator pool) {
                return lend(pool);
            }
        };
    }

    void release() {
        if (buffer != null) {
            buffer.release();
            buffer = null;
        }
    }

    /** TLS keeps a buffer that ends within a record. That one is left to it. */
    private ByteBuf lend(ByteBufAllocator pool) {
        if (buffer == null || buffer.refCnt() > 1) {
            release();
            buffer = pool.ioBuffer(BYTES);
        }
        return buffer.clear().retain();
    }
}
