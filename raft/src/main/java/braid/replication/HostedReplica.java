package braid.replication;

import static braid.model.Invariants.check;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.raft.EntryId;
import braid.raft.HardState;
import braid.raft.Members;
import braid.raft.Raft;
import braid.raft.Role;
import braid.raft.Tombstone;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a {@link Raft} to its {@link StateMachine}. */
final class HostedReplica implements Replica {
    private static final Logger LOG = LoggerFactory.getLogger(HostedReplica.class);
    private static final long LONGEST_PAUSE_MICROS = 5_000_000;
    /** What the state machine was last told. */
    private record Standing(
            long term, int leader, boolean isLeader, boolean trusted, boolean inTouch, Members members) {
        /** Asked in every turn, and much cheaper than making another and comparing the two. */
        boolean holdsFor(Replica replica) {
            return term == replica.term()
                    && leader == replica.leader()
                    && isLeader == replica.isLeader()
                    && trusted == replica.isTrusted()
                    && inTouch == replica.isInTouch()
                    && Objects.equals(members, replica.members());
        }
    }

    private record Confirmation(long term, long round, long index, CompletableFuture<Boolean> result) {}

    private record Fetch(Checkpoint checkpoint, int fromNode) {}

    private final int shard;
    private final ReplicaEnvironment node;
    private final Footprint footprint;
    private final ReplicaIo io;
    private final Raft raft;
    private final StateMachine machine;
    private final Queue<Confirmation> unconfirmed = new ArrayDeque<>();
    /** These have their final index, so that later rounds cannot put them off. */
    private final Queue<Confirmation> confirmed = new ArrayDeque<>();

    private Standing standing;
    private long termFollowed = -1;
    private int leaderFollowed = NO_LEADER;
    private long termLed;
    private long applied;
    private CompletableFuture<?> pause = CompletableFuture.completedFuture(null);

    private final ApplyDelay laziness;
    private boolean awaited;
    private @Nullable Fetch fetchDue;
    private @Nullable CompletableFuture<?> namedFiles;
    /** From the start of a fetch until the state machine has the checkpoint. */
    private boolean installing;

    private boolean touched = true;
    private boolean flushed;
    private boolean syncing;
    private boolean removed;

    HostedReplica(int shard, ReplicaEnvironment node, HardState state, Replay stored, StateMachine.Factory factory) {
        this.shard = shard;
        this.node = node;
        footprint = stored.footprint;
        io = new ReplicaIo(shard, node, footprint, new Requests());
        if (stored.state() == null) {
            io.writeState(state);
        }
        raft = new Raft(shard, node.self(), state, stored.checkpoint(), stored.entries(), io);
        applied = raft.commitIndex();
        raft.onKnownCommitted(stored.commit());
        laziness = new ApplyDelay(node.budgets());
        standing = standing();
        machine = factory.create(this, stored.checkpoint());
    }

    /** Returns the core, to give it an event or a command. */
    Raft touch() {
        touched = true;
        node.wake().run();
        return raft;
    }

    /** Returns the core, to ask it something. */
    Raft raft() {
        return raft;
    }

    /** Returns about how much log lies between two of its checkpoints. */
    long bytesBetweenCheckpoints() {
        Checkpoint last = raft.log().checkpoint();
        return last == null
                ? 0
                : (long) LOG_BYTES_PER_CHECKPOINT_BYTE * last.state().length();
    }

    /** Returns whether a commit may be on no other disk. That lasts until a second voter's joining is committed. */
    boolean isOnlyCopy() {
        return isOnlyVoter(members()) || isOnlyVoter(raft.log().membersAt(raft.commitIndex()));
    }

    private boolean isOnlyVoter(Members members) {
        return members.voters().size() == 1 && members.isVoter(node.self());
    }

    /** Returns how much committed log lies beyond the point at which a checkpoint must have been begun. */
    long overdueBytes() {
        long usual = bytesBetweenCheckpoints() + 2L * node.budgets().appendBytes();
        return Math.max(0, raft.log().bytesSinceCheckpoint(raft.commitIndex()) - usual);
    }

    boolean isInstalling() {
        return installing || fetchDue != null;
    }

    /**
     * Returns whether this replica was made to join and has nothing, though it has since become a voter. The voters
     * that it was told of may be long gone, and it would wait for them for ever.
     */
    boolean hasOutlivedItsInvitation(Members now) {
        return raft.log().lastIndex() == 0
                && !isInstalling()
                && !members().isVoter(node.self())
                && now.isVoter(node.self());
    }

    void flushLog() {
        if (touched) {
            touched = false;
            flushed = true;
            raft.flush();
        }
    }

    boolean isDueToApply() {
        return flushed && !isInstalling() && hasUnapplied() && !mayApplyLater();
    }

    /** Returns whether there is an entry that can be applied now. */
    boolean hasUnapplied() {
        return !removed && pause.isDone() && applied < raft.commitIndex();
    }

    Entry nextEntry() {
        return raft.log().entry(applied + 1);
    }

    /** Safe on another thread while the loop waits. */
    void prepareNext() {
        machine.prepare(nextEntry());
    }

    /** Another replica's entry may have removed this one since it was prepared. */
    void applyNext() {
        if (!removed) {
            machine.apply(nextEntry());
            applied++;
        }
    }

    void endApplying() {
        machine.onApplied();
        if (hasUnapplied()) {
            touch();
        }
    }

    /** Tells the state machine of all else that has happened. Whatever it does in turn waits for the next flush. */
    void flushMachine() {
        if (!flushed || removed) {
            return;
        }
        flushed = false;
        if (fetchDue != null && !installing) {
            startFetch(fetchDue);
        }
        if (!standing.holdsFor(this) && !removed) {
            Standing now = standing();
            if (now.isLeader && now.term != termLed) {
                termLed = now.term;
                node.onElected().run();
                LOG.info("Leading {} in term {}", name(), now.term);
            }
            if (raft.role() != Role.LEADER && leader() != NO_LEADER) {
                termFollowed = now.term;
                leaderFollowed = leader();
            }
            if (now.trusted && !standing.trusted) {
                LOG.info("The replica of {} has caught up", name());
            }
            standing = now;
            machine.onStatusChanged();
        }
        settleConfirmations();
    }

    void onSyncStarted() {
        syncing = io.takeWritten();
        if (syncing) {
            raft.onSyncStarted();
        }
    }

    void onSynced() {
        if (syncing) {
            touch().onSynced();
        }
    }

    /** One that has been removed since the release began must not come back. */
    void copyForward(long segment) {
        if (!removed) {
            io.copyForward(raft, segment);
        }
    }

    /** Stops at once. The state machine keeps its files until {@link #onRemovalSaved}, since a crash would undo this. */
    Tombstone remove() {
        removed = true;
        node.loop().execute(() -> {
            if (!standing.holdsFor(this)) {
                machine.onStatusChanged();
            }
            settleConfirmations();
        });
        return raft.remove();
    }

    void onRemovalSaved() {
        standing = standing();
        machine.onRemoved();
    }

    ReplicaStatus status() {
        Entry last = raft.log().lastEntry();

        return new ReplicaStatus(
                shard,
                raft.role(),
                raft.role() == Role.LEADER ? node.self() : leader(),
                term(),
                isTrusted(),
                isInTouch(),
                members(),
                last.index(),
                last.term(),
                last.stamp(),
                raft.commitIndex(),
                raft.log().entry(raft.commitIndex()).stamp(),
                raft.followers(),
                raft.waitingFor(),
                raft.hardState().blank(),
                raft.log()
                        .entry(hasSureEnd() ? last.index() : raft.commitIndex())
                        .stamp(),
                raft.hardState().doubtful());
    }

    /**
     * Returns whether the log is that of another node's present term, and the rest are no majority without that leader. While
     * it is trusted it votes for no shorter log, and once it has restarted an election takes this replica's vote.
     */
    private boolean hasSureEnd() {
        Members members = members();
        return isTrusted()
                && termFollowed == term()
                && raft.log().lastEntry().term() == term()
                && members.equals(raft.log().membersAt(raft.commitIndex()))
                && members.present().contains(node.self())
                && !members.hasMajority(voter -> voter != node.self() && voter != leaderFollowed);
    }

    @Override
    public int shard() {
        return shard;
    }

    @Override
    public long term() {
        return raft.term();
    }

    @Override
    public boolean isLeader() {
        return raft.leadsFrom(applied);
    }

    @Override
    public int leader() {
        return removed ? NO_LEADER : raft.leader();
    }

    @Override
    public boolean isTrusted() {
        return !removed && raft.isTrusted();
    }

    @Override
    public boolean isInTouch() {
        return !removed && !installing && raft.isInTouch() && !waitsForHungDisk();
    }

    @Override
    public Members members() {
        return raft.members();
    }

    @Override
    public long lastStamp() {
        return raft.log().lastEntry().stamp();
    }

    @Override
    public long unappliedBytes() {
        return raft.log().payloadBytesAfter(applied);
    }

    @Override
    public List<Entry> unapplied() {
        return raft.log().after(Math.max(applied, raft.log().baseIndex()), Long.MAX_VALUE);
    }

    @Override
    public StoredLog wholeLog() {
        List<Entry> entries = raft.log().after(raft.log().checkpointIndex(), Long.MAX_VALUE);
        return new StoredLog(shard, term(), raft.log().checkpoint(), List.copyOf(entries));
    }

    @Override
    public long propose(long stamp, Bytes payload) {
        check(isLeader(), "Only a leader takes proposals", shard);
        check(payload.length() <= MAX_BYTES, "An entry is too large", shard, payload);
        node.commits().onEntriesFrom(node.self());
        return drive(raft -> raft.propose(stamp, payload));
    }

    @Override
    public CompletableFuture<Boolean> confirmLeadership() {
        return confirmThrough(raft.log().lastIndex());
    }

    @Override
    public CompletableFuture<Boolean> confirmCommitted() {
        return confirmThrough(raft.commitIndex());
    }

    private CompletableFuture<Boolean> confirmThrough(long index) {
        if (!isLeader()) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        unconfirmed.add(new Confirmation(term(), drive(Raft::askForConfirmation), index, result));
        return result;
    }

    private void settleConfirmations() {
        while (!unconfirmed.isEmpty()
                && (!leadsFor(unconfirmed.element()) || unconfirmed.element().round <= raft.confirmedRound())) {
            Confirmation next = unconfirmed.remove();
            confirmed.add(
                    new Confirmation(next.term, next.round, Math.max(next.index, raft.confirmedCommit()), next.result));
        }
        for (Confirmation next = confirmed.peek(); next != null; next = confirmed.peek()) {
            boolean leads = leadsFor(next);
            if (leads && next.index > applied) {
                return;
            }
            confirmed.remove().result.complete(leads);
        }
    }

    private boolean leadsFor(Confirmation confirmation) {
        return isLeader() && confirmation.term == term();
    }

    /** Does as {@link #drive}, for a call with no result. */
    void command(Consumer<Raft> command) {
        var unused = drive(raft -> {
            command.accept(raft);
            return true;
        });
    }

    /** Calls Raft, and stops the node if that fails. The caller may be a request, whose boundary would let the node go on. */
    private <T> T drive(Function<Raft, T> call) {
        try {
            return call.apply(touch());
        } catch (RuntimeException bug) {
            node.loop().fail(bug);
            throw bug;
        }
    }

    @Override
    public CompletableFuture<Void> checkpoint(long index, Bytes state) {
        if (removed) {
            return Futures.refused(ErrorCode.CLOSED, "Shard " + shard + " has left this node.");
        }
        command(raft -> raft.checkpoint(index, state));
        return whenSaved();
    }

    @Override
    public void pauseApplying(CompletableFuture<?> until) {
        CompletableFuture<?> over = new CompletableFuture<>();
        Runnable resume = () -> {
            if (over.complete(null) && !removed) {
                touch();
            }
        };
        pause = over;
        limitPause(over, resume);
        Futures.whenDone(node.loop(), until, done -> resume.run(), failed -> resume.run());
    }

    @Override
    public long addressOf(long index) {
        return footprint.addressOf(index);
    }

    @Override
    public CompletableFuture<Void> whenSaved() {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        node.commits().whenDurable(() -> durable.complete(null));
        node.wake().run();
        return durable;
    }

    @Override
    public void wantPromptCommits(boolean wanted) {
        awaited = wanted;
        command(raft -> raft.wantPromptCommits(wanted));
    }

    /** No entry can help a hung disk, so a pause lasts as long as that does. */
    private void limitPause(CompletableFuture<?> over, Runnable resume) {
        node.loop().schedule(LONGEST_PAUSE_MICROS, () -> {
            if (!over.isDone() && !removed && (node.commits().isHung() || isLeftBehindOnFullDisk())) {
                limitPause(over, resume);
            } else {
                resume.run();
            }
        });
    }

    /** It has no readers, and its leader tells it of trims, so nothing waits for its entries. */
    private boolean isLeftBehindOnFullDisk() {
        return node.commits().isFull() && raft.role() == Role.FOLLOWER && leader() != NO_LEADER && !raft.isInTouch();
    }

    /** Its log may keep up, but its readers would get nothing more. */
    private boolean waitsForHungDisk() {
        return !pause.isDone() && node.commits().isHung();
    }

    private boolean mayApplyLater() {
        return !awaited
                && shard >= 0
                && raft.role() == Role.FOLLOWER
                && laziness.mayWait(
                        raft.commitIndex(), unappliedBytes(), node.loop().nowMicros())
                && standing.inTouch
                && standing.holdsFor(this);
    }

    /** Returns whether they are here. A copy that has failed is begun anew. */
    private boolean fetchNamedFiles() {
        if (isInstalling()) {
            return false;
        }
        if (namedFiles == null || namedFiles.isCompletedExceptionally()) {
            namedFiles = machine.fetchNamedFiles();
            if (!namedFiles.isDone()) {
                Futures.whenDone(node.loop(), namedFiles, here -> touch(), refusal -> touch());
            }
        }
        boolean areHere = namedFiles.isDone() && !namedFiles.isCompletedExceptionally();
        if (areHere) {
            namedFiles = null;
        }
        return areHere;
    }

    private void startFetch(Fetch fetch) {
        LOG.info("The replica of {} is catching up from the checkpoint of node {}", name(), fetch.fromNode);
        fetchDue = null;
        installing = true;
        CompletableFuture<Void> fetched = machine.fetch(fetch.checkpoint, fetch.fromNode);
        Futures.whenDone(node.loop(), fetched, done -> onFetched(fetch.checkpoint), this::onFetchFailed);
    }

    /** The state machine may delete the old state's files when it restores, so the journal must be past them first. */
    private void onFetched(Checkpoint checkpoint) {
        if (!removed) {
            touch().onFetched(checkpoint);
            node.commits().whenDurable(() -> restore(checkpoint));
        }
    }

    private void restore(Checkpoint checkpoint) {
        if (!removed) {
            machine.restore(checkpoint);
            applied = checkpoint.index();
            installing = false;
            touch();
        }
    }

    private void onFetchFailed(BraidException cause) {
        LOG.info("Shard {} could not copy a checkpoint, and will try again: {}", shard, cause.getMessage());
        installing = false;
        touch().onFetchFailed();
    }

    private String name() {
        return shard < 0 ? "the catalog" : "shard " + shard;
    }

    private Standing standing() {
        return new Standing(term(), leader(), isLeader(), isTrusted(), isInTouch(), members());
    }

    private final class Requests implements ReplicaIo.Owner {
        @Override
        public void fetch(Checkpoint checkpoint, int fromNode) {
            fetchDue = new Fetch(checkpoint, fromNode);
        }

        /** The log starts, and takes a fetched checkpoint, before the state machine does. */
        @Override
        public int termIdAt(long stamp) {
            return machine == null || applied < raft.log().baseIndex() ? EntryId.UNKNOWN : machine.termIdAt(stamp);
        }

        @Override
        public long coldStartAfter() {
            return machine == null ? 0 : machine.coldStartAfter();
        }

        @Override
        public boolean hasNamedFiles() {
            return fetchNamedFiles();
        }

        @Override
        public void wake() {
            touch();
        }
    }
}
