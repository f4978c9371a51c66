package braid.raft;

import static braid.model.Invariants.check;

import braid.raft.RaftMessage.Ack;
import braid.raft.RaftMessage.Append;
import braid.raft.RaftMessage.Compare;
import braid.raft.RaftMessage.Reject;
import java.util.List;

/**
 * A follower's part in one term. There are no heartbeats for a shard: it believes in its leader for as long as their
 * nodes hear each other and no message between them is lost.
 */
final class Following {
    private static final int DOUBT_TICKS = 14;
    private static final int BEHIND_TICKS = 10;

    /** With a stuck disk it is not about to catch up. */
    private static final int BEHIND_TICKS_IF_STUCK = 1;

    private final ReplicaState self;
    private int leader = Raft.NO_LEADER;
    private boolean believed;
    private boolean leaderInTouch;
    private long leaderCommit;
    private long vouched;
    private long trustIndex;
    private long matched;
    private long reportedSaved;
    private boolean ackDue;
    private boolean heldBack;
    private boolean doubting;
    private int doubtTicks;
    private int behindTicks;

    Following(ReplicaState self) {
        this.self = self;
    }

    int leader() {
        return believed ? leader : Raft.NO_LEADER;
    }

    boolean hasWorkingLeader() {
        return believed && leaderInTouch;
    }

    /** A replica that is left behind, as with a stuck disk, must not look idle to its readers. */
    boolean isInTouch() {
        return hasWorkingLeader()
                && !self.fetching
                && behindTicks < (self.environment.isDiskStuck() ? BEHIND_TICKS_IF_STUCK : BEHIND_TICKS);
    }

    void loseLeader() {
        believed = false;
        doubting = false;
    }

    /** The leader may have resigned unheard, so it must show itself again. */
    void doubtLeader() {
        if (!doubting) {
            doubting = true;
            doubtTicks = 0;
        }
        poll(leader);
    }

    /** Asks a node to show itself if it leads. */
    void poll(int node) {
        self.send(node, RaftMessage.ANYONE, ack(true));
    }

    void holdBack(boolean held) {
        heldBack = held;
    }

    void report() {
        ackDue = true;
    }

    void tick() {
        behindTicks = leaderCommit > self.commit() ? behindTicks + 1 : 0;
        if (doubting && ++doubtTicks >= DOUBT_TICKS) {
            loseLeader();
        } else if (doubting && doubtTicks % 2 == 0) {
            poll(leader);
        }
    }

    void onAppend(int node, Append append) {
        onHeard(node);
        leaderInTouch = append.inTouch();
        leaderCommit = append.commit();
        vouched = Math.max(vouched, append.vouched());
        if (append.trustIndex() != 0) {
            trustIndex = append.trustIndex();
        }
        if (self.fetching || !self.compared) {
            return;
        }
        LogPosition previous = append.previous();
        if (!has(previous.index(), previous.term())) {
            if (!admits(List.of(), self.log.lastIndex())) {
                return; // A rejection would only bring the same entries again. The leader goes on probing.
            }
            long hint = Math.max(self.log.lastPossibleMatch(previous), self.log.baseIndex());
            self.send(
                    node, RaftMessage.ANYONE, new Reject(previous.index(), self.log.position(hint), self.isTrusted()));
            return;
        }
        boolean hasRoom = !append.entries().isEmpty()
                && self.log.bytesAfter(self.log.savedIndex()) < self.budgets.unsavedBytes()
                && admits(append.entries(), previous.index() + append.entries().size());
        List<Entry> entries = hasRoom ? append.entries() : List.of();
        int known = 0;
        while (known < entries.size()
                && has(entries.get(known).index(), entries.get(known).term())) {
            known++;
        }
        if (known < entries.size()) {
            self.append(entries.subList(known, entries.size()));
        }
        matched = Math.max(matched, previous.index() + entries.size());
        self.commitThrough(Math.min(leaderCommit, matched));
        ackDue |= append.wantsAck();
    }

    void onInstall(int node, Checkpoint checkpoint) {
        onHeard(node);
        if (self.fetching || !self.compared) {
            return;
        }
        if (has(checkpoint.index(), checkpoint.term())) {
            self.commitThrough(checkpoint.index());
            ackDue = true;
        } else {
            self.fetching = true;
            self.environment.fetch(checkpoint, node);
        }
    }

    /** Returns how much is committed here of what the leader has vouched for. The leader may not know that yet. */
    long committedOfVouched() {
        return Math.min(vouched, self.commit());
    }

    /** Tells the leader what has become durable, and commits what the leader will on hearing that. */
    void flush() {
        if (leader == Raft.NO_LEADER) {
            return;
        }
        if (!self.isTrusted()
                && trustIndex != 0
                && saved() >= trustIndex
                && isRemembered()
                && self.environment.hasNamedFiles()) {
            self.becomeTrusted();
            self.ceaseToBeCopied();
            ackDue = true;
        }
        self.commitThrough(Math.min(vouched, saved()));
        if (ackDue || saved() > reportedSaved) {
            ackDue = false;
            reportedSaved = saved();
            self.send(leader, RaftMessage.ANYONE, ack(false));
        }
    }

    /** Otherwise the voters could forget this process, admit the one that it replaced, and later count on this one's stale log. */
    private boolean isRemembered() {
        return self.members().voters().stream().anyMatch(self.environment::remembersThisProcess);
    }

    private void onHeard(int node) {
        check(
                leader == Raft.NO_LEADER || leader == node,
                "Two leaders in a term",
                self.shard,
                self.term(),
                leader,
                node);
        leader = node;
        believed = self.reaches(node);
        doubting = false;
        self.compared |= self.log.lastIndex() == 0;
        if (!self.compared) {
            self.send(node, RaftMessage.ANYONE, new Compare(self.ancestry.outline()));
        }
    }

    private boolean admits(List<Entry> entries, long through) {
        long bytes = 0;
        for (Entry entry : entries) {
            bytes += entry.payload().length();
        }
        return self.environment.admitEntries(self.members(), bytes, through < leaderCommit);
    }

    /** Returns whether the log has this entry of the leader's, or had it before a checkpoint. */
    private boolean has(long index, long term) {
        return index < self.log.baseIndex() || self.log.holds(index, term);
    }

    private long matched() {
        return self.compared ? Math.max(matched, self.commit()) : 0;
    }

    private long saved() {
        long saved = Math.min(matched(), self.log.savedIndex());
        return heldBack ? Math.min(saved, reportedSaved) : saved;
    }

    private Ack ack(boolean wantsAppend) {
        return new Ack(matched(), saved(), self.isTrusted(), self.wantsCommits, wantsAppend);
    }
}
