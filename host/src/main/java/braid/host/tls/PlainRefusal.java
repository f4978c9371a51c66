package braid.host.tls;

import braid.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;

/** Sits below TLS, and tells a caller who does not speak it so in its own protocol. TLS's timeout then closes. */
@SuppressWarnings("FutureReturnValueIgnored") // The caller is refused, whether or not it hears why.
final class PlainRefusal extends ChannelInboundHandlerAdapter {
    private static final byte HANDSHAKE_RECORD = 22;

    private final Bytes refusal;
    private boolean refused;

    PlainRefusal(Bytes refusal) {
        this.refusal = refusal;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        ByteBuf in = (ByteBuf) input;
        if (!refused && in.getByte(in.readerIndex()) == HANDSHAKE_RECORD) {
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
