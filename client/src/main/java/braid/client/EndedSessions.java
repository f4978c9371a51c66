package braid.client;

import braid.model.BraidException;
import braid.model.ShardRange;
import java.util.ArrayList;
import java.util.List;

/**
 * A writer's sessions to shards that have ended. Each holds up the sessions that follow it over the same slots, until its shard
 * has said what became of its writes. So a write is saved once and in order across a move, and a loss is still reported.
 */
final class EndedSessions {
    /** Takes over from a session. */
    interface Successors {
        /** Takes writes that are certainly unsaved, and that come before all which wait for the same slots. */
        void putFirst(List<PendingWrites> unsaved);

        void reportLoss(ShardRange slots, BraidException why);

        /** Takes a session that has all its outcomes. */
        void goOnFrom(ProducerSession ended);
    }

    private final Successors successors;
    private final Runnable wantsToSend;
    private final List<ProducerSession> sessions = new ArrayList<>();

    EndedSessions(Successors successors, Runnable wantsToSend) {
        this.successors = successors;
        this.wantsToSend = wantsToSend;
    }

    void add(ProducerSession session) {
        sessions.add(session);
    }

    List<ProducerSession> all() {
        return sessions.isEmpty() ? List.of() : List.copyOf(sessions);
    }

    boolean holdUp(ShardRange next) {
        return !sessions.isEmpty() && sessions.stream().anyMatch(ended -> ended.range.overlaps(next.from(), next.to()));
    }

    /** Lets go of the sessions that are done. */
    void advance() {
        for (ProducerSession session : all()) {
            if (session.hasMoved() || session.isSettled()) {
                sessions.remove(session);
                successors.putFirst(session.takeUnsaved());
                successors.goOnFrom(session);
                session.inheritedLosses.forEach(successors::reportLoss);
                wantsToSend.run();
            }
        }
    }
}
