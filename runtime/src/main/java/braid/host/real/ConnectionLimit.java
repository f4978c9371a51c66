package braid.host.real;

import braid.model.BraidException;
import braid.model.ErrorCode;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the connections of one port, so that nobody can keep others out by merely connecting. Any thread may call.
 *
 * <p>A connection is a stranger until it has shown who it is. Strangers may use the places that are free and some spare
 * ones, and beyond those the one that came first is closed. Only clients count against the limit.
 */
public final class ConnectionLimit {
    /** How many strangers there is room for when clients have every place. */
    static final int SPARE = 256;

    private static final AttributeKey<ConnectionLimit> PORT = AttributeKey.valueOf(ConnectionLimit.class, "port");

    private final int limit;
    private final SocketLimit sockets;
    private final Set<Channel> strangers = new LinkedHashSet<>();
    private final Set<Channel> clients = new HashSet<>();
    private final Set<Channel> lingering = new HashSet<>();
    private final Set<Channel> dialledByFrontends = ConcurrentHashMap.newKeySet();

    public ConnectionLimit(int limit, SocketLimit sockets) {
        this.sockets = sockets;
        this.limit = limit;
    }

    /** Takes in a connection that has just been accepted and registered. */
    public void enter(Channel channel) {
        sockets.addStranger(channel);
        addStranger(channel);
    }

    public SocketLimit sockets() {
        return sockets;
    }

    private synchronized void addStranger(Channel channel) {
        channel.attr(PORT).set(this);
        strangers.add(channel);
        var unused = channel.closeFuture().addListener(closed -> forget(channel));
        if (strangers.size() + clients.size() > limit + SPARE) {
            Channel first = strangers.iterator().next();
            strangers.remove(first);
            Sockets.closeNow(first);
        }
    }

    /** Gives a client its place, or throws {@code OVERLOADED}. {@code what} names the port's connections. */
    public static void seat(Channel channel, String what) {
        ConnectionLimit port = channel.attr(PORT).get();
        if (port != null && !port.take(channel)) {
            throw new BraidException(
                    ErrorCode.OVERLOADED,
                    "This node is at its limit of " + port.describe(what) + ". Try later, or another node.",
                    1000);
        }
    }

    /** Lets a connection stay without a place: another node's, one that counts as its token's, or one that is closing. */
    public static void exempt(Channel channel) {
        ConnectionLimit port = channel.attr(PORT).get();
        if (port != null) {
            port.forget(channel);
        }
    }

    /**
     * Lets a connection stay open though its client has left, and frees its place. While there are as many such
     * connections as places, no new client is seated.
     */
    public static void linger(Channel channel) {
        ConnectionLimit port = channel.attr(PORT).get();
        if (port != null) {
            port.beginLingering(channel);
        }
    }

    /** Notes a connection that one of this node's frontends is making. It needs no place, since its callers have theirs. */
    public void expectFrontend(Channel dialled) {
        sockets.count(dialled);
        dialledByFrontends.add(dialled);
        var unused = dialled.closeFuture().addListener(closed -> dialledByFrontends.remove(dialled));
    }

    private synchronized String describe(String what) {
        return sockets.hasPlaceBeside(clients.size()) ? limit + " " + what : "open files";
    }

    private synchronized boolean take(Channel channel) {
        if (strangers.contains(channel)) {
            if (lingering.contains(channel) && lingering.size() <= limit) {
                sockets.removeStranger(channel);
                return strangers.remove(channel);
            }
            if (clients.size() < limit && lingering.size() < limit && sockets.hasPlaceBeside(clients.size())) {
                clients.add(channel);
            } else if (!isFromFrontend(channel)) {
                return false;
            }
            strangers.remove(channel);
            sockets.removeStranger(channel);
        }
        return true;
    }

    private synchronized void beginLingering(Channel channel) {
        clients.remove(channel);
        if (lingering.add(channel)) {
            var unused = channel.closeFuture().addListener(closed -> endLingering(channel));
        }
    }

    private synchronized void endLingering(Channel channel) {
        lingering.remove(channel);
    }

    private boolean isFromFrontend(Channel accepted) {
        return dialledByFrontends.stream()
                .anyMatch(
                        dialled -> dialled.isActive() && dialled.localAddress().equals(accepted.remoteAddress()));
    }

    private synchronized void forget(Channel channel) {
        sockets.removeStranger(channel);
        strangers.remove(channel);
        clients.remove(channel);
    }
}
