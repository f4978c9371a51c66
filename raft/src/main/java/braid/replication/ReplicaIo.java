package braid.replication;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.raft.Budgets;
import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.raft.Environment;
import braid.raft.HardState;
import braid.raft.Members;
import braid.raft.Raft;
import braid.raft.RaftMessage;
import braid.wire.Since;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries one replica's effects to the node's peers and journal. */
final class ReplicaIo implements Environment {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaIo.class);

    @Since(9)
    private static final int VOUCHING_VERSION = 9;

    /** What only the replica's host can do. */
    interface Owner {
        void fetch(Checkpoint checkpoint, int fromNode);

        int termIdAt(long stamp);

        long coldStartAfter();

        boolean hasNamedFiles();

        void wake();
    }

    private final int shard;
    private final ReplicaEnvironment node;
    private final Footprint footprint;
    private final Owner owner;
    private @Nullable CompletableFuture<?> askedAround;
    private boolean warned;
    private boolean written;

    ReplicaIo(int shard, ReplicaEnvironment node, Footprint footprint, Owner owner) {
        this.shard = shard;
        this.node = node;
        this.footprint = footprint;
        this.owner = owner;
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
    public boolean mayVouch() {
        return node.contacts().version() >= VOUCHING_VERSION;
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
    public boolean isDiskAsSlow(int other) {
        return node.commits().isAtWorstSlow() && node.contacts().get(other).isDiskSlow();
    }

    @Override
    public boolean admitEntries(Members members, long bytes, boolean behind) {
        return node.room().admit(shard, members, bytes, behind);
    }

    @Override
    public void fetch(Checkpoint checkpoint, int fromNode) {
        owner.fetch(checkpoint, fromNode);
    }

    @Override
    public boolean hasNamedFiles() {
        return owner.hasNamedFiles();
    }

    @Override
    public int termIdAt(long stamp) {
        return owner.termIdAt(stamp);
    }

    @Override
    public long coldStartAfter() {
        return owner.coldStartAfter();
    }

    @Override
    public void onOtherHistory(int other, boolean leads) {
        String finding =
                "This data folder and that of node %d have different histories of %s: one went on from older disks."
                        .formatted(other, Words.shards(List.of(shard)));
        if (leads) {
            node.loop()
                    .fail(new BraidException(
                            ErrorCode.WRONG_CLUSTER,
                            finding + " That node leads, and this folder is kept. Get the changes that only it has with"
                                    + " 'braid node salvage FOLDER --table NAME --all', and start on an empty one."));
        } else if (!warned) {
            warned = true;
            LOG.warn("{} One of the two needs an empty folder.", finding);
        }
    }

    @Override
    public boolean mayOutdateOtherCopies() {
        return mayMixMoments(
                "This data folder is newer than the other backups of its restore: it has committed entries of %s that"
                        + " they all lack. Stop all nodes and restore each again, giving this one its backup or an"
                        + " empty folder. To keep its later changes instead, name it again with 'braid node restore"
                        + " --keep-newer', and start it.");
    }

    @Override
    public boolean mayFollowNewerCopies() {
        return mayMixMoments("Other folders of this restore are newer than this one: they have had a later start of %s."
                + " Stop all nodes and restore each again from one backup. To keep their later changes"
                + " instead, name this folder again with 'braid node restore --keep-newer', and start it.");
    }

    private boolean mayMixMoments(String refusal) {
        if (!node.expectsOneMoment().getAsBoolean()) {
            return true;
        }
        node.loop().fail(new BraidException(ErrorCode.CONFLICT, refusal.formatted(Words.shards(List.of(shard)))));
        return false;
    }

    @Override
    public boolean hasAskedAround() {
        if (askedAround == null) {
            askedAround = node.askAround().apply(shard);
            Futures.whenDone(node.loop(), askedAround, asked -> onAskedAround(), node.loop()::fail);
        }
        return askedAround.isDone();
    }

    @Override
    public RandomGenerator random() {
        return node.loop().random();
    }

    @Override
    public Budgets budgets() {
        return node.budgets();
    }

    private void onAskedAround() {
        node.loop().schedule(Raft.LONG_SILENCE_MICROS / 2, () -> askedAround = null);
        owner.wake();
    }

    private void write(Stored record) {
        node.commits().write(record, footprint);
        written = true;
    }
}
