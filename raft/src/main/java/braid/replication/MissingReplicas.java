package braid.replication;

import braid.raft.HardState;
import braid.raft.RaftMessage;
import braid.raft.Tombstone;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/**
 * Speaks for the shards of which this node has no replica. Only the catalog or a leader's invitation makes one; a
 * request for a term or a vote never does.
 */
final class MissingReplicas {
    private final ReplicaEnvironment node;
    private final BiConsumer<Integer, HardState> start;
    private final Map<Integer, Tombstone> tombstones = new TreeMap<>();
    /** Shards whose old files are still there, so that a new replica must wait. */
    private final Set<Integer> burying = new TreeSet<>();

    private final Map<Integer, HardState> waitingToStart = new TreeMap<>();
    /** Drawn again at each removal, so that an invitation from before it brings nothing back. */
    private long incarnation;

    private IntPredicate isRetired = shard -> false;

    MissingReplicas(ReplicaEnvironment node, BiConsumer<Integer, HardState> start) {
        this.node = node;
        this.start = start;
        this.incarnation = node.loop().random().nextLong() | 1;
    }

    void ignore(IntPredicate retired) {
        isRetired = retired;
    }

    void remember(int shard, Tombstone tombstone) {
        tombstones.put(shard, tombstone);
    }

    List<Integer> removedShards() {
        return List.copyOf(tombstones.keySet());
    }

    void bury(int shard, Tombstone tombstone, Runnable deleteFiles) {
        remember(shard, tombstone);
        write(shard, tombstone);
        burying.add(shard);
        incarnation = node.loop().random().nextLong() | 1;
        node.commits().whenDurable(() -> {
            deleteFiles.run();
            burying.remove(shard);
            HardState next = waitingToStart.remove(shard);
            if (next != null) {
                create(shard, next);
            }
        });
        node.wake().run();
    }

    void create(int shard, HardState state) {
        if (burying.contains(shard)) {
            waitingToStart.putIfAbsent(shard, state);
            return;
        }
        Tombstone last = tombstones.remove(shard);
        start.accept(shard, last == null ? state : state.after(last));
    }

    void cancelCreation(int shard) {
        waitingToStart.remove(shard);
    }

    void receive(int from, RaftMessage raftMessage) {
        int shard = raftMessage.shard();
        if (burying.contains(shard) || isRetired.test(shard)) {
            return;
        }
        Tombstone tombstone = tombstones.get(shard);
        long term = tombstone == null ? 0 : tombstone.term();
        RaftMessage.Body body = raftMessage.body();
        if (body instanceof RaftMessage.Inquiry && tombstone != null) {
            reply(from, raftMessage, term, tombstone.answer());
        } else if (body instanceof RaftMessage.Append) {
            reply(from, raftMessage, Math.max(term, raftMessage.term()), new RaftMessage.Absent());
        } else if (body instanceof RaftMessage.Invite invite && raftMessage.to() == incarnation) {
            create(shard, HardState.blank(raftMessage.term(), false, invite.members()));
        }
    }

    void copyForward() {
        tombstones.forEach(this::write);
    }

    private void write(int shard, Tombstone tombstone) {
        node.commits().write(new Stored.Removed(shard, tombstone), new Footprint());
    }

    private void reply(int to, RaftMessage request, long term, RaftMessage.Body body) {
        node.contacts().send(to, new RaftMessage(request.shard(), term, incarnation, request.from(), body));
    }
}
