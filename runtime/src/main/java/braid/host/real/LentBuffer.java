package braid.host.real;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** A buffer that the sockets of a thread use in turn. Taking one from Netty's pool costs as much as a socket call. */
final class LentBuffer {
    /** Larger than a tick's traffic, because what does not fit costs a second system call. */
    static final int BYTES = 256 << 10;

    private @Nullable ByteBuf buffer;

    /** Returns the buffer empty, to be released after use. One that was kept, as for a full socket, is left to its keeper. */
    ByteBuf borrow() {
        if (buffer == null || buffer.refCnt() > 1) {
            free();
            buffer = PooledByteBufAllocator.DEFAULT.directBuffer(BYTES);
        }
        return buffer.clear().retain();
    }

    void free() {
        if (buffer != null) {
            buffer.release();
            buffer = null;
        }
    }
}
