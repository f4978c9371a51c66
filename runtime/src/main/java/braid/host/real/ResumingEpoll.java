package braid.host.real;

import braid.link.X;
import io.netty.channel.ChannelException;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Works round a bug of Netty 4.2.21. It takes a socket out of epoll once it awaits nothing of it, as after a half-close, and
 * then fails to await anything again, such as room to write. So such a socket is registered anew.
 */
final class ResumingEpoll implements IoHandler {
    private final IoHandler epoll;
 private String kind;

    private ResumingEpoll(IoHandler epoll) {
        this.epoll = epoll;
    }

    static IoHandlerFactory newFactory() {
        return executor -> new ResumingEpoll(EpollIoHandler.newFactory().newHandler(executor));
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(handle, epoll.register(handle));
    }

    @Override
    public void initialize() {
        epoll.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        if (kind == null) { String n = Thread.currentThread().getName(); kind = n.startsWith("node") ? "spin" : n.startsWith("sockets") ? "sspin" : "cspin"; }
        long spin = X.get(kind, 0) * 1000;
        if (spin > 0 && context.canBlock()) {
            long end = System.nanoTime() + spin;
            IoHandlerContext never = new IoHandlerContext() {
                public boolean canBlock() { return false; }
                public long delayNanos(long now) { return 0; }
                public long deadlineNanos() { return context.deadlineNanos(); }
            };
            while (System.nanoTime() < end) {
                int n = epoll.run(never);
                if (n > 0 || !context.canBlock()) return n;
            }
        }
        return epoll.run(context);
    }

    @Override
    public void wakeup() {
        epoll.wakeup();
    }

    @Override
    public void prepareToDestroy() {
        epoll.prepareToDestroy();
    }

    @Override
    public void destroy() {
        epoll.destroy();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return epoll.isCompatible(type);
    }

    private final class Registration implements IoRegistration {
        private final IoHandle handle;
        private volatile IoRegistration present;
        private boolean awaitsNothing;

        Registration(IoHandle handle, IoRegistration first) {
            this.handle = handle;
            this.present = first;
        }

        @Override
        public synchronized long submit(IoOps ops) {
            boolean wasOut = awaitsNothing;
            awaitsNothing = EpollIoOps.NONE.equals(ops);
            if (wasOut && awaitsNothing) {
                return 0;
            }
            if (wasOut && present.cancel()) {
                try {
                    present = epoll.register(handle);
                } catch (Exception e) {
                    throw new ChannelException(e);
                }
            }
            return present.submit(ops);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's interface has it so.
        public <T> T attachment() {
            return present.attachment();
        }

        @Override
        public boolean isValid() {
            return present.isValid();
        }

        @Override
        public boolean cancel() {
            return present.cancel();
        }
    }
}
