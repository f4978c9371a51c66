package braid.host.real;

import braid.model.BraidException;
import braid.model.ErrorCode;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import org.jspecify.annotations.Nullable;

/** Netty's best transport on this machine: epoll where its library loads, and NIO elsewhere. */
public final class Sockets {
    private static final boolean EPOLL = Epoll.isAvailable();

    private Sockets() {}

    public static IoHandlerFactory ioHandlers() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static SocketChannel newChannel() {
        return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    public static ServerSocketChannel newServerChannel() {
        return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    /** Returns a channel's socket if bytes may go straight to it, as they may while it has no handler such as TLS. */
    static @Nullable FileDescriptor bare(SocketChannel channel) {
        return channel instanceof EpollSocketChannel epoll && channel.pipeline().first() == null ? epoll.fd() : null;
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
}
