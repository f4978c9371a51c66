package braid.replication;

import braid.raft.Budgets;
import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.raft.Environment;
import braid.raft.HardState;
import braid.raft.Members;
import braid.raft.Raft;
import braid.raft.RaftMessage;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;

/** Carries one replica's effects to the node's peers and journal. */
final class ReplicaIo implements Environment {
    private final int shard;
    private final ReplicaEnvironment node;
    private final Footprint footprint;
    private final ObjIntConsumer<Checkpoint> fetcher;
    private boolean written;

    ReplicaIo(int shard, ReplicaEnvironment node, Footprint footprint, ObjIntConsumer<Checkpoint> fetcher) {
        this.shard = shard;
        this.node = node;
        this.footprint = footprint;
        this.fetcher = fetcher;
    }

    /** Returns whether anything was written since the last call. */
    boolean takeWritten() {
        boolean was = written;
        written = false;
        return was;
    }

    /** Writes again what the replica still needs from the segments before this one. */
    void copyForward(Raft raft, long segment) {
        writeState(raft.hardState());
        Checkpoint checkpoint = raft.log().checkpoint();
        if (checkpoint != null && footprint.hasCheckpointBefore(segment)) {
            writeCheckpoint(checkpoint, false);
        }
        long through =
                Math.min(footprint.releaseEntriesBefore(segment), raft.log().lastIndex());
        long copied = checkpoint == null ? 0 : checkpoint.index();
        while (copied < through) {
            List<Entry> entries = raft.log().after(copied, budgets().appendBytes());
            write(new Stored.Entries(shard, entries, true, raft.commitIndex()));
            copied += entries.size();
        }
    }

    @Override
    public void send(int to, RaftMessage raftMessage) {
        node.contacts().send(to, raftMessage);
    }

    @Override
    public void sendAtLeisure(int to, RaftMessage raftMessage) {
        node.contacts().get(to).sendAtLeisure(raftMessage, node.loop().nowMicros());
    }

    @Override
    public boolean isReachable(int other) {
        return node.contacts().isReachable(other);
    }

    @Override
    public boolean remembersThisProcess(int other) {
        return node.contacts().remembersThisProcess(other);
    }

    @Override
    public boolean isGone(int other) {
        return node.contacts().isGone(other);
    }

    @Override
    public boolean isWritable(int other) {
        return node.contacts().isWritable(other);
    }

    @Override
    public void writeState(HardState state) {
        write(new Stored.State(shard, state));
    }

    @Override
    public void writeEntries(List<Entry> entries, long commit) {
        write(new Stored.Entries(shard, entries, false, commit));
    }

    @Override
    public void writeCheckpoint(Checkpoint checkpoint, boolean replacesLog) {
        write(new Stored.Saved(shard, checkpoint, replacesLog));
    }

    @Override
    public boolean isDiskStuck() {
        return node.commits().isStuck();
    }

    @Override
    public boolean isDiskFull(int other) {
        return node.contacts().isDiskFull(other);
    }

    @Override
    public boolean admitEntries(Members members, long bytes, boolean behind) {
        return node.room().admit(shard, members, bytes, behind);
    }

    @Override
    public void fetch(Checkpoint checkpoint, int fromNode) {
        fetcher.accept(checkpoint, fromNode);
    }

    @Override
    public RandomGenerator random() {
        return node.loop().random();
    }

    @Override
    public Budgets budgets() {
        return node.budgets();
    }

    private void write(Stored record) {
        node.commits().write(record, footprint);
        written = true;
    }
}
