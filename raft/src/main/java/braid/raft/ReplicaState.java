package braid.raft;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.raft.RaftMessage.Answer;
import braid.raft.RaftMessage.Body;
import braid.raft.RaftMessage.Canvass;
import braid.raft.RaftMessage.Detour;
import braid.raft.RaftMessage.Electoral;
import braid.raft.RaftMessage.Inquiry;
import braid.raft.RaftMessage.Outdated;
import braid.raft.RaftMessage.Vote;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * What a replica is and knows whatever its role. Nothing that it says leaves before the state it rests on is durable, except
 * that a stuck disk does not hold up what promises nothing. A term that is too high does no harm. Nor does it hold up a leader
 * whose voters have saved its term.
 */
final class ReplicaState {
    /** Beyond this, messages that wait for a stuck disk are dropped. Those who asked will ask again. */
    private static final int MAX_HELD = 64;

    private record Held(long stateWrites, int node, RaftMessage message) {}

    final int shard;
    final int node;
    final long incarnation;
    final RaftLog log;
    final Environment environment;
    final Budgets budgets;
    final Ancestry ancestry;

    /** Whether a leader has found this log to be of its history, and no other can have begun since. */
    boolean compared;

    /** Whether readers wait here for commits. */
    boolean wantsCommits;
    /** Whether a checkpoint is being copied, during which the log stands still. */
    boolean fetching;
    /** Whether this replica leads in a term that a majority of the others saved before it could. */
    boolean leadsUnsaved;

    private final List<Held> held = new ArrayList<>();
    private HardState state;
    private boolean trusted;
    private long commit;
    private long stateWrites;
    private long stateWritesSaving;
    private long stateWritesSaved;
    private long termSaving;
    private long termSaved;

    ReplicaState(int shard, int node, HardState state, RaftLog log, Environment environment) {
        this.shard = shard;
        this.node = node;
        this.incarnation = environment.random().nextLong() | 1; // Never ANYONE.
        this.log = log;
        this.environment = environment;
        this.budgets = environment.budgets();
        this.ancestry = new Ancestry(this, log);
        this.commit = log.checkpointIndex();
        this.state = state;
        this.termSaved = state.term();
    }

    HardState state() {
        return state;
    }

    long term() {
        return state.term();
    }

    void enterTerm(long term) {
        promise(state.with(term, state.blank(), state.neverLed()));
    }

    boolean isTrusted() {
        return trusted;
    }

    void becomeTrusted() {
        trusted = true;
        ceaseToBeBlank();
        setDoubtful(false);
    }

    /** Nothing waits for this to be saved: the journal ends in doubt until then, and a doubt that lasts too long loses nothing. */
    void setDoubtful(boolean doubtful) {
        if (state.doubtful() != doubtful) {
            state = state.withDoubtful(doubtful);
            environment.writeState(state);
        }
    }

    void ceaseToBeTrusted() {
        trusted = false;
    }

    /** Makes this like a replica that was made empty in a term, and has since copied its log. */
    void becomeBlank(long term) {
        trusted = false;
        promise(state.with(term, true, false));
    }

    void ceaseToBeBlank() {
        if (state.blank()) {
            promise(state.with(term(), false, state.neverLed()));
        }
    }

    void becomeCopied() {
        state = state.withCopied(true);
        environment.writeState(state);
    }

    /** The log must by now have the entry that says whether the copy was a restore. */
    void ceaseToBeCopied() {
        if (state.copied()) {
            promise(state.withCopied(false));
        }
    }

    void onKnownToHaveBeenLed() {
        if (state.neverLed()) {
            state = state.with(term(), state.blank(), false);
            environment.writeState(state);
        }
    }

    boolean mayFound() {
        return state.neverLed() && log.lastIndex() == 0;
    }

    long commit() {
        return commit;
    }

    void commitThrough(long index) {
        commit = Math.max(commit, index);
    }

    Members members() {
        return log.members();
    }

    /** Tells of this log, or of a removed predecessor's while that went further, so that a removal forgets nothing. */
    Answer answer() {
        Tombstone before = state.predecessor();
        return !trusted && before != null && before.answer().last().isAfter(log.last())
                ? before.answer().untrusted(commit)
                : new Answer(
                        members(),
                        log.last(),
                        commit,
                        trusted,
                        log.membersIndex(),
                        state.copied() ? coldStartAfter() : 0);
    }

    private long coldStartAfter() {
        return log.termStartsAfter(log.baseIndex()).stream()
                .filter(index -> requireNonNull(log.entry(index).termStart()).cold())
                .mapToLong(index -> log.entry(index - 1).stamp())
                .max()
                .orElseGet(environment::coldStartAfter);
    }

    Tombstone tombstone() {
        Answer last = answer();
        return new Tombstone(term(), last.untrusted(last.commit()));
    }

    boolean reaches(int other) {
        return other == node || environment.isReachable(other);
    }

    void append(List<Entry> entries) {
        check(entries.get(0).index() > commit, "A committed entry would be replaced", shard, entries.get(0), commit);
        log.append(entries);
        environment.writeEntries(entries, commit);
    }

    void checkpoint(long index, Bytes machineState) {
        check(index <= commit, "A checkpoint is ahead of the commit index", shard, index);
        if (index > 0 && index >= log.checkpointIndex()) {
            environment.writeCheckpoint(log.takeCheckpoint(index, machineState), false);
        }
    }

    /** Takes a fetched checkpoint in place of the log. */
    void install(Checkpoint checkpoint) {
        fetching = false;
        log.replaceBy(checkpoint, commit);
        commitThrough(checkpoint.index());
        environment.writeCheckpoint(checkpoint, true);
    }

    void send(int to, long toIncarnation, Body body) {
        RaftMessage message = new RaftMessage(shard, term(), incarnation, toIncarnation, body);
        if (isStateSaved() || leadsUnsaved || (promisesNothing(body) && maySpeakUnsaved())) {
            dispatch(to, message);
        } else if (held.size() < MAX_HELD) {
            held.add(new Held(stateWrites, to, message));
        }
    }

    /** Asks for a vote without waiting for the disk. This replica's own must then count as unsaved. */
    void canvassUnsaved(int voter, Canvass canvass) {
        dispatch(voter, new RaftMessage(shard, term(), incarnation, RaftMessage.ANYONE, canvass));
    }

    void sendAtLeisure(int to, long toIncarnation, Body body) {
        if (isStateSaved()) {
            environment.sendAtLeisure(to, new RaftMessage(shard, term(), incarnation, toIncarnation, body));
        } else {
            send(to, toIncarnation, body);
        }
    }

    boolean isStateSaved() {
        return stateWritesSaved == stateWrites;
    }

    void onSyncStarted() {
        stateWritesSaving = stateWrites;
        termSaving = term();
        log.onSyncStarted();
    }

    void onSynced() {
        stateWritesSaved = stateWritesSaving;
        termSaved = Math.max(termSaved, termSaving);
        log.onSynced();
        while (!held.isEmpty() && held.get(0).stateWrites <= stateWritesSaved) {
            Held next = held.remove(0);
            dispatch(next.node, next.message);
        }
    }

    /** Says nothing more until the next sync, since the disk may not yet have all that this replica started from. */
    void holdUntilSaved() {
        promise(state);
    }

    /** News of an era makes others give up their logs, so that always waits. */
    boolean maySpeakUnsaved() {
        return environment.isDiskStuck() && Eras.of(term()) == Eras.of(termSaved);
    }

    /** Returns the end of all that this replica may have acknowledged. */
    LogPosition lastSaved() {
        return log.position(Math.max(log.savedIndex(), commit));
    }

    private static boolean promisesNothing(Body body) {
        return body instanceof Inquiry
                || body instanceof Answer
                || body instanceof Outdated
                || (body instanceof Vote vote && vote.unsaved());
    }

    private void dispatch(int to, RaftMessage message) {
        if (reaches(to) || !(message.body() instanceof Electoral content)) {
            environment.send(to, message);
            return;
        }
        for (int via : members().all()) {
            if (via != node && reaches(via)) {
                environment.send(via, message.with(new Detour(node, to, content)));
            }
        }
    }

    private void promise(HardState next) {
        state = next;
        stateWrites++;
        environment.writeState(next);
    }
}
