package braid.replication;

import braid.raft.Entry;
import braid.raft.Parcel;
import braid.replication.ReplicationProtocol.PeerMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * The conversation with one other node, on behalf of every shard that the two share. It drops late and repeated
 * messages, notices lost ones, and knows whether each side hears the other.
 *
 * <p>Silence is counted in this node's own ticks, so a node that was itself paused blames nobody.
 */
final class Peer {
    private static final int HEARTBEAT_TICKS = 4;
    private static final int SILENT_TICKS = 14;
    private static final long MESSAGE_BYTES = 2 << 20;

    /** Hears what becomes of a peer. */
    interface Listener {
        void onRestarted(int node);

        void onUnreachable(int node);

        /** It has become reachable, or there was a gap in its messages. */
        void onMessagesLost(int node);

        void onParcel(int node, Parcel parcel);
    }

    private final int node;
    private final long ownIncarnation;
    private final Transport transport;
    private final Listener listener;
    private List<Parcel> outbox = new ArrayList<>();
    private long outboxBytes;
    private long sent;
    private long token;
    private boolean wanted;
    private boolean heartbeatDue;
    private long greetingsLeft;
    private int ticksSinceSent = HEARTBEAT_TICKS;

    private long incarnation;
    private long received;
    private long echo;
    private boolean wantsUs;
    private boolean reachable;
    private int ticksSinceHeard;

    Peer(int node, long ownIncarnation, Transport transport, Listener listener) {
        this.node = node;
        this.ownIncarnation = ownIncarnation;
        this.transport = transport;
        this.listener = listener;
        this.token = ownIncarnation;
    }

    boolean isReachable() {
        return reachable;
    }

    /** Says whether a replica here needs to know if this node is reachable. */
    void want(boolean isWanted) {
        wanted = isWanted;
        heartbeatDue |= (wanted || wantsUs) && ticksSinceSent >= HEARTBEAT_TICKS;
    }

    void tick() {
        ticksSinceSent = Math.min(ticksSinceSent + 1, HEARTBEAT_TICKS);
        // The answer to a greeting may have gone out before the connection back was up.
        heartbeatDue |= echo != 0 && !reachable && greetingsLeft-- > 0;
        if (echo != 0 && ++ticksSinceHeard >= SILENT_TICKS) {
            lose();
        }
    }

    /** Until the new token comes back, nothing that was already under way can make the node seem alive. */
    void lose() {
        token += 2;
        echo = 0;
        wantsUs = false;
        if (reachable) {
            reachable = false;
            ticksSinceSent = HEARTBEAT_TICKS;
            listener.onUnreachable(node);
        }
    }

    void receive(PeerMessage message) {
        boolean restarted = message.incarnation() != incarnation;
        if (!restarted && message.sequence() <= received) {
            return;
        }
        boolean gap = restarted || message.sequence() != received + 1 || message.token() != echo;
        boolean wasReachable = reachable;
        if (message.token() != echo) {
            heartbeatDue = true;
            greetingsLeft = HEARTBEAT_TICKS;
        }
        incarnation = message.incarnation();
        received = message.sequence();
        echo = message.token();
        wantsUs = message.wanted();
        reachable = message.echo() == token;
        ticksSinceHeard = 0;

        if (restarted) {
            listener.onRestarted(node);
        }
        if (wasReachable && !reachable) {
            listener.onUnreachable(node);
        } else if (reachable && (gap || !wasReachable)) {
            listener.onMessagesLost(node);
        }
        for (Parcel parcel : message.parcels()) {
            listener.onParcel(node, parcel);
        }
    }

    void send(Parcel parcel) {
        long bytes = bytesOf(parcel);
        if (outboxBytes + bytes > MESSAGE_BYTES) {
            flush();
        }
        outbox.add(parcel);
        outboxBytes += bytes;
    }

    void flush() {
        if (heartbeatDue || !outbox.isEmpty()) {
            PeerMessage message = new PeerMessage(ownIncarnation, ++sent, token, echo, wanted, outbox);
            outbox = new ArrayList<>();
            outboxBytes = 0;
            heartbeatDue = false;
            ticksSinceSent = 0;
            transport.send(node, message);
        }
    }

    private static long bytesOf(Parcel parcel) {
        long bytes = 64;
        if (parcel.body() instanceof Parcel.Append append) {
            for (Entry entry : append.entries()) {
                bytes += 32 + entry.payload().length();
            }
        } else if (parcel.body() instanceof Parcel.Install install) {
            bytes += install.checkpoint().state().length();
        }
        return bytes;
    }
}
