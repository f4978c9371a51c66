package braid.shard;

import braid.link.Link;
import braid.peer.Peers;
import braid.replication.Transport;
import braid.wire.Message;

/** Carries the replicas' messages over the node's links. */
record PeerTransport(Peers peers) implements Transport {
    @Override
    public void send(int node, Message message) {
        peers.send(node, message);
    }

    @Override
    public boolean isWritable(int node) {
        Link link = peers.to(node);
        return link != null && link.isWritable();
    }

    @Override
    public boolean isArriving(int node) {
        return peers.links().receivesBulkFrom(node);
    }

    @Override
    public boolean isGone(int node) {
        return peers.isGone(node);
    }
}
