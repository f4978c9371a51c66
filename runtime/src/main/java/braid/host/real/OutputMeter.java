package braid.host.real;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/** Counts what is written to a channel in the budget, until the socket has taken it. Eviction closes the channel. */
public final class OutputMeter extends ChannelOutboundHandlerAdapter {
    /** Netty's record of one write, with its promise and buffer object. */
    private static final int WRITE_OVERHEAD_BYTES = 256;

    private final MemoryBudget.Share unsent;

    /** Makes the handler for one channel. {@code onEvicted} runs just before it is closed. */
    public OutputMeter(MemoryBudget budget, Channel channel, Runnable onEvicted) {
        this.unsent = budget.newShare(channel.eventLoop(), () -> {
                    onEvicted.run();
                    Sockets.closeNow(channel);
                })
                .chargedTo(channel);
        var unused = channel.closeFuture().addListener(closed -> unsent.close());
    }

    @Override
    public void write(ChannelHandlerContext context, Object output, ChannelPromise promise) {
        int bytes = WRITE_OVERHEAD_BYTES + (output instanceof ByteBuf buffer ? buffer.capacity() : 0);
        var unused = context.write(output, promise.unvoid().addListener(written -> unsent.add(-bytes)));
        unsent.add(bytes);
    }
}
