package braid.simulation;

import braid.host.Connection;
import braid.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** A frontend's end of a {@link SimSocket}. Closing its output closes all of it. */
@SuppressWarnings("FutureReturnValueIgnored")
final class SimChannel extends AbstractChannel implements DuplexChannel {
    private static final ChannelMetadata METADATA = new ChannelMetadata(false);
    private static final UnpooledByteBufAllocator ON_HEAP = new UnpooledByteBufAllocator(false, true);

    /** As if all clients came through one proxy. */
    private static final SocketAddress CLIENT = InetSocketAddress.createUnresolved("client", 0);

    private final ChannelConfig config = new DefaultChannelConfig(this).setAllocator(ON_HEAP);
    private final SimSocket socket;
    private final ArrayDeque<Bytes> unread = new ArrayDeque<>();
    private boolean open = true;
    private boolean hungUp;

    private SimChannel(SimSocket socket) {
        super(null);
        this.socket = socket;
    }

    /** Hands a connection to a frontend, and returns its listener. */
    static Connection.Listener accept(SimEventLoop thread, Connection connection, Consumer<DuplexChannel> frontend) {
        SimChannel channel = new SimChannel(new SimSocket(connection, thread.loop.random()));
        channel.pipeline().addLast(new ChannelInitializer<SimChannel>() {
            @Override
            protected void initChannel(SimChannel registered) {
                frontend.accept(registered);
            }
        });
        thread.register(channel);
        return SimSocket.listener(
                bytes -> {
                    channel.unread.add(bytes);
                    channel.deliver();
                },
                channel.unsafe()::flush,
                reason -> {
                    channel.hungUp = true;
                    channel.deliver();
                    channel.unsafe().flush();
                });
    }

    private void deliver() {
        while (open && config.isAutoRead() && !unread.isEmpty()) {
            pipeline().fireChannelRead(Unpooled.wrappedBuffer(unread.remove().copy()));
            pipeline().fireChannelReadComplete();
        }
        if (hungUp && unread.isEmpty()) {
            unsafe().close(voidPromise());
        }
    }

    @Override
    protected void doBeginRead() {
        if (!unread.isEmpty()) {
            eventLoop().execute(this::deliver);
        }
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer output) {
        while (output.current() instanceof ByteBuf next && (hungUp || socket.isWritable())) {
            socket.send(Bytes.of(ByteBufUtil.getBytes(next)));
            output.remove();
        }
    }

    @Override
    protected void doClose() {
        open = false;
        socket.close();
    }

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected void doBind(SocketAddress address) {
        throw new UnsupportedOperationException();
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                throw new UnsupportedOperationException();
            }
        };
    }

    @Override
    protected boolean isCompatible(EventLoop loop) {
        return loop instanceof SimEventLoop;
    }

    @Override
    protected SocketAddress localAddress0() {
        return CLIENT;
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return CLIENT;
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public boolean isActive() {
        return open;
    }

    @Override
    public boolean isInputShutdown() {
        return !open;
    }

    @Override
    public boolean isOutputShutdown() {
        return !open;
    }

    @Override
    public boolean isShutdown() {
        return !open;
    }

    @Override
    public ChannelFuture shutdownInput() {
        return close();
    }

    @Override
    public ChannelFuture shutdownInput(ChannelPromise promise) {
        return close(promise);
    }

    @Override
    public ChannelFuture shutdownOutput() {
        return close();
    }

    @Override
    public ChannelFuture shutdownOutput(ChannelPromise promise) {
        return close(promise);
    }

    @Override
    public ChannelFuture shutdown() {
        return close();
    }

    @Override
    public ChannelFuture shutdown(ChannelPromise promise) {
        return close(promise);
    }
}
