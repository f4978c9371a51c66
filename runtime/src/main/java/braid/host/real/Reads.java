package braid.host.real;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Has Netty read every socket into a {@link LentBuffer}. */
final class Reads extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int READS_PER_TURN = 4;

    private final LentBuffer buffer;

    Reads(LentBuffer buffer) {
        super(READS_PER_TURN);
        this.buffer = buffer;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return LentBuffer.BYTES;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator pool) {
                return buffer.borrow();
            }
        };
    }
}
