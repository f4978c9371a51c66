package braid.raft.model;

import braid.raft.model.Node.Phase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;

/** Where a search begins. A longer past gives old disks more to remember than a search could reach from the first. */
enum Start {
    /** A leads A, B and C. A fourth node is a learner. */
    ALL_IN,
    /** All four are voters, as in the midst of a move. */
    FOUR_VOTERS,
    /** C is absent, and does not know. */
    ONE_OUT,
    /** C was absent and is back, and now B is absent. */
    ANOTHER_OUT,
    /** C was absent and has been replaced by D, and knows of neither. */
    REPLACED,
    /** A alone has an entry that makes C absent. Meanwhile C has come to lead, and has replaced A by D. */
    FORKED,
    /** A move to new nodes has made all of them voters but the last, which is a learner. */
    LAST_JOINS,
    /** It has made the last one a voter too. */
    ALL_JOINED,
    /** Of five voters, A and D know that F is the sixth. F has voted for D, and has forgotten both on an old disk. */
    SIXTH_FORGOT;

    static final Config FOUNDERS = new Config(0b111, 0, 0);

    private static final int A = 1;
    private static final int B = 2;
    private static final int C = 4;
    private static final int D = 8;

    State state(int nodes) {
        int learner = nodes > 3 ? D : 0;
        Log first = Log.empty(FOUNDERS).plus(1, new Config(A | B | C, learner, 0));
        Log out = step(first, A | B, C | learner);
        return switch (this) {
            case ALL_IN -> ledBy(0, List.of(first, first, first, first).subList(0, nodes));
            case FOUR_VOTERS -> {
                Log last = first.plus(1, new Config(A | B | C | D, 0, 0));
                yield ledBy(0, List.of(last, last, last, last));
            }
            case ONE_OUT -> ledBy(0, List.of(out, out, first, out).subList(0, nodes));
            case ANOTHER_OUT -> {
                Log back = step(out, A | B | C, learner);
                Log last = step(back, A | C, B | learner);
                yield ledBy(0, List.of(last, back, last, last).subList(0, nodes));
            }
            case REPLACED -> {
                Log last = step(out.plus(1, new Config(A | B, D, 0)), A | B | D, 0);
                yield ledBy(0, List.of(last, last, first, last));
            }
            case FORKED -> {
                Log last = first.plus(2, first.config)
                        .plus(2, new Config(A | B | C | D, 0, 0))
                        .plus(2, new Config(B | C | D, 0, 0));
                yield ledBy(2, List.of(out.before, last, last, last));
            }
            case LAST_JOINS -> ledBy(0, Collections.nCopies(nodes, moving(nodes, nodes - 1)));
            case ALL_JOINED -> ledBy(0, Collections.nCopies(nodes, moving(nodes, nodes)));
            case SIXTH_FORGOT -> sixthForgot();
        };
    }

    /** Six nodes have too many states for a search in which any of them may stand. */
    boolean hasMoreCandidates() {
        return this != SIXTH_FORGOT;
    }

    /** Returns the log of a move that made all new nodes learners, and has then promoted them one by one. */
    private static Log moving(int nodes, int voters) {
        int everyone = Config.only(nodes) - 1;
        Log log = Log.empty(FOUNDERS);
        for (int count = 3; count <= voters; count++) {
            int promoted = Config.only(count) - 1;
            log = log.plus(1, new Config(promoted, everyone & ~promoted, 0));
        }
        return log;
    }

    private static State sixthForgot() {
        int candidate = 3;
        int sixth = 5;
        Protocol protocol = new Protocol(EnumSet.allOf(Rule.class));
        State state = LAST_JOINS.state(6);
        Log old = state.committed;
        protocol.propose(state, 0, new Config(state.everyone(), 0, 0));
        for (int saver : List.of(0, candidate, sixth)) {
            protocol.save(state, saver, 1, state.appendedIn(1));
        }
        protocol.stand(state, candidate, 1, B | C | D | Config.only(sixth));
        protocol.vote(state, sixth, candidate);
        state.replace(sixth, new Node(1, old));
        state.damaged = Config.only(sixth);
        state.entries = 0;
        return state;
    }

    /** Adds both entries of a step between two voters and three. */
    private static Log step(Log log, int voters, int learners) {
        return log.plus(1, new Config(voters, learners, log.config.voters())).plus(1, new Config(voters, learners, 0));
    }

    private static State ledBy(int leader, List<Log> logs) {
        Log committed = logs.get(leader);
        Log[] appended = new Log[committed.term + 1];
        List<Node> nodes = new ArrayList<>();
        for (Log log : logs) {
            Node node = new Node(log.term, log);
            node.enter(nodes.size() == leader ? Phase.LEADING : Phase.FOLLOWING);
            node.trusted = true;
            node.voted = true;
            node.commit = nodes.size() == leader ? committed.index : 0;
            nodes.add(node);
            appended[log.term] = log;
        }
        appended[committed.term] = committed;
        return new State(nodes.toArray(Node[]::new), appended, committed);
    }
}
