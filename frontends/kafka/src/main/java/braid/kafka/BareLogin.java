package braid.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;

/**
 * After the first version of SaslHandshake, a client sends its password in a bare frame, and expects an empty one or a closed
 * connection. This gives that frame the header of a SaslAuthenticate request, and translates the answer.
 */
final class BareLogin extends ChannelDuplexHandler {
    private static final short KEY = new SaslAuthenticateRequestData().apiKey();

    /** The key, the version, the correlation id, an empty client id, and the length of the password's message. */
    private static final int ADDED_BYTES = 3 * Short.BYTES + 2 * Integer.BYTES;

    private final ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
    private final KafkaConnection connection;

    private BareLogin(KafkaConnection connection) {
        this.connection = connection;
    }

    static void expectOn(KafkaConnection connection) {
        ChannelPipeline pipeline = connection.channel.pipeline();
        ChannelHandlerContext last = pipeline.context(connection);
        if (last != null) { // The connection may have closed.
            pipeline.addBefore(last.name(), "bare login", new BareLogin(connection));
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        ByteBuf in = (ByteBuf) input;
        while (length.hasRemaining() && in.isReadable()) {
            if (!length.put(in.readByte()).hasRemaining()) {
                context.fireChannelRead(Unpooled.buffer()
                        .writeInt(length.getInt(0) + ADDED_BYTES)
                        .writeShort(KEY)
                        .writeZero(2 * Short.BYTES + Integer.BYTES)
                        .writeInt(length.getInt(0)));
            }
        }
        context.fireChannelRead(in);
    }

    @Override
    public void write(ChannelHandlerContext context, Object reply, ChannelPromise written) {
        if (length.hasRemaining()) { // The answer to the handshake.
            var unused = context.write(reply, written);
            return;
        }
        ReferenceCountUtil.release(reply);
        var unused = connection.login.isDone() ? context.write(Unpooled.copyInt(0), written) : context.close(written);
        context.pipeline().remove(this);
    }
}
