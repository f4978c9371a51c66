package braid.raft;

import braid.raft.RaftMessage.TakeOver;
import java.util.List;

/**
 * One attempt to pass leadership on. Proposals go on until the successor has shown that it keeps up, and stop only for
 * the last entries to commit, so a slow successor costs nothing and a sound one a few syncs.
 */
final class Transfer {
    private static final int CATCH_UP_TICKS = 20;
    private static final int DRAIN_TICKS = 6;

    /**
     * The successor must sync its new term before it can ask for votes, and one more entry meanwhile would make it lose. The transfer
     * so far has shown how long a sync takes.
     */
    private static final int PATIENCE_FOR_A_TICK_SO_FAR = 3;

    final Progress successor;
    private final ReplicaState self;
    private final long catchUpIndex;
    private int ticksLeft = CATCH_UP_TICKS;
    private int ticks;
    private boolean draining;
    private boolean told;

    Transfer(ReplicaState self, Progress successor) {
        this.self = self;
        this.successor = successor;
        this.catchUpIndex = self.log.lastIndex();
    }

    boolean isDraining() {
        return draining;
    }

    /** Returns whether to keep trying. */
    boolean tick() {
        ticks++;
        return --ticksLeft > 0 && successor.isUsable();
    }

    void flush(List<Integer> wantedVoters) {
        if (!draining && successor.saved() >= catchUpIndex) {
            draining = true;
            ticksLeft = DRAIN_TICKS;
        }
        long last = self.log.lastIndex();
        if (draining && !told && successor.saved() == last && self.commit() == last) {
            told = true;
            ticksLeft = Math.max(ticksLeft, PATIENCE_FOR_A_TICK_SO_FAR * ticks);
            self.send(successor.node, successor.incarnation(), new TakeOver(wantedVoters));
        }
    }
}
