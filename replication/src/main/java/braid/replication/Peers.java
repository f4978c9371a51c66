package braid.replication;

import braid.raft.Parcel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The nodes that this one has had to do with. One that no shard needs any more costs no message. */
final class Peers {
    private final int self;
    private final long incarnation;
    private final Transport transport;
    private final Peer.Listener listener;
    private final Map<Integer, Peer> byNode = new TreeMap<>();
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

    /** Exchanges heartbeats with these nodes, and with any that want them. */
    void watch(Set<Integer> nodes) {
        nodes.stream().filter(node -> node != self).forEach(this::get);
        byNode.forEach((node, peer) -> peer.want(nodes.contains(node)));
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
