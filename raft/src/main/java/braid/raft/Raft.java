package braid.raft;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.raft.RaftMessage.Ack;
import braid.raft.RaftMessage.Answer;
import braid.raft.RaftMessage.Append;
import braid.raft.RaftMessage.Body;
import braid.raft.RaftMessage.Canvass;
import braid.raft.RaftMessage.Compared;
import braid.raft.RaftMessage.Confirm;
import braid.raft.RaftMessage.Confirmed;
import braid.raft.RaftMessage.EraBegan;
import braid.raft.RaftMessage.Inquiry;
import braid.raft.RaftMessage.Install;
import braid.raft.RaftMessage.Missing;
import braid.raft.RaftMessage.Outdated;
import braid.raft.RaftMessage.Resign;
import braid.raft.RaftMessage.TakeOver;
import braid.raft.RaftMessage.Vote;
import braid.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one shard, for one incarnation. Its owner reports events, calls {@link #tick} every {@link
 * #TICK_MICROS}, calls {@link #flush} after any run of calls, and then applies entries up to {@link #commitIndex}.
 *
 * <pre>
 * inquiring -> follower    enough members have told their terms                 TermInquiry
 * follower  -> candidate   it has no leader and won a trial, or was handed to   Election
 * candidate -> leader      a trusted majority voted for it, or every voter did  Ballot
 * any       -> follower    a higher term; or a leader cannot reach a majority
 * any       -> inquiring   a forced recovery kept all of its log; or it is set aside, and then asks nobody
 * untrusted -> trusted     it saved the leader's whole log, or became leader    Following, Progress
 * </pre>
 */
public final class Raft {
    public static final int NO_LEADER = -1;
    public static final long TICK_MICROS = 50_000;

    /** In this long a silence, an operator may have given a replica up. */
    public static final long LONG_SILENCE_MICROS = 2_000_000;

    private final ReplicaState self;
    private final RaftLog log;
    private final AbsenceDetector rollCall;
    private @Nullable TermInquiry inquiry;
    /** Null exactly while there is an inquiry. */
    private @Nullable Election election;

    private Following following;
    private @Nullable Leadership leadership;
    private List<Integer> inheritedVoters = List.of();
    /** What to tell a replica of an earlier era. */
    private Body eraNotice = new Outdated();

    private boolean aside;

    /** Starts untrusted, from what is durable. */
    public Raft(
            int shard,
            int node,
            HardState state,
            @Nullable Checkpoint checkpoint,
            List<Entry> entries,
            Environment environment) {
        log = new RaftLog(state.firstMembers(), checkpoint, entries);
        self = new ReplicaState(shard, node, state, log, environment);
        rollCall = new AbsenceDetector(self);
        following = new Following(self);
        inquiry = new TermInquiry(self);
    }

    // Events

    /**
     * Returns whether a message shows that a forced recovery has left this replica out, so that it can take no part.
     * One whose whole log is part of the recovered one is kept: it may be the only other copy.
     */
    public boolean isSupersededBy(RaftMessage message) {
        return Eras.of(message.term()) > Eras.of(term())
                && !(message.body() instanceof EraBegan began && log.last().leadsTo(began.after()) && !self.fetching);
    }

    public void receive(int node, RaftMessage message) {
        Body body = message.body();
        boolean fromLeader = body instanceof Append || body instanceof Install;
        if (Eras.of(message.term()) > Eras.of(term())) {
            joinEra(message);
        } else if (aside) {
            return;
        } else if (Eras.of(message.term()) < Eras.of(term())) {
            self.send(node, RaftMessage.ANYONE, eraNotice);
        } else if (message.to() != RaftMessage.ANYONE && message.to() != self.incarnation) {
            if (fromLeader && inquiry == null) {
                following.poll(node); // It learns the new incarnation from this.
            }
        } else if (body instanceof Inquiry asked && self.ancestry.contradicts(asked.committed())) {
            self.environment.onOtherHistory(node, false);
            if (leadership != null && members().all().contains(node)) {
                self.send(node, message.from(), new Compared(false));
            }
        } else if (body instanceof Compared compared && !compared.sameHistory()) {
            self.environment.onOtherHistory(node, true);
        } else if (body instanceof Inquiry) {
            onInquiry(node, message);
        } else if (inquiry != null) {
            if (body instanceof Answer answer) {
                inquiry.onAnswer(node, message.term(), answer);
                concludeInquiry();
            } else if (fromLeader || body instanceof Canvass) {
                inquiry.ask(node);
            }
        } else if (message.term() < term()) {
            if (fromLeader || body instanceof Canvass || body instanceof Ack) {
                self.send(node, RaftMessage.ANYONE, new Outdated());
            }
        } else {
            if (message.term() > term()) {
                enterTerm(message.term());
            }
            receiveInTerm(node, message);
        }
    }

    public void tick() {
        if (aside) {
            return;
        }
        rollCall.tick(following.leader());
        if (inquiry != null) {
            inquiry.tick();
        } else if (leadership != null) {
            leadership.tick();
        } else {
            following.tick();
            if (following.leader() == NO_LEADER) {
                election().tick();
            }
        }
        keepSpareAtMost(self.budgets.slackBytes());
    }

    /** Frees the log before the checkpoint down to a size, as far as no follower needs it. */
    public void keepSpareAtMost(long bytes) {
        log.forget(leadership == null ? Long.MAX_VALUE : leadership.neededAfter(), bytes);
    }

    /** Frees the log before the checkpoint down to a size, whoever needs it. Such a follower gets the checkpoint. */
    public void keepAtMost(long bytes) {
        log.forget(Long.MAX_VALUE, bytes);
    }

    /** While held back, a follower tells of no more that it has saved. Its leader then soon stops sending. */
    public void holdBack(boolean held) {
        following.holdBack(held);
    }

    /** Acts on the events since the last call, so that they share their messages. */
    public void flush() {
        if (aside) {
            return;
        }
        concludeInquiry();
        if (election != null) {
            election.standIfTrialIsWon();
        }
        leadIfElected();
        if (leadership != null) {
            leadership.flush();
        } else {
            following.flush();
        }
    }

    /** A node has become reachable, or some of what it sent has been lost. */
    public void onMessagesLost(int node) {
        if (aside) {
            return;
        }
        if (inquiry != null) {
            inquiry.onPeerFound(node);
        } else if (leadership != null) {
            leadership.probe(node);
        } else if (following.leader() == node) {
            following.doubtLeader();
        } else if (following.leader() == NO_LEADER && members().isVoter(node)) {
            following.poll(node);
        }
    }

    public void onPeerUnreachable(int node) {
        if (leadership != null && !members().hasMajority(self::reaches)) {
            stepDown();
        }
        loseLeaderIf(node);
    }

    /** A node, maybe this one, is about to stop in an orderly way. */
    public void onStopping(int node) {
        rollCall.onStopping(node);
    }

    public void onPeerRestarted(int node) {
        if (leadership != null) {
            leadership.onPeerRestarted(node);
        }
        loseLeaderIf(node);
        self.compared &= leader() != NO_LEADER; // The others may all have started from older disks.
    }

    /** All writes so far are about to be synced. Only one sync runs at a time. */
    public void onSyncStarted() {
        self.onSyncStarted();
    }

    public void onSynced() {
        self.onSynced();
    }

    /** Returns whether this replica leads, and has entries that are not committed. */
    public boolean awaitsCommit() {
        return leadership != null && self.commit() < log.lastIndex();
    }

    /** The journal says that the log was committed this far. The catalog's replica may need that to find its own members. */
    public void onKnownCommitted(long index) {
        self.commitThrough(Math.min(index, log.lastIndex()));
    }

    public void onFetched(Checkpoint checkpoint) {
        self.install(checkpoint);
    }

    public void onFetchFailed() {
        self.fetching = false;
    }

    /** The catalog knows that the shard has had a leader, so it must never be founded again. */
    public void onKnownToHaveBeenLed() {
        self.onKnownToHaveBeenLed();
    }

    /** The catalog counts this replica among the voters, whatever it was made as. */
    public void onNamedAsVoter() {
        if (inquiry != null) {
            inquiry.onNamedAsVoter();
        }
    }

    /** The log that this replica has started from may lack the entries that added other voters, so it must not lead alone. */
    public void onOutgrown() {
        if (inquiry != null && members().isOnlyVoter(self.node) && !self.state().blank()) {
            self.becomeBlank(term());
        }
    }

    /** The journal that this replica has started from has lost records, so it vouches for no more than an empty disk does. */
    public void onDamaged() {
        if (!self.state().blank() && !self.mayFound()) {
            self.becomeBlank(term());
        }
    }

    /** The journal that this replica has started from may have lost records, so it cannot vouch for an empty disk. */
    public void onDoubtful() {
        self.setDoubtful(true);
    }

    /** Keeps an only voter that has just started from standing, until {@link #onWitnesses}. */
    public void awaitWitnesses() {
        if (inquiry != null) {
            inquiry.awaitWitnesses();
        }
    }

    /** These nodes may be voters, though the log names no other. It leads alone only once all have answered. */
    public void onWitnesses(List<Integer> nodes) {
        if (inquiry != null) {
            inquiry.onWitnesses(nodes);
        }
    }

    /** This replica has just started from a copy of its folder. */
    public void onCopied() {
        self.becomeCopied();
    }

    /** What this replica has just started from is durable only with the next sync. */
    public void onStartedUnsaved() {
        self.holdUntilSaved();
    }

    // Commands

    public long propose(long stamp, Bytes payload) {
        check(leader() == self.node, "Only a leader takes proposals", self.shard);
        return requireNonNull(leadership).append(stamp, payload, null, null);
    }

    /** Asks the voters whether this replica still leads, and returns the number to wait for in {@link #confirmedRound}. */
    public long askForConfirmation() {
        return requireNonNull(leadership).askForConfirmation();
    }

    public long confirmedRound() {
        return leadership == null ? 0 : leadership.confirmedRound();
    }

    /** Returns the commit index as of the last confirmed round. No replica had committed more when that was asked for. */
    public long confirmedCommit() {
        return leadership == null ? 0 : leadership.confirmedCommit();
    }

    /** Records the state after a committed entry, unless a later checkpoint has been installed. */
    public void checkpoint(long index, Bytes state) {
        self.checkpoint(index, state);
    }

    public void wantPromptCommits(boolean wanted) {
        if (self.wantsCommits != wanted) {
            self.wantsCommits = wanted;
            following.report();
        }
    }

    public void transferLeadership(int node) {
        if (leadership != null) {
            leadership.transferTo(node);
        }
    }

    public void changeMembers(List<Integer> voters, List<Integer> notYet) {
        if (leadership != null) {
            leadership.wantVoters(List.copyOf(voters), List.copyOf(notYet));
        }
    }

    /** Stops taking part, and keeps the log. Afterwards it returns as a replica that has just started. */
    public void setAside(boolean wanted) {
        if (wanted && !aside) {
            stepDown();
            self.ceaseToBeTrusted();
            inquireAgain();
        }
        aside = wanted;
    }

    /**
     * Leads alone in a new era with the log as it is, and then grows to these voters.
     *
     * @param knownTerm of the latest era that the shard is known to have had
     */
    public void forceRecover(List<Integer> voters, long knownTerm, long wallMicros) {
        check(!self.fetching, "A recovery was forced during a fetch", self.shard);
        if (inquiry != null) {
            openElections(inquiry);
        }
        aside = false;
        enterTerm(Eras.firstTermAfter(Math.max(term(), knownTerm), self.node, wallMicros));
        eraNotice = new EraBegan(log.last());
        members().all().stream()
                .filter(node -> node != self.node && self.reaches(node))
                .forEach(node -> self.send(node, RaftMessage.ANYONE, eraNotice));
        self.becomeTrusted();
        leadership = new Leadership(self, Map.of(), Members.of(List.of(self.node)), List.copyOf(voters));
    }

    /** Gives up the entries above a stamp that are not known to be committed. {@link #forceRecover} must follow at once. */
    public void giveUpAfter(long stamp) {
        long kept = log.last().index();
        while (kept > commitIndex() && log.entry(kept).stamp() > stamp) {
            kept--;
        }
        if (kept < log.last().index()) {
            log.truncateAfter(kept);
        }
    }

    /** Ends this replica for good. */
    public Tombstone remove() {
        stepDown();
        return self.tombstone();
    }

    // Questions

    public HardState hardState() {
        return self.state();
    }

    public long term() {
        return self.term();
    }

    public Role role() {
        return leadership != null ? Role.LEADER : election == null ? Role.FOLLOWER : election.role();
    }

    /** Returns the node that proposals should go to, or {@link #NO_LEADER}. */
    public int leader() {
        return leadership != null ? leadership.proposer() : following.leader();
    }

    /** Returns whether this replica takes proposals, and every entry of earlier terms is at or below an index. */
    public boolean leadsFrom(long index) {
        return leadership != null && leadership.proposer() == self.node && index >= leadership.firstIndex();
    }

    /** Returns whether a voter has gone or come back, and the shard could do without this replica once that is committed. */
    public boolean hasOutdatedRoll() {
        return rollCall.isOutdated();
    }

    public boolean isAside() {
        return aside;
    }

    public boolean isTrusted() {
        return self.isTrusted();
    }

    public boolean isInTouch() {
        return leadership != null ? leadership.isInTouch() : following.isInTouch();
    }

    public Members members() {
        return self.members();
    }

    public long commitIndex() {
        return self.commit();
    }

    /** Returns the log, to read. */
    public RaftLog log() {
        return log;
    }

    public List<FollowerView> followers() {
        return leadership == null ? List.of() : leadership.followers();
    }

    /** Returns the voters that keep this replica, or the whole shard, from going on. */
    public List<Integer> waitingFor() {
        if (inquiry != null) {
            return inquiry.waitingFor();
        } else if (leadership != null) {
            return leadership.waitingFor();
        }
        return following.hasWorkingLeader() ? List.of() : election().waitingFor();
    }

    /** Names the nodes whose reachability matters here; maybe this one too, and some twice. */
    public void forEachContact(IntConsumer action) {
        members().all().forEach(action::accept);
        if (inquiry != null) {
            inquiry.asked().forEach(action::accept);
        }
    }

    private void receiveInTerm(int node, RaftMessage message) {
        Body body = message.body();
        if (body instanceof Missing missing) {
            rollCall.onMissing(missing);
            if (leadership != null && members().isPresent(node) && rollCall.misses(missing.voter())) {
                leadership.onMissing(missing.voter());
            }
        } else if (leadership != null) {
            check(!(body instanceof Append), "Two leaders in a term", self.shard, term(), self.node, node);
            leadership.receive(node, message);
        } else if (body instanceof Append append) {
            // What a lost leader has left in a narrow link may trickle in for seconds, and must not call off each
            // election.
            if (self.reaches(node)) {
                election().onLeaderKnown();
            }
            following.onAppend(node, append);
        } else if (body instanceof Install install) {
            election().onLeaderKnown();
            following.onInstall(node, install.checkpoint());
        } else if (body instanceof Canvass canvass) {
            loseLeaderIf(node);
            election().onCanvass(node, message.from(), canvass, following.hasWorkingLeader());
        } else if (body instanceof Vote vote) {
            election().onVote(node, message.from(), vote);
            leadIfElected();
        } else if (body instanceof Compared) {
            self.compared = true;
        } else if (body instanceof Confirm confirm && isTrusted() && self.compared) {
            self.send(node, message.from(), new Confirmed(confirm.round(), following.committedOfVouched()));
        } else if (body instanceof Resign) {
            loseLeaderIf(node);
        } else if (body instanceof TakeOver takeOver && mayTakeOver()) {
            election().stand();
            inheritedVoters = takeOver.wantedVoters();
        }
    }

    /** Being blank keeps two such replicas from electing one of themselves by the old members. */
    private void joinEra(RaftMessage message) {
        check(!isSupersededBy(message), "A superseded replica was kept", self.shard);
        stepDown();
        self.becomeBlank(message.term());
        eraNotice = message.body();
        aside = false;
        inquireAgain();
    }

    private void inquireAgain() {
        following = new Following(self);
        election = null;
        inquiry = new TermInquiry(self);
    }

    private boolean mayTakeOver() {
        return isTrusted() && !self.fetching && !self.environment.isDiskStuck();
    }

    private void onInquiry(int node, RaftMessage message) {
        self.send(node, message.from(), self.answer());
        if (inquiry != null) {
            inquiry.ask(node);
        } else if (leadership != null) {
            leadership.receive(node, message);
        }
        loseLeaderIf(node);
    }

    private void concludeInquiry() {
        TermInquiry asking = inquiry;
        if (asking == null || asking.outcome().isEmpty()) {
            return;
        }
        long term = asking.outcome().getAsLong();
        if (term > term()) {
            self.enterTerm(term);
        }
        openElections(asking);
        for (int node : asking.asked()) {
            if (self.reaches(node)) {
                following.poll(node);
            }
        }
        election().hurry();
    }

    private void openElections(TermInquiry ended) {
        inquiry = null;
        election = new Election(self, ended, () -> enterTerm(term() + 1));
    }

    private void leadIfElected() {
        Ballot victory = election == null ? null : election.victory();
        if (victory != null) {
            election().onLeaderKnown();
            self.becomeTrusted();
            self.leadsUnsaved = victory.isUnsaved(self.node);
            // A log starts by naming its members, so that no replica depends on what its maker told it.
            leadership =
                    new Leadership(self, victory.votes(), log.lastIndex() == 0 ? members() : null, inheritedVoters);
            inheritedVoters = List.of();
        }
    }

    private void enterTerm(long term) {
        stepDown(); // First, so that the followers hear of it even if the disk is stuck.
        self.enterTerm(term);
        following = new Following(self);
        inheritedVoters = List.of();
        election().withdraw();
    }

    private void stepDown() {
        if (leadership != null) {
            leadership.resign();
            leadership = null;
            self.leadsUnsaved = false;
        }
    }

    private void loseLeaderIf(int node) {
        if (following.leader() == node) {
            following.loseLeader();
            election().hurry();
        }
    }

    private Election election() {
        return requireNonNull(election);
    }
}
