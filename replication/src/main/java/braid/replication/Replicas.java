package braid.replication;

import braid.host.Host;
import braid.raft.Members;
import braid.wire.Message;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All replicas of one node. Only the signatures are here so far. */
public final class Replicas {
    private Replicas() {}

    /** Replays the journal and starts every stored replica, untrusted. Blocks. */
    public static Replicas open(Host host, int self, Transport transport, StateMachine.Factory factory)
            throws IOException {
        return new Replicas();
    }

    public void onMessage(int fromNode, Message message) {}

    public void onPeerLost(int node) {}

    public void ensure(int shard, Members members, boolean neverLed) {}

    public void remove(int shard) {}

    public List<Integer> shards() {
        return List.of();
    }

    public @Nullable ReplicaStatus status(int shard) {
        return null;
    }

    public boolean isDiskFull() {
        return false;
    }

    public void transferLeadership(int shard, int node) {}

    public void changeMembers(int shard, List<Integer> voters) {}

    public void forceRecover(int shard, List<Integer> voters) {}
}
