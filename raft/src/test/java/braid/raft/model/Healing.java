package braid.raft.model;

import static braid.raft.model.Config.has;
import static braid.raft.model.Config.only;
import static braid.raft.model.Protocol.UNKNOWN;

import braid.raft.model.Node.Phase;

/** Checks that service returns: from a state, with no more faults, the nodes that are up commit a new entry. */
final class Healing {
    private final Protocol protocol;
    private final State state;
    private final int up;

    private Healing(Protocol protocol, State from, int up, boolean disksWork) {
        this.protocol = protocol;
        this.state = from.copy();
        this.up = up;
        for (int node = 0; node < state.size(); node++) {
            if (disksWork && state.node(node).isStuck()) {
                state.edit(node).stuckInTerm = 0;
            }
        }
    }

    /** Returns the promise that is broken, or null. */
    static String check(Protocol protocol, State state) {
        if (Integer.bitCount(state.damaged) > 1 && protocol.follows(Rule.ONE_LOST_DISK)) {
            return null; // The shard may wait for an operator.
        }
        int present = 0;
        for (int node = 0; node < state.size(); node++) {
            present |= state.node(node).phase == Phase.REMOVED ? 0 : only(node);
        }
        String broken = new Healing(protocol, state, present, true).run("service does not return with all nodes up");
        if (broken == null && hasOneStuckOfThree(state)) {
            broken = new Healing(protocol, state, present, false).run("service does not return beside a stuck disk");
        }
        return broken == null && isDownToTwo(state)
                ? new Healing(protocol, state, state.committed.config.voters(), true)
                        .run("service does not return without the absent voter")
                : broken;
    }

    /** Returns whether one disk is stuck, and no leader has begun to change the three voters. */
    private static boolean hasOneStuckOfThree(State state) {
        int stuck = 0;
        for (int node = 0; node < state.size(); node++) {
            stuck += state.node(node).isStuck() ? 1 : 0;
        }
        for (Log log : state.appended) {
            if (log != null && log.configIndex > 1) {
                return false;
            }
        }
        return stuck == 1 && Integer.bitCount(state.committed.config.voters()) == 3;
    }

    /** Returns whether a step to two voters is finished and committed, and no leader has begun to add a third. */
    private static boolean isDownToTwo(State state) {
        int voters = state.committed.config.voters();
        for (int term = state.committed.term; term < state.appended.length; term++) {
            if (state.appended[term] != null && state.appended[term].config.voters() != voters) {
                return false;
            }
        }
        return Integer.bitCount(voters) == 2 && state.committed.config.former() == 0;
    }

    /** The second round is for a replica that could end its inquiry only once others were trusted. */
    private String run(String ifStuck) {
        for (int round = 0; round < 2; round++) {
            endInquiries();
            if (electAndCommit() || state.broken != null) {
                return state.broken;
            }
        }
        return ifStuck;
    }

    private void endInquiries() {
        for (int node = 0; node < state.size(); node++) {
            if (has(up, node) && state.node(node).phase == Phase.INQUIRING) {
                for (int other = 0; other < state.size(); other++) {
                    if (other != node && has(up, other)) {
                        protocol.answer(state, node, other);
                    }
                }
                if (protocol.termFound(state, node) != UNKNOWN) {
                    protocol.conclude(state, node);
                }
            }
        }
    }

    private boolean electAndCommit() {
        int term = state.highestTerm() + 1; // As after a failed attempt.
        for (int candidate = 0; candidate < state.size(); candidate++) {
            for (int backers = up; backers > 0; backers = (backers - 1) & up) {
                if (protocol.winsTrial(state, candidate, term, backers)) {
                    protocol.stand(state, candidate, term, backers);
                    return commitUnder(candidate, backers);
                }
            }
        }
        return false;
    }

    private boolean commitUnder(int leader, int backers) {
        for (int node = 0; node < state.size(); node++) {
            if (node != leader && has(backers, node)) {
                protocol.vote(state, node, leader);
            }
        }
        protocol.lead(state, leader);
        int term = state.node(leader).term;
        for (int node = 0; node < state.size(); node++) {
            if (has(up, node) && state.node(node).takesPart() && protocol.sent(state, term, node) != null) {
                protocol.greet(state, node, term);
                if (!state.node(node).isStuck()) {
                    protocol.save(state, node, term, state.appendedIn(term));
                }
            }
        }
        return state.committed.term == term;
    }
}
