package braid.raft;

import braid.raft.RaftMessage.Absent;
import braid.raft.RaftMessage.Ack;
import braid.raft.RaftMessage.Canvass;
import braid.raft.RaftMessage.Compare;
import braid.raft.RaftMessage.Compared;
import braid.raft.RaftMessage.Confirmed;
import braid.raft.RaftMessage.Inquiry;
import braid.raft.RaftMessage.Invite;
import braid.raft.RaftMessage.Reject;
import braid.raft.RaftMessage.Resign;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's part in its term: it appends, counts what trusted voters have saved, and changes the members. */
final class Leadership {
    private static final int STUCK_DISK_RETRY_TICKS = 100;
    private static final int SLOW_COMMIT_TICKS = 20;
    /** A follower of a busy leader may trail by this long, and still be well. */
    private static final long TRAILING_TICKS = 2_000_000 / Raft.TICK_MICROS;

    private record Trial(int voter, long index) {}

    /** A round of confirmation, and the most that a follower may have committed by itself when it was asked for. */
    private record Round(long number, long vouched) {}

    private final ReplicaState self;
    private final List<Progress> followers = new ArrayList<>();
    private final long firstIndex;
    /** The commit index at each of the last ticks, oldest first. Only status depends on it. */
    private final Deque<Long> recentCommits = new ArrayDeque<>();

    private final Deque<Round> unconfirmed = new ArrayDeque<>();

    private List<Integer> wantedVoters;
    /** Those of them that stay learners for now. */
    private List<Integer> withheld = List.of();

    private @Nullable Transfer transfer;
    /** The voter that is about to be marked absent, and the entry that the other two must first commit without it. */
    private @Nullable Trial trial;

    private int stuckDiskPause;
    private int ticksWithoutCommit;
    private long askedRound;
    private long confirmedRound;
    private long confirmedCommit;

    /** Opens the term with an entry, which names the members if they are given. */
    Leadership(
            ReplicaState self, Map<Integer, Ballot.Cast> votes, @Nullable Members members, List<Integer> wantedVoters) {
        this.self = self;
        this.wantedVoters = wantedVoters;
        recentCommits.add(self.commit());
        boolean cold = votes.values().stream().noneMatch(cast -> cast.vote().trusted());
        boolean restored = self.log.lastIndex() > 0 && restsOnCopies(votes);
        boolean mostRestarted = self.members()
                .hasMajority(node ->
                        votes.containsKey(node) && !votes.get(node).vote().trusted());
        // A forced recovery has no votes, and records a safe point of its own.
        long unsure = (cold || restored || mostRestarted) && !votes.isEmpty()
                ? self.log.lastEntry().stamp() - SharedPast.lastStampOf(self, votes)
                : 0;
        firstIndex = appendOwn(
                members, new TermStart(self.environment.random().nextInt() | 1, cold, restored, unsure, mostRestarted));
        self.ceaseToBeCopied();
        votes.forEach((node, cast) -> {
            Progress voter = follower(node);
            if (voter != null) {
                voter.onHeard(cast.incarnation(), cast.vote().trusted());
            }
        });
    }

    /** Returns whether all the disks that had some committed entry may have been replaced, and one of them by a copy. */
    private boolean restsOnCopies(Map<Integer, Ballot.Cast> votes) {
        if (votes.isEmpty()) { // A forced recovery.
            return self.state().copied();
        }
        List<RaftMessage.Vote> doubtful = votes.values().stream()
                .map(Ballot.Cast::vote)
                .filter(vote -> vote.copied() || vote.blank())
                .toList();
        return doubtful.size() >= Math.min(2, votes.size())
                && doubtful.stream().anyMatch(RaftMessage.Vote::copied)
                && !self.members()
                        .hasMajority(node -> votes.containsKey(node)
                                && votes.get(node).vote().trusted());
    }

    /** Returns the index of the term's first entry. */
    long firstIndex() {
        return firstIndex;
    }

    List<FollowerView> followers() {
        return followers.stream()
                .map(each -> new FollowerView(
                        each.node,
                        each.saved(),
                        isReliedOn(each),
                        self.reaches(each.node),
                        each.isFarFrom(recentCommits.getFirst())))
                .toList();
    }

    /** Returns the node that is about to lead, during which time there are no proposals, or else this node. */
    int proposer() {
        return transfer != null && transfer.isDraining() ? transfer.successor.node : self.node;
    }

    boolean isInTouch() {
        return self.members().hasMajority(this::isUsable);
    }

    long append(long stamp, Bytes payload, @Nullable Members members, @Nullable TermStart start) {
        long index = self.log.lastIndex() + 1;
        self.append(List.of(new Entry(index, self.term(), stamp, payload, members, start)));
        return index;
    }

    long askForConfirmation() {
        long vouched = 0;
        for (Progress follower : followers) {
            vouched = Math.max(vouched, follower.vouched());
        }
        unconfirmed.add(new Round(++askedRound, vouched));
        return askedRound;
    }

    long confirmedRound() {
        return confirmedRound;
    }

    long confirmedCommit() {
        return confirmedCommit;
    }

    void wantVoters(List<Integer> voters, List<Integer> notYet) {
        withheld = notYet;
        wantedVoters = voters;
    }

    void transferTo(int node) {
        Progress successor = follower(node);
        if (transfer == null
                && successor != null
                && successor.isUsable()
                && self.members().isPresent(node)) {
            transfer = new Transfer(self, successor);
        }
    }

    /** Neither of the other two has reached a voter for long. If this is a bad moment, the follower says so again. */
    void onMissing(int voter) {
        Members next = MemberSteps.withAbsent(self.members(), voter);
        if (!mayChangeMembers() || !self.members().former().isEmpty() || !next.hasMajority(this::isUsable)) {
            return;
        }
        // The step is in force at once, and is undone only after it commits. With a stuck disk it never would.
        if (trial == null || trial.voter != voter) {
            trial = new Trial(voter, appendOwn(null, null));
        } else if (self.commit() >= trial.index) {
            trial = null;
            appendOwn(next, null);
        }
    }

    void resign() {
        followers.forEach(this::dismiss);
    }

    /** Handles a message of this term, or an inquiry of any. */
    void receive(int node, RaftMessage message) {
        Progress follower = follower(node);
        RaftMessage.Body body = message.body();
        if (follower == null) {
            return;
        }
        if (body instanceof Ack ack) {
            follower.onHeard(message.from(), ack.trusted());
            follower.onAck(ack);
        } else if (body instanceof Reject reject) {
            follower.onHeard(message.from(), reject.trusted());
            follower.onReject(reject);
        } else if (body instanceof Compare compare) {
            self.send(node, message.from(), new Compared(self.ancestry.canLead(compare.outline())));
            follower.probe();
        } else if (body instanceof Confirmed confirmed && message.from() == follower.incarnation()) {
            follower.onConfirmed(confirmed.round());
            self.commitThrough(confirmed.commit());
        } else if (body instanceof Canvass) {
            follower.probe();
        } else if (body instanceof Inquiry && follower.incarnation() != RaftMessage.ANYONE) {
            onPeerRestarted(node);
        } else if (body instanceof Absent) {
            follower.reset();
            self.send(node, message.from(), new Invite(self.members()));
        }
    }

    void onPeerRestarted(int node) {
        Progress follower = follower(node);
        if (follower != null) {
            follower.reset();
        }
    }

    void probe(int node) {
        Progress follower = follower(node);
        if (follower != null) {
            follower.probe();
        }
    }

    void tick() {
        followers.forEach(Progress::tick);
        recentCommits.add(self.commit());
        if (recentCommits.size() > TRAILING_TICKS) {
            recentCommits.removeFirst();
        }
        if (trial != null && self.reaches(trial.voter)) {
            trial = null;
        }
        ticksWithoutCommit = self.commit() < self.log.lastIndex() ? ticksWithoutCommit + 1 : 0;
        if (transfer != null && !transfer.tick()) {
            transfer = null;
        }
        stuckDiskPause = Math.max(0, stuckDiskPause - 1);
        if (stuckDiskPause == 0 && self.environment.isDiskStuck()) {
            stuckDiskPause = STUCK_DISK_RETRY_TICKS;
            transferToBestOf(self.members().voters().stream()
                    .filter(node -> !self.environment.isDiskAsSlow(node))
                    .toList());
        } else if (!self.members().isPresent(self.node)) {
            transferToBestOf(self.members().voters());
        } else if (!wantedVoters.isEmpty() && isLastToLeave()) {
            transferToBestOf(wantedVoters);
        }
    }

    void flush() {
        advanceCommit();
        if (!unconfirmed.isEmpty()) {
            advanceConfirmation();
        }
        if ((!wantedVoters.isEmpty() || self.members().isInFlux()) && mayChangeMembers()) {
            stepMembers();
        }
        boolean inTouch = isInTouch();
        Progress spare = spare();
        for (Progress follower : followers) {
            follower.flush(inTouch, follower.equals(spare), vouchFor(follower));
        }
        if (transfer != null) {
            transfer.flush(withheld.isEmpty() ? wantedVoters : List.of());
        }
    }

    /**
     * Returns the index after which some follower needs the log and is near enough to be kept it.
     * A full one is kept none. It would have to find room for all of it, while a checkpoint leaves out what has expired.
     */
    long neededAfter() {
        long index = Long.MAX_VALUE;
        for (Progress follower : followers) {
            long allowed = self.reaches(follower.node) ? self.budgets.catchUpBytes() : self.budgets.awayBytes();
            if (!self.environment.isDiskFull(follower.node)
                    && follower.settled() >= self.log.baseIndex()
                    && self.log.bytesAfter(follower.settled()) <= allowed) {
                index = Math.min(index, follower.settled());
            }
        }
        return index;
    }

    List<Integer> waitingFor() {
        boolean slow = ticksWithoutCommit >= SLOW_COMMIT_TICKS;
        return isInTouch() && !slow
                ? List.of()
                : self.members().present().stream()
                        .filter(voter -> !isUsable(voter) || (slow && counted(voter) <= self.commit()))
                        .toList();
    }

    /** Returns the last of three voters, if the other two make a majority that is in good health. */
    private @Nullable Progress spare() {
        boolean steady = followers.size() == 2 && self.members().voters().size() == 3 && transfer == null;
        return steady
                        && isSettled()
                        && !self.members().isInFlux()
                        && self.members().isVoter(self.node)
                        && followers.get(0).isCaughtUp()
                        && followers.get(1).isUnhurried()
                ? followers.get(1)
                : null;
    }

    private void advanceCommit() {
        long index = reachedByMajority(this::counted);
        if (index > self.commit() && index >= firstIndex) {
            self.commitThrough(index);
            ticksWithoutCommit = 0;
        }
    }

    /**
     * Returns how much a follower with readers may commit without waiting to hear of it, or 0: what {@link #advanceCommit} would on
     * that follower's ack alone. It saves those readers a hop. See journal/followers-serve.md.
     */
    private long vouchFor(Progress follower) {
        return follower.wantsCommits()
                        && follower.isTrusted()
                        && isSettled()
                        && self.members().hasMajority(voter -> voter == self.node || voter == follower.node)
                        && self.environment.mayVouch()
                ? self.log.savedIndex()
                : 0;
    }

    /**
     * A follower may have shown its readers what is not known here to be committed, so that one's answer is needed too. What it was
     * vouched after a round was asked for does not count, or a silent follower would hold that round up for as long as writes go on.
     */
    private void advanceConfirmation() {
        long byMajority = reachedByMajority(this::confirmedBy);
        long byVouched = byMajority;
        for (Progress follower : followers) {
            byVouched = follower.vouched() > self.commit() ? Math.min(byVouched, follower.confirmed()) : byVouched;
        }
        for (Round next = unconfirmed.peek();
                next != null && next.number <= (next.vouched > self.commit() ? byVouched : byMajority);
                next = unconfirmed.peek()) {
            confirmedRound = unconfirmed.remove().number;
            confirmedCommit = self.commit();
        }
        followers.forEach(follower -> follower.askToConfirm(askedRound));
    }

    private long confirmedBy(int node) {
        Progress follower = follower(node);
        return node == self.node ? askedRound : follower != null && follower.isTrusted() ? follower.confirmed() : 0;
    }

    private long reachedByMajority(IntToLongFunction reachedBy) {
        Members members = self.members();
        long best = 0;
        for (int voter : members.voters()) {
            long reached = reachedBy.applyAsLong(voter);
            if (reached > best && members.hasMajority(other -> reachedBy.applyAsLong(other) >= reached)) {
                best = reached;
            }
        }
        return best;
    }

    /** Returns how much of the log a voter counts as having. */
    private long counted(int node) {
        if (node == self.node) {
            return self.log.savedIndex();
        }
        Progress follower = follower(node);
        return follower != null && follower.isTrusted() ? follower.saved() : 0;
    }

    /** Members may change only once this term and the last change are committed, or two changes could cross. */
    private boolean isSettled() {
        return self.commit() >= Math.max(firstIndex, self.log.membersIndex());
    }

    private boolean mayChangeMembers() {
        return transfer == null && isSettled() && self.members().isPresent(self.node);
    }

    private boolean isReliedOn(Progress follower) {
        return follower.isTrusted()
                && !self.members().isAwaited(follower.node)
                && !self.log.membersAt(self.commit()).isAwaited(follower.node);
    }

    private void stepMembers() {
        Members next = MemberSteps.next(self.members(), wantedVoters, self.node, this::isUsable, this::mayVote);
        if (!next.equals(self.members())) {
            appendOwn(next, null);
        } else if (next.voters().equals(wantedVoters) && next.learners().isEmpty()) {
            wantedVoters = List.of();
        }
    }

    private boolean isLastToLeave() {
        List<Integer> voters = self.members().voters();
        return !wantedVoters.contains(self.node)
                && voters.size() == wantedVoters.size() + 1
                && voters.containsAll(wantedVoters);
    }

    private void transferToBestOf(List<Integer> nodes) {
        nodes.stream()
                .filter(node -> node != self.node && self.members().isPresent(node))
                .filter(node -> isUsable(node) && !self.environment.isDiskFull(node))
                .max(Comparator.comparingLong(this::counted))
                .ifPresent(this::transferTo);
    }

    private long appendOwn(@Nullable Members members, @Nullable TermStart start) {
        List<Integer> nodes = (members == null ? self.members() : members).all();
        followers.stream().filter(each -> !nodes.contains(each.node)).forEach(this::dismiss);
        followers.removeIf(each -> !nodes.contains(each.node));
        for (int node : nodes) {
            if (node != self.node && follower(node) == null) {
                followers.add(new Progress(self, node));
            }
        }
        return append(self.log.lastEntry().stamp() + 1, Bytes.EMPTY, members, start);
    }

    private void dismiss(Progress follower) {
        self.send(follower.node, RaftMessage.ANYONE, new Resign());
    }

    private boolean isUsable(int node) {
        Progress follower = follower(node);
        return follower == null ? node == self.node : follower.isUsable();
    }

    private boolean mayVote(int node) {
        Progress follower = follower(node);
        return follower != null && follower.isCaughtUp() && (self.members().isVoter(node) || !withheld.contains(node));
    }

    private @Nullable Progress follower(int node) {
        for (Progress follower : followers) {
            if (follower.node == node) {
                return follower;
            }
        }
        return null;
    }
}
