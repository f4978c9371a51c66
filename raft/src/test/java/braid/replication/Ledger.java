package braid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.concurrent.CompletableFuture;

/** A state machine whose state is a digest of its entries. It checks the contract of {@link StateMachine} as it goes. */
final class Ledger implements StateMachine {
    final Replica replica;
    long applied;
    int restores;
    boolean removed;
    private final Cluster cluster;
    private final int node;
    private final Loop loop;
    private final History history;
    private long digest;
    private boolean fetching;
    private boolean toldIsLeader;
    private boolean toldInTouch;

    Ledger(Cluster cluster, int node, Replica replica, Checkpoint checkpoint) {
        this.cluster = cluster;
        this.node = node;
        this.replica = replica;
        this.loop = cluster.host(node).loop();
        this.history = cluster.history(replica.shard());
        if (checkpoint != null) {
            load(checkpoint);
        }
    }

    /** Returns whether it has been told that it leads, and still does. */
    boolean leads() {
        return toldIsLeader && replica.isLeader();
    }

    /** Returns whether it has been told that it may serve readers, and still may. */
    boolean serves() {
        return toldInTouch && replica.isInTouch() && replica.isTrusted();
    }

    long propose(Bytes payload) {
        return replica.propose(replica.lastStamp() + 1, payload);
    }

    @Override
    public void apply(Entry entry) {
        if (fetching || removed || entry.index() != applied + 1) {
            throw new AssertionError("Applied out of turn: " + entry + " after " + applied);
        }
        history.onApplied(entry);
        applied++;
        digest = History.digest(digest, entry);
        if (applied % cluster.checkpointEvery == 0) {
            checkpointSoon();
        }
    }

    @Override
    public void onApplied() {}

    @Override
    public void onStatusChanged() {
        toldIsLeader = replica.isLeader();
        toldInTouch = replica.isInTouch();
        cluster.trace(node, cluster.replicas(node).status(replica.shard()));
        if (toldIsLeader) {
            history.onLeading(node, replica.term());
        }
    }

    @Override
    public CompletableFuture<Void> fetch(Checkpoint checkpoint, int fromNode) {
        assertThat(fetching).isFalse();
        fetching = true;
        CompletableFuture<Void> fetched = new CompletableFuture<>();
        loop.schedule(cluster.fetchMicros, () -> {
            if (cluster.host(fromNode).isUp() && loop.random().nextDouble() >= cluster.fetchFailureChance) {
                fetched.complete(null);
            } else {
                fetching = false;
                fetched.completeExceptionally(new BraidException(ErrorCode.UNAVAILABLE, "The source is away."));
            }
        });
        return fetched;
    }

    @Override
    public void restore(Checkpoint checkpoint) {
        assertThat(fetching).isTrue();
        assertThat(checkpoint.index()).isGreaterThan(applied);
        fetching = false;
        restores++;
        load(checkpoint);
    }

    @Override
    public void onRemoved() {
        removed = true;
    }

    private void load(Checkpoint checkpoint) {
        applied = checkpoint.index();
        digest = checkpoint.state().reader().readFixed(8);
        assertThat(digest).as("the state at entry %d", applied).isEqualTo(history.digestAt(applied));
    }

    /** As a real shard does, it saves a state some time after the entry that it belongs to. */
    private void checkpointSoon() {
        long index = applied;
        ByteWriter state = new ByteWriter();
        state.writeFixed(digest, 8);
        state.writeRaw(Bytes.of(new byte[cluster.checkpointBytes]));
        loop.schedule(
                3_000, () -> Futures.whenDone(loop, replica.checkpoint(index, state.view()), done -> {}, no -> {}));
    }
}
