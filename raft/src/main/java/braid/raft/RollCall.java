package braid.raft;

import braid.raft.RaftMessage.Missing;

/**
 * Notices that one of three voters has been out of reach for long. Once both of the others have, the leader marks it
 * absent, and they can restart without it. The price is that it cannot stand in for either until it is back in the log,
 * so this waits for longer than a restart or a hiccup takes.
 */
final class RollCall {
    private static final long PATIENCE_TICKS = 5_000_000 / Raft.TICK_MICROS;
    private static final long REPEAT_TICKS = 500_000 / Raft.TICK_MICROS;
    private static final int NOBODY = -1;

    private final Self self;
    private int unreached = NOBODY;
    private long ticks;

    RollCall(Self self) {
        this.self = self;
    }

    /** Takes the leader that this replica follows, if any. */
    void tick(int leader) {
        if (isUnreached(unreached)) {
            ticks++;
        } else {
            ticks = 0;
            unreached = NOBODY;
            for (int voter : self.members().voters()) {
                unreached = isUnreached(voter) ? voter : unreached;
            }
        }
        if (leader != Raft.NO_LEADER
                && ticks % REPEAT_TICKS == 0
                && misses(unreached)
                && self.members().isPresent(self.node)) {
            self.send(leader, RaftMessage.ANYONE, new Missing(unreached));
        }
    }

    boolean misses(int voter) {
        return voter == unreached
                && ticks >= PATIENCE_TICKS
                && isUnreached(voter)
                && self.members().present().size() == 3;
    }

    private boolean isUnreached(int voter) {
        return self.members().isPresent(voter) && !self.reaches(voter);
    }
}
