package braid.replication;

import braid.raft.Parcel;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/** The nodes that this one has had to do with. One that no shard needs any more costs no message. */
final class Peers {
    private final int self;
    private final long incarnation;
    private final Transport transport;
    private final Peer.Listener listener;
    private final Int2ObjectHashMap<Peer> byNode = new Int2ObjectHashMap<>();
    private final IntHashSet needed = new IntHashSet();
    /** A copy to go through, since a peer's news may bring up another peer. */
    private List<Peer> all = List.of();

    Peers(int self, long incarnation, Transport transport, Peer.Listener listener) {
        this.self = self;
        this.incarnation = incarnation;
        this.transport = transport;
        this.listener = listener;
    }

    Peer get(int node) {
        Peer peer = byNode.get(node);
        if (peer == null) {
            peer = new Peer(node, incarnation, transport, listener);
            byNode.put(node, peer);
            all = List.copyOf(byNode.values());
        }
        return peer;
    }

    boolean isReachable(int node) {
        Peer peer = byNode.get(node);
        return peer != null && peer.isReachable();
    }

    boolean isWritable(int node) {
        return transport.isWritable(node);
    }

    void send(int node, Parcel parcel) {
        get(node).send(parcel);
    }

    void lose(int node) {
        Peer peer = byNode.get(node);
        if (peer != null) {
            peer.lose();
        }
    }

    /** Names a node for the next {@link #watchNeeded}. */
    void need(int node) {
        if (node != self) {
            needed.add(node);
        }
    }

    /** Exchanges heartbeats with the nodes named since the last call, and with any that want them. */
    void watchNeeded() {
        needed.forEachInt(this::get);
        all.forEach(peer -> peer.want(needed.contains(peer.node)));
        needed.clear();
    }

    void tick() {
        all.forEach(Peer::tick);
    }

    boolean isHolding() {
        for (Peer peer : all) {
            if (peer.isHolding()) {
                return true;
            }
        }
        return false;
    }

    void hurry() {
        all.forEach(Peer::hurry);
    }

    void flush() {
        all.forEach(Peer::flush);
    }
}
