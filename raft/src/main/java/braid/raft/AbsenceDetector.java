package braid.raft;

import braid.raft.RaftMessage.Missing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Notices that one of three voters has been out of reach for long. Once both of the others have, the leader marks it
 * absent, and they can restart without it. The price is that it cannot stand in for either until it is back in the log,
 * so this waits for longer than a restart or a hiccup takes. It does not wait if the third's process has ended and one of the
 * two is about to stop, since neither could then come back without the other. A third that is only silent may yet stand in.
 *
 * <p>The wait runs from when the first member missed the voter. Members pass that on, or each move would begin the wait anew.
 */
final class AbsenceDetector {
    private static final long PATIENCE_TICKS = 5_000_000 / Raft.TICK_MICROS;
    private static final long REPEAT_TICKS = 500_000 / Raft.TICK_MICROS;
    private static final long STOPPING_TICKS = 8_000_000 / Raft.TICK_MICROS;
    private static final int NOBODY = -1;

    private final ReplicaState self;
    /** The voters that are about to stop and still run, each with the ticks for which that is believed. */
    private final Map<Integer, Long> stopping = new TreeMap<>();

    private int unreached = NOBODY;
    private long ticks;

    /** By how much another member began to miss that voter earlier. */
    private long earlierTicks;

    private @Nullable Members lastMembers;

    AbsenceDetector(ReplicaState self) {
        this.self = self;
    }

    void onStopping(int node) {
        if (self.members().isPresent(node)) {
            stopping.put(node, STOPPING_TICKS);
        }
    }

    /** Returns whether a voter has gone out of reach or come back, and no commit says so yet. */
    boolean isOutdated() {
        return self.isTrusted() && (hasUnrecordedAbsence() || hasUnrecordedReturn());
    }

    private boolean hasUnrecordedReturn() {
        Members committed = self.log.membersAt(self.commit());
        return committed.isPresent(self.node)
                && committed.voters().stream().allMatch(self::reaches)
                && (committed.isInFlux() || self.members().isInFlux());
    }

    private boolean hasUnrecordedAbsence() {
        List<Integer> voters = self.log.membersAt(self.commit()).presentOrFormer();
        return voters.size() == 3
                && voters.contains(self.node)
                && voters.stream().filter(self::reaches).count() == 2;
    }

    /** Takes the leader that this replica follows, if any. */
    void tick(int leader) {
        if (!stopping.isEmpty()) {
            stopping.replaceAll((node, left) -> self.reaches(node) ? left - 1 : 0);
            stopping.values().removeIf(left -> left == 0);
        }
        if (isUnreached(unreached)) {
            ticks++;
        } else {
            ticks = 0;
            earlierTicks = 0;
            unreached = NOBODY;
            for (int voter : self.members().voters()) {
                unreached = isUnreached(voter) ? voter : unreached;
            }
        }
        if (unreached != NOBODY) {
            tellOthers(leader);
        }
    }

    /** A follower tells its leader once the wait is over. Everyone tells all members when those change, so that newcomers hear of it. */
    private void tellOthers(int leader) {
        Missing missing = new Missing(unreached, ticks + earlierTicks);
        if (ticks > 0 && !self.members().equals(lastMembers)) {
            self.members().all().stream()
                    .filter(node -> node != self.node && self.reaches(node))
                    .forEach(node -> self.send(node, RaftMessage.ANYONE, missing));
        } else if (leader != Raft.NO_LEADER
                && (ticks % REPEAT_TICKS == 0 || !stopping.isEmpty())
                && misses(unreached)
                && self.members().isPresent(self.node)) {
            self.send(leader, RaftMessage.ANYONE, missing);
        }
        lastMembers = self.members();
    }

    void onMissing(Missing missing) {
        if (missing.voter() == unreached) {
            earlierTicks = Math.max(earlierTicks, missing.ticks() - ticks);
        }
    }

    boolean misses(int voter) {
        return voter == unreached
                && (ticks + earlierTicks >= PATIENCE_TICKS
                        || (self.environment.isGone(voter)
                                && stopping.keySet().stream().anyMatch(self::reaches)))
                && isUnreached(voter)
                && self.members().present().size() == 3;
    }

    private boolean isUnreached(int voter) {
        return self.members().isPresent(voter) && !self.reaches(voter);
    }
}
