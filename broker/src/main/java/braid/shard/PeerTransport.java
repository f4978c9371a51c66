package braid.shard;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.link.Link;
import braid.peer.Peers;
import braid.replication.Transport;
import braid.wire.Message;

/** Carries the replicas' messages over the node's links. */
final class PeerTransport implements Transport {
    private final Peers peers;
    private int version;

    PeerTransport(Peers peers, Catalog catalog) {
        this.peers = peers;
        this.version = AdoptedVersion.in(catalog);
        catalog.onChange(() -> version = AdoptedVersion.in(catalog));
    }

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
    public int version() {
        return version;
    }

    @Override
    public boolean isArriving(int node) {
        return peers.links().receivesBulkFrom(node);
    }

    @Override
    public boolean answers(int node) {
        return peers.answering().contains(node);
    }

    @Override
    public boolean isGone(int node) {
        return peers.isGone(node);
    }
}
