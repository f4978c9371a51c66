package braid.raft;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.raft.RaftMessage.Ack;
import braid.raft.RaftMessage.Append;
import braid.raft.RaftMessage.Confirm;
import braid.raft.RaftMessage.Install;
import braid.raft.RaftMessage.Reject;
import java.util.List;

/**
 * What a leader knows of one incarnation of one follower, and the flow of entries to it. It probes until it finds where
 * their logs agree, and then streams.
 */
final class Progress {
    private static final int RETRY_TICKS = 4;
    private static final int INSTALL_PAUSE_TICKS = 10;

    final int node;
    private final ReplicaState self;
    private long incarnation = RaftMessage.ANYONE;
    private boolean trusted;
    private long trustIndex;
    private long saved;
    /** The last entry sent, or the one to probe at. */
    private long sent;
    /** The last entry that will not have to be sent again. */
    private long settled;

    private boolean probing;
    private boolean probeDue;
    private int ticksWaited;
    private int installPause;

    private boolean wantsCommits;
    private long sentCommit;

    /** The most that any of its incarnations has been told that it may commit by itself. */
    private long vouched;

    private boolean sentInTouch;
    private boolean sentLately;
    private boolean noticeDue;

    private long confirmed;
    /** The round that it has been asked to confirm in this tick. */
    private long asked;

    /** Starts by assuming that the follower has the log so far. */
    Progress(ReplicaState self, int node) {
        this.self = self;
        this.node = node;
        sent = self.log.lastIndex();
        settled = sent;
    }

    long incarnation() {
        return incarnation;
    }

    long saved() {
        return saved;
    }

    long settled() {
        return settled;
    }

    boolean isTrusted() {
        return trusted;
    }

    boolean wantsCommits() {
        return wantsCommits;
    }

    long vouched() {
        return vouched;
    }

    /** Returns whether its acks count and can be expected. */
    boolean isUsable() {
        return trusted && self.reaches(node);
    }

    boolean isCaughtUp() {
        return isUsable() && !probing && self.log.bytesAfter(saved) <= self.budgets.appendBytes();
    }

    /** Returns whether it would take a checkpoint, or more than one append, to bring it up to an index. */
    boolean isFarFrom(long index) {
        return saved < index
                && (saved < self.log.baseIndex() || self.log.bytesBetween(saved, index) > self.budgets.appendBytes());
    }

    /** Forgets all, because the follower has started again, on who knows what disk. */
    void reset() {
        incarnation = RaftMessage.ANYONE;
        trusted = false;
        trustIndex = 0;
        saved = 0;
        wantsCommits = false;
        probeAt(self.log.lastIndex());
    }

    /** Notes who speaks for the node. A replica votes or acks only once its inquiry is over. */
    void onHeard(long speaker, boolean isTrusted) {
        if (speaker != incarnation) {
            if (incarnation != RaftMessage.ANYONE) {
                reset();
            }
            incarnation = speaker;
            // The whole log, not the commit index: an earlier incarnation's ack may yet commit any entry of it.
            trustIndex = self.log.lastIndex();
            probeDue |= !isTrusted;
        }
        trusted |= isTrusted;
    }

    void onAck(Ack ack) {
        check(ack.matched() <= self.log.lastIndex(), "A follower is ahead of its leader", self.shard, node, ack);
        if (ack.saved() > saved) {
            saved = ack.saved();
            ticksWaited = 0;
        }
        if (ack.matched() >= sent) {
            sent = ack.matched();
            probing = false;
        }
        settled = Math.max(settled, saved);
        wantsCommits = ack.wantsCommits();
        probeDue |= ack.wantsAppend();
    }

    void onReject(Reject reject) {
        if (probing ? reject.previousIndex() != sent : reject.previousIndex() <= saved) {
            return; // It answers an append from before the last change of course.
        }
        long match = Math.min(self.log.lastPossibleMatch(reject.hint()), reject.previousIndex() - 1);
        // A replay from the start would bring back what has expired, and make all history as young as the replay.
        boolean wouldReplayAll = match == 0 && self.log.checkpointIndex() > 0;
        if (match >= self.log.baseIndex() && !wouldReplayAll) {
            probeAt(match);
        } else {
            offerCheckpoint();
        }
    }

    long confirmed() {
        return confirmed;
    }

    void onConfirmed(long round) {
        confirmed = Math.max(confirmed, round);
    }

    void askToConfirm(long round) {
        if (round > Math.max(asked, confirmed) && isUsable()) {
            asked = round;
            self.send(node, incarnation, new Confirm(round));
        }
    }

    void probe() {
        probeDue = true;
    }

    void tick() {
        // A commit waits for the next append, but not if none has gone out for a whole tick.
        noticeDue = !sentLately;
        sentLately = false;
        asked = 0;
        installPause = Math.max(0, installPause - 1);
        if (!probing && trusted && saved >= sent) {
            ticksWaited = 0;
        } else if (++ticksWaited >= RETRY_TICKS) {
            ticksWaited = 0;
            probeDue = true;
        }
    }

    /** Returns whether entries flow to it as they come, and nothing there waits for them. */
    boolean isUnhurried() {
        return isCaughtUp() && !wantsCommits && !probeDue;
    }

    /**
     * Sends what is due.
     *
     * @param spare whether commits do not need it, so that its entries may wait for company
     * @param vouch as in {@link Append#vouched}
     */
    void flush(boolean inTouch, boolean spare, long vouch) {
        if (!self.reaches(node)) {
            return;
        }
        if (sent < self.log.baseIndex()) {
            probeAt(self.log.baseIndex());
        }
        while (mayStream()) {
            send(self.log.after(sent, self.budgets.appendBytes()), inTouch, vouch, spare && inTouch == sentInTouch);
        }
        if (probeDue || inTouch != sentInTouch || vouch > Math.max(vouched, sentCommit) || lacksCommit()) {
            send(List.of(), inTouch, vouch, false);
        }
    }

    /** Returns whether it should be told of the commit index. One whose disk is the slowest need not wait for that. */
    private boolean lacksCommit() {
        return sentCommit < self.commit() && (noticeDue || (wantsCommits && Math.min(vouched, saved) < self.commit()));
    }

    private boolean mayStream() {
        return !probing
                && sent < self.log.lastIndex()
                && self.log.bytesBetween(Math.max(settled, self.log.baseIndex()), sent) < self.budgets.windowBytes()
                && self.environment.isWritable(node);
    }

    private void send(List<Entry> entries, boolean inTouch, long vouch, boolean atLeisure) {
        Append append =
                new Append(self.log.position(sent), entries, self.commit(), trustIndex, inTouch, probeDue, vouch);
        if (atLeisure) {
            self.sendAtLeisure(node, incarnation, append);
        } else {
            self.send(node, incarnation, append);
        }
        sent += entries.size();
        sentCommit = self.commit();
        vouched = Math.max(vouched, vouch);
        sentInTouch = inTouch;
        sentLately = true;
        probeDue = false;
        noticeDue = false;
    }

    /** The follower is silent while it fetches. If it rejects a probe instead, the fetch has failed. */
    private void offerCheckpoint() {
        probeAt(self.log.checkpointIndex());
        probeDue = false;
        if (installPause == 0 && self.environment.isWritable(node)) {
            installPause = INSTALL_PAUSE_TICKS;
            self.send(node, incarnation, new Install(requireNonNull(self.log.checkpoint())));
        }
    }

    private void probeAt(long index) {
        sent = index;
        settled = index;
        probing = true;
        probeDue = true;
    }
}
