package braid.raft.model;

import static braid.raft.model.Config.has;
import static braid.raft.model.Config.name;
import static braid.raft.model.Config.only;
import static braid.raft.model.Protocol.UNKNOWN;

import braid.raft.model.Node.Phase;
import java.util.EnumSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** All that can happen next to a shard, within bounds: any event of the {@link Protocol}, or a restart on any disk. */
final class Model {
    /**
     * How far a search goes: the highest term, and the entries, restarts and stuck disks after its start.
     *
     * @param damagesWrites whether one disk may lose the entries of its last write while another is empty
     */
    record Bounds(Start start, int nodes, int terms, int entries, int restarts, int stalls, boolean damagesWrites) {
        Bounds(Start start, int nodes, int terms, int entries, int restarts, int stalls) {
            this(start, nodes, terms, entries, restarts, stalls, false);
        }
    }

    /** An event, and the node at which it happens. */
    record Step(String event, int node) {
        @Override
        public String toString() {
            return name(node) + " " + event;
        }
    }

    final Protocol protocol;
    private final Bounds bounds;

    Model(Bounds bounds, Rule... without) {
        EnumSet<Rule> rules = EnumSet.allOf(Rule.class);
        for (Rule rule : without) {
            rules.remove(rule);
        }
        this.protocol = new Protocol(rules);
        this.bounds = bounds;
    }

    State start() {
        return bounds.start.state(bounds.nodes);
    }

    void forEachNext(State state, BiConsumer<Step, State> action) {
        for (int node = 0; node < state.size(); node++) {
            new Turn(state, node, action).takeAll();
        }
    }

    /** The steps of one node. */
    private final class Turn {
        private final State state;
        private final int self;
        private final Node node;
        private final BiConsumer<Step, State> action;

        Turn(State state, int self, BiConsumer<Step, State> action) {
            this.state = state;
            this.self = self;
            this.node = state.node(self);
            this.action = action;
        }

        void takeAll() {
            if (node.phase == Phase.INQUIRING) {
                inquire();
            } else if (node.takesPart()) {
                elect();
                follow();
                lead();
            }
            if (node.phase != Phase.REMOVED) {
                stall();
                fail();
            }
        }

        private void inquire() {
            forEachOther(other -> {
                if (state.node(other).phase != Phase.REMOVED) {
                    State answered = state.copy();
                    protocol.answer(answered, self, other);
                    Node asker = answered.node(self);
                    if (!Config.covers(asker.heard | only(self), asker.newest.config.all())
                            || protocol.termFound(answered, self) == UNKNOWN) {
                        action.accept(new Step("gets an answer", self), answered);
                    }
                    int term = protocol.termFound(answered, self);
                    if (term != UNKNOWN && term <= bounds.terms) {
                        State concluded = answered.copy();
                        protocol.conclude(concluded, self);
                        action.accept(new Step("ends its inquiry", self), concluded);
                    }
                }
            });
        }

        private void elect() {
            boolean mayStand = state.entries < bounds.entries && bounds.start.hasMoreCandidates();
            int lastTrial = mayStand ? Math.min(state.highestTerm(), bounds.terms - 1) : 0;
            for (int term = Math.max(1, node.term); term <= lastTrial; term++) {
                for (int backers = 1; backers <= state.everyone(); backers++) {
                    if (protocol.winsTrial(state, self, term, backers)) {
                        int trialTerm = term;
                        int trialBackers = backers;
                        take("stands", next -> protocol.stand(next, self, trialTerm, trialBackers));
                    }
                }
            }
            forEachOther(other -> {
                if (state.node(other).phase == Phase.STANDING
                        && state.entries < bounds.entries
                        && protocol.mayVote(state, self, other)) {
                    take("votes", next -> {
                        protocol.vote(next, self, other);
                        if (protocol.isElected(next.node(other))) {
                            protocol.lead(next, other);
                        }
                    });
                }
            });
        }

        private void follow() {
            for (int each = node.term; each < state.appended.length; each++) {
                int term = each;
                Log log = protocol.sent(state, term, self);
                if (log == null) {
                    continue;
                }
                if (!node.trusted
                        && (term > node.term || node.trustIndex == 0)
                        && log == state.appended[term]
                        && protocol.leaderOf(state, term) != UNKNOWN) {
                    take("is heard by the leader", next -> protocol.greet(next, self, term));
                }
                for (Log prefix = log; prefix.index > 0 && !node.isStuck(); prefix = prefix.before) {
                    Log part = prefix;
                    take("saves", next -> protocol.save(next, self, term, part));
                    if (part.term != term && node.log.holds(part)) {
                        break;
                    }
                }
            }
        }

        private void lead() {
            if (node.phase == Phase.LEADING && state.entries < bounds.entries) {
                for (Config members : protocol.nextMembers(state, self)) {
                    take("appends", next -> protocol.propose(next, self, members));
                }
            }
        }

        private void stall() {
            if (!node.isStuck()) {
                if (state.stalls < bounds.stalls && node.term > 0) {
                    take("finds its disk stuck", next -> {
                        next.edit(self).stuckInTerm = node.term;
                        next.stalls++;
                    });
                }
                return;
            }
            take("finds its disk working", next -> {
                next.edit(self).stuckInTerm = 0;
                next.edit(self).heardUnsaved &= ~only(self);
                if (node.phase == Phase.STANDING
                        && state.entries < bounds.entries
                        && protocol.isElected(next.node(self))) {
                    protocol.lead(next, self);
                }
            });
            for (int each = node.stuckInTerm; each < node.term && node.takesPart(); each++) {
                int term = each;
                for (Log prefix = protocol.sent(state, term, self);
                        prefix != null && !node.log.holds(prefix);
                        prefix = prefix.before) {
                    Log part = prefix;
                    take("saves late", next -> protocol.saveLate(next, self, term, part));
                }
            }
        }

        /** An old disk has any log that was ever sent to this node, whether or not it arrived. */
        private void fail() {
            if (has(state.damaged, self) && !has(state.committed.config.all(), self)) {
                take("is removed", next -> {
                    next.replace(self, new Node(0, Log.empty(Start.FOUNDERS)));
                    next.edit(self).enter(Phase.REMOVED);
                    next.damaged &= ~only(self);
                });
            }
            if (state.restarts == bounds.restarts) {
                return;
            }
            int savedTerm = node.isStuck() ? node.stuckInTerm : node.term;
            restart("restarts", savedTerm, node.log, 0, node.blank, node.doubtful);
            if (bounds.damagesWrites && !has(state.damaged, self) && isAtMostOneOtherLost(other -> other.blank)) {
                for (Log left = node.log; left.index > 0; left = left.before) {
                    restart("restarts without its last write", savedTerm, left, only(self), false, true);
                }
            }
            boolean mayLoseAll = (state.damaged & ~only(self)) == 0 || !protocol.follows(Rule.ONE_LOST_DISK);
            if (mayLoseAll || isAtMostOneOtherLost(other -> other.doubtful)) {
                restart("restarts empty", 0, Log.empty(Start.FOUNDERS), only(self), bounds.damagesWrites, false);
            }
            for (int term = 1; term <= node.term && mayLoseAll; term++) {
                for (Log old = protocol.sent(state, term, self); old != null && old.term == term; old = old.before) {
                    restart("restarts on an old disk", term, old, only(self), false, false);
                }
            }
        }

        private boolean isAtMostOneOtherLost(Predicate<Node> how) {
            int others = state.damaged & ~only(self);
            return others == 0
                    || (Integer.bitCount(others) == 1 && how.test(state.node(Integer.numberOfTrailingZeros(others))));
        }

        private void restart(String event, int term, Log log, int damage, boolean blank, boolean doubtful) {
            take(event, next -> {
                next.replace(self, new Node(term, log));
                next.edit(self).stuckInTerm = node.isStuck() ? term : 0;
                next.edit(self).blank = blank;
                next.edit(self).doubtful = doubtful;
                next.damaged |= damage;
                next.restarts++;
            });
        }

        private void forEachOther(IntConsumer step) {
            for (int other = 0; other < state.size(); other++) {
                if (other != self) {
                    step.accept(other);
                }
            }
        }

        private void take(String event, Consumer<State> change) {
            State next = state.copy();
            change.accept(next);
            action.accept(new Step(event, self), next);
        }
    }
}
