package braid.host.real;

import braid.model.FairShare;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Counts the sockets of all of a node's ports against the process's limit of open files, so that some are always left for
 * the disk and for dialling other nodes. Any thread may call.
 */
public final class SocketLimit {
    private static final int MOST_RESERVED = 4096;

    private final long capacity;

    /** For connections that are being accepted while strangers are closed for them. As many are kept for strangers. */
    private final long slack;

    private final Set<Channel> strangers = new LinkedHashSet<>();
    private long open;

    SocketLimit(long openFiles) {
        this.capacity = openFiles - Math.min(MOST_RESERVED, openFiles / 4);
        this.slack = Math.min(ConnectionLimit.SPARE, capacity / 16);
    }

    public static SocketLimit ofProcess() {
        long openFiles = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : 0;
        return openFiles > 0 ? new SocketLimit(openFiles) : unlimited();
    }

    static SocketLimit unlimited() {
        return new SocketLimit(Integer.MAX_VALUE);
    }

    /** Returns how many sockets there are for clients and nodes that have shown who they are. */
    public long places() {
        return capacity - 2 * slack;
    }

    /** Counts a socket that has been accepted and not yet registered. If there is no room, closes it and returns false. */
    public synchronized boolean admit(Channel accepted) {
        if (open >= capacity) {
            accepted.unsafe().closeForcibly();
            return false;
        }
        count(accepted);
        return true;
    }

    synchronized void count(Channel channel) {
        open++;
        var unused = channel.closeFuture().addListener(closed -> forget(channel));
    }

    /** Once sockets are short, closes the stranger of any port that came first. */
    void addStranger(Channel channel) {
        Channel first;
        synchronized (this) {
            strangers.add(channel);
            if (open <= capacity - slack) {
                return;
            }
            first = strangers.iterator().next();
            strangers.remove(first);
        }
        Sockets.closeNow(first); // Outside the lock, since its listeners take that of its port.
    }

    synchronized void removeStranger(Channel channel) {
        strangers.remove(channel);
    }

    /** Returns whether a port with so many clients may have another. It leaves the other ports their share. */
    synchronized boolean hasPlaceBeside(int clients) {
        return FairShare.admits(clients, places() - (open - strangers.size()));
    }

    private synchronized void forget(Channel channel) {
        open--;
        strangers.remove(channel);
    }
}
