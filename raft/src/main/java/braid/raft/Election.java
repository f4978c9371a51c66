package braid.raft;

import braid.raft.RaftMessage.Canvass;
import braid.raft.RaftMessage.Vote;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Standing and voting. A trial round comes first, so that a replica that cannot win raises no term. */
final class Election {
    /** The others notice a lost leader at about the same time, so the first retries come a tick apart. */
    private static final int QUICK_ATTEMPTS = 6;
    /** Time for one that got this replica's vote to win and say so. */
    private static final int COURTESY_TICKS = 2;
    /** A learner stands last, for when it alone has the best log and the voters cannot win without it. */
    private static final int LEARNER_TICKS = 20;

    private final ReplicaState self;
    private final TermInquiry inquiry;
    private final Predicate<LogPosition> leastLog;
    private final Runnable enterNextTerm;
    private final Patience patience = new Patience();
    private long votedTerm;
    private @Nullable Ballot trial;
    private @Nullable Ballot binding;
    private int ticksLeft;
    private int attempts;
    private long leaderlessMicros;

    /** Starts after the inquiry, which found the present term and a test for leaders' logs. */
    Election(ReplicaState self, TermInquiry inquiry, Runnable enterNextTerm) {
        this.self = self;
        this.inquiry = inquiry;
        this.leastLog = inquiry.leastLog();
        this.enterNextTerm = enterNextTerm;
        this.votedTerm = self.term(); // An earlier incarnation may have.
    }

    Role role() {
        return binding != null ? Role.CANDIDATE : trial != null ? Role.PRE_CANDIDATE : Role.FOLLOWER;
    }

    /** Ends any round, because there is a leader or a higher term. */
    void withdraw() {
        trial = null;
        binding = null;
        attempts = 0;
        leaderlessMicros = 0;
        ticksLeft = COURTESY_TICKS + turn();
    }

    void onLeaderKnown() {
        withdraw();
        patience.reset();
    }

    /** There is no leader, and a new chance to elect one. Voters stand in their order, so that votes do not split. */
    void hurry() {
        attempts = 0;
        ticksLeft = turn();
        if (ticksLeft == 0 && binding == null) {
            startTrial();
        }
    }

    /** Called while there is no leader. */
    void tick() {
        leaderlessMicros += Raft.TICK_MICROS;
        patience.tick();
        if ((self.isStateSaved() || standsUnsaved()) && --ticksLeft <= 0) {
            startTrial();
        }
    }

    /** Asks for binding votes in a new term. */
    void stand() {
        enterNextTerm.run();
        castVote(self.log.last());
        ticksLeft = 2 * COURTESY_TICKS + self.environment.random().nextInt(3);
        binding = canvass(true);
    }

    /** Handles a request of the present term. A replica that is {@code loyal} has a working leader. */
    void onCanvass(int node, long incarnation, Canvass canvass, boolean loyal) {
        if (canvass.binding() ? !mayVoteFor(node) : loyal) {
            return;
        }
        boolean stuck = self.maySpeakUnsaved() && !self.mayFound();
        if (knowsMore(stuck ? self.lastSaved() : self.log.last(), canvass) || !couldLead(canvass.last())) {
            if (!loyal && role() == Role.FOLLOWER) {
                startTrial(); // The asker has lost the leader too, and this log is the better one.
            } else if (!loyal && role() == Role.PRE_CANDIDATE) {
                ticksLeft = Math.min(ticksLeft, 1); // It may have ignored this trial while it still had the leader.
            }
            return;
        }
        if (canvass.binding()) {
            castVote(canvass.last());
        }
        if (canvass.binding() || canvass.last().isAfter(self.log.last()) || comesFirst(node)) {
            patience.onTrialBacked(self.term());
            trial = null;
            ticksLeft = Math.max(ticksLeft, COURTESY_TICKS);
        }
        if (stuck) {
            self.send(node, incarnation, vote(canvass.binding(), true));
        }
        if (!knowsMore(self.log.last(), canvass)) {
            self.send(node, incarnation, vote(canvass.binding(), false));
        }
    }

    void onVote(int node, long incarnation, Vote vote) {
        patience.onAnswered();
        Ballot ballot = vote.binding() ? binding : trial;
        if (ballot != null && !self.ancestry.lacks(vote.committed())) {
            ballot.add(node, incarnation, vote);
            standIfTrialIsWon();
        }
    }

    /** Returns the binding round if it is won. It stays open through later trials, as voters' disks may be slow. */
    @Nullable
    Ballot victory() {
        if (binding != null && binding.isUnsaved(self.node) && self.isStateSaved()) {
            binding.add(self.node, self.incarnation, vote(true, false));
        }
        return binding != null && binding.isWon() ? binding : null;
    }

    List<Integer> waitingFor() {
        List<Integer> unreachable = self.members().presentOrFormer().stream()
                .filter(voter -> !self.reaches(voter))
                .toList();
        return unreachable.isEmpty() && trial != null ? trial.waitingFor() : unreachable;
    }

    private static boolean knowsMore(LogPosition own, Canvass canvass) {
        return canvass.asWitness() ? own.term() > canvass.last().term() : own.isAfter(canvass.last());
    }

    private void startTrial() {
        boolean quick = ++attempts <= QUICK_ATTEMPTS && turn() == 0;
        ticksLeft = quick ? 1 : 3 + self.environment.random().nextInt(4);
        trial = couldWin() ? canvass(false) : null;
        standIfTrialIsWon();
    }

    void standIfTrialIsWon() {
        if (trial != null
                && trial.isWon()
                && victory() == null
                && patience.isOver()
                && (leaderlessMicros < Raft.LONG_SILENCE_MICROS || self.environment.hasAskedAround())) {
            stand();
        }
    }

    private boolean mayVoteFor(int candidate) {
        return votedTerm != self.term() && (self.isTrusted() || !inquiry.mayPrecede(candidate, self.term()));
    }

    private boolean couldLead(LogPosition last) {
        return self.isTrusted() || leastLog.test(last);
    }

    private boolean couldWin() {
        Members members = self.members();
        return members.all().contains(self.node)
                && !self.fetching
                && couldLead(self.log.last())
                && members.hasMajority(self::reaches);
    }

    private Ballot canvass(boolean isBinding) {
        Ballot ballot = new Ballot(self.isTrusted(), self.members());
        patience.onAsked();
        boolean unsaved = standsUnsaved();
        ballot.add(self.node, self.incarnation, vote(isBinding, unsaved));
        for (int voter : ballot.everyone()) {
            Canvass canvass =
                    new Canvass(isBinding, self.log.last(), !self.members().isPresent(voter));
            if (voter != self.node && unsaved) {
                self.canvassUnsaved(voter, canvass);
            } else if (voter != self.node) {
                self.send(voter, RaftMessage.ANYONE, canvass);
            }
        }
        return ballot;
    }

    /**
     * A stuck disk may alone have the newest entries, which the others can get only from a leader. A winner is trusted, so
     * one that is not must have its log on disk. A learner has no vote that could show whether it has saved the term.
     */
    private boolean standsUnsaved() {
        return !self.isStateSaved()
                && self.maySpeakUnsaved()
                && !self.mayFound()
                && self.members().isPresent(self.node)
                && (self.isTrusted() || self.log.savedIndex() == self.log.lastIndex());
    }

    private void castVote(LogPosition candidateLog) {
        votedTerm = self.term();
        patience.onVoted();
        if (candidateLog.index() == 0 && self.mayFound()) {
            self.ceaseToBeBlank(); // A founder has lost nothing, even if power fails before the first entry reaches it.
        }
    }

    private Vote vote(boolean isBinding, boolean unsaved) {
        return new Vote(
                isBinding,
                self.isTrusted(),
                self.state().blank(),
                self.mayFound(),
                self.state().copied(),
                unsaved,
                self.log.last(),
                self.ancestry.committed(),
                self.state().doubtful());
    }

    /** Returns how many ticks to leave to the reachable voters that come before this one. */
    private int turn() {
        if (!self.members().isPresent(self.node)) {
            return LEARNER_TICKS;
        }
        int before = 0;
        for (int voter : self.members().present()) {
            if (voter == self.node) {
                break;
            }
            before += self.reaches(voter) ? 1 : 0;
        }
        return before * (self.isTrusted() ? 1 : 4); // After a start there is time to let the preferred leader win.
    }

    private boolean comesFirst(int node) {
        List<Integer> voters = self.members().present();
        return voters.contains(node) && voters.indexOf(node) < voters.indexOf(self.node);
    }
}
