package braid.host.real;

import braid.model.BraidException;
import braid.model.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.handler.codec.CodecException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** Netty's best transport on this machine: epoll where its library loads, and NIO elsewhere. */
public final class Sockets {
    private static final boolean EPOLL = Epoll.isAvailable();

    private static final int PROBE_AFTER_SECONDS = 20;
    private static final int PROBES_APART_SECONDS = 5;
    private static final int PROBES = 4;

    private Sockets() {}

    public static IoHandlerFactory ioHandlers() {
        return EPOLL ? ResumingEpoll.newFactory() : NioIoHandler.newFactory();
    }

    public static SocketChannel newChannel() {
        return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    public static ServerSocketChannel newServerChannel() {
        return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    /** Has the kernel close a quiet connection 40 s after its other host has vanished. By default it takes two hours. */
    public static void keepAlive(SocketChannel channel) {
        ChannelConfig config = channel.config();
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        config.setOption(
                EPOLL ? EpollChannelOption.TCP_KEEPIDLE : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                PROBE_AFTER_SECONDS);
        config.setOption(
                EPOLL ? EpollChannelOption.TCP_KEEPINTVL : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
                PROBES_APART_SECONDS);
        config.setOption(
                EPOLL ? EpollChannelOption.TCP_KEEPCNT : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
                PROBES);
    }

    /**
     * Has Linux acknowledge every second message of a busy connection, as it does where messages are answered. Pages and entries
     * go only one way, and each would cost a packet back. Linux forgets this in a pause, so call it again now and then.
     */
    static void delayAcks(SocketChannel channel) {
        try {
            if (channel instanceof EpollSocketChannel epoll && epoll.isOpen()) {
                epoll.config().setTcpQuickAck(false);
            }
        } catch (ChannelException unsupported) {
            // The connection works as well without.
        }
    }

    /** Closes a channel and frees its unsent output. A usual close under TLS keeps that for seconds, to say goodbye. */
    public static void closeNow(Channel channel) {
        ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
        var unused = tls == null ? channel.close() : tls.close();
    }

    /** Reads an open epoll channel's socket into a direct buffer, on its thread. Returns whether anything came. */
    public static boolean readNow(Channel channel, ByteBuf into) throws IOException {
        ByteBuffer room = into.nioBuffer(into.writerIndex(), into.writableBytes());
        int count = ((EpollSocketChannel) channel).fd().read(room, room.position(), room.limit());
        into.writerIndex(into.writerIndex() + Math.max(0, count));
        return count > 0;
    }

    /** Returns a channel's socket if bytes may go straight to it, as they may while no handler waits for them. */
    static @Nullable FileDescriptor bare(SocketChannel channel) {
        boolean handled = channel.pipeline().get(ChannelOutboundHandler.class) != null;
        return channel instanceof EpollSocketChannel epoll && !handled ? epoll.fd() : null;
    }

    /** Explains why a port could not be opened. */
    public static BraidException cannotListen(Address address, Throwable cause) {
        String reason = String.valueOf(cause.getMessage());
        if (reason.contains("already in use")) {
            return new BraidException(
                    ErrorCode.PORT_IN_USE,
                    "Cannot listen on " + address + ": the port is in use. Stop what uses it, or choose another.");
        }
        return new BraidException(
                ErrorCode.INVALID_ARGUMENT,
                "Cannot listen on " + address + " (" + reason + "). Choose an address of this machine.");
    }

    /** Returns whether what a pipeline has caught is a broken connection or bytes that cannot be decoded, and no bug. */
    public static boolean isOtherSidesFault(Throwable caught) {
        return caught instanceof IOException
                || caught instanceof UncheckedIOException
                || caught instanceof ChannelException
                || caught instanceof CodecException;
    }
}
