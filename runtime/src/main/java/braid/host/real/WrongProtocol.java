package braid.host.real;

import braid.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import java.util.function.Predicate;

/**
 * Looks at a caller's first bytes, and tells one who has come with the wrong protocol so in that protocol. The port's
 * own timeout then closes.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The caller is refused, whether or not it hears why.
public final class WrongProtocol extends ChannelInboundHandlerAdapter {
    private final Predicate<ByteBuf> isMistaken;
    private final Bytes refusal;
    private boolean refused;

    public WrongProtocol(Predicate<ByteBuf> isMistaken, Bytes refusal) {
        this.isMistaken = isMistaken;
        this.refusal = refusal;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        ByteBuf in = (ByteBuf) input;
        if (!refused && !isMistaken.test(in)) {
            context.fireChannelRead(in);
            context.pipeline().remove(this);
            return;
        }
        in.release();
        if (!refused) {
            refused = true;
            context.writeAndFlush(Unpooled.wrappedBuffer(refusal.copy()))
                    .addListener(written -> ((DuplexChannel) context.channel()).shutdownOutput());
        }
    }
}
