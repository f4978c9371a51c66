package braid.raft.model;

import static braid.raft.model.Config.covers;
import static braid.raft.model.Config.has;
import static braid.raft.model.Config.isMajority;
import static braid.raft.model.Config.only;

import braid.raft.model.Node.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The rules of {@link braid.raft.Raft}, without its timers. Each method is one event at one node, and changes the state
 * that it is given. Answers, votes and acks are noted when they are sent and used at any later time, also after their
 * sender has restarted. Only the trial before an election is atomic.
 */
final class Protocol {
    static final int UNKNOWN = -1;

    private final Set<Rule> rules;

    Protocol(Set<Rule> rules) {
        this.rules = rules;
    }

    boolean follows(Rule rule) {
        return rules.contains(rule);
    }

    // Starting

    /** A leader tells of all that it has appended, saved or not. */
    void answer(State state, int asker, int other) {
        Node node = state.edit(asker);
        Node answer = state.node(other);
        node.heard |= only(other);
        node.heardTrusted = (node.heardTrusted & ~only(other)) | (answer.trusted ? only(other) : 0);
        node.highestTerm = Math.max(node.highestTerm, answer.term);
        Log log = answer.phase == Phase.LEADING ? state.appendedIn(answer.term) : answer.log;
        if (log.isAfter(node.newest) && follows(Rule.NEWEST_LOG_DECIDES)) {
            node.newest = log;
        }
    }

    /** Returns the term that an inquiry has found, or {@link #UNKNOWN}. */
    int termFound(State state, int asker) {
        Node node = state.node(asker);
        Config config = node.newest.config;
        int heard = node.heard | only(asker);
        int named = node.log.config.voters();
        if (node.log.index == 0 && !has(named, asker) && !covers(heard, named) && node.heardTrusted == 0) {
            return UNKNOWN;
        }
        if (covers(heard, config.all()) && (isCommitted(state, node.newest) || !follows(Rule.TERM_MORE_IN_A_CHANGE))) {
            return node.highestTerm;
        }
        int awaited = config.voters() | (follows(Rule.THIRD_ANSWERS) ? config.former() : 0);
        boolean enough = covers(heard, follows(Rule.ABSENT_NOT_AWAITED) ? awaited : config.all())
                || isQuorum(node.heardTrusted, config, Rule.BOTH_VOTE);
        boolean termMore =
                has(awaited, asker) || (Integer.bitCount(awaited & ~heard) > 1 && follows(Rule.LEARNER_TERM_MORE));
        return !enough ? UNKNOWN : termMore ? node.highestTerm + 1 : node.highestTerm;
    }

    /** Returns whether a log's last change of members is committed, which is the earliest that anyone can know it. */
    private static boolean isCommitted(State state, Log log) {
        Log change = log;
        while (change.index > log.configIndex) {
            change = change.before;
        }
        return state.committed.holds(change);
    }

    void conclude(State state, int asker) {
        int term = termFound(state, asker);
        Node node = state.edit(asker);
        int unheard = state.everyone() & ~(node.heard | only(asker));
        if (unheard != 0 && term == node.highestTerm && follows(Rule.NO_VOTE_IN_AN_OLDER_BALLOT)) {
            node.unheard = unheard;
            node.unheardTerm = term + 1;
        }
        node.enter(Phase.FOLLOWING);
        node.term = term;
        node.voted = true;
    }

    // Elections

    /** Returns whether these nodes, the candidate among them, would let it win a trial in a term. */
    boolean winsTrial(State state, int candidate, int term, int backers) {
        Node node = state.node(candidate);
        Config config = node.log.config;
        if (!has(backers, candidate)
                || (node.isStuck() && !(follows(Rule.STUCK_VOTER_STANDS) && has(config.voters(), candidate)))
                || !has(follows(Rule.LEARNER_STANDS) ? config.all() : config.voters(), candidate)) {
            return false;
        }
        int trusted = 0;
        int unsaved = 0;
        int blank = 0;
        int doubtful = 0;
        for (int other = 0; other < state.size(); other++) {
            if (has(backers, other)) {
                Node backer = state.node(other);
                if (backer.term > term || !backer.takesPart() || (other != candidate && !backs(state, other, node))) {
                    return false;
                }
                trusted |= backer.trusted ? only(other) : 0;
                unsaved |= backer.wouldSave(term) ? 0 : only(other);
                blank |= backer.blank ? only(other) : 0;
                doubtful |= backer.doubtful ? only(other) : 0;
            }
        }
        return wins(node, backers, trusted, unsaved, areTwoLost(blank, doubtful));
    }

    void stand(State state, int candidate, int trialTerm, int backers) {
        for (int other = 0; other < state.size(); other++) {
            if (has(backers, other)) {
                state.edit(other).learn(trialTerm);
            }
        }
        Node node = state.edit(candidate);
        node.learn(trialTerm + 1);
        node.enter(Phase.STANDING);
        vote(state, candidate, candidate);
    }

    boolean mayVote(State state, int voter, int candidate) {
        Node node = state.node(voter);
        Node asker = state.node(candidate);
        return node.takesPart()
                && (node.term < asker.term || (node.term == asker.term && !node.voted))
                && !(has(node.unheard, candidate) && asker.term <= node.unheardTerm)
                && backs(state, voter, asker);
    }

    void vote(State state, int voter, int candidate) {
        Node node = state.edit(voter);
        node.learn(state.node(candidate).term);
        node.voted = true;
        Node asker = state.edit(candidate);
        asker.heard |= only(voter);
        asker.heardTrusted |= node.trusted ? only(voter) : 0;
        asker.heardUnsaved |= node.wouldSave(node.term) ? 0 : only(voter);
        asker.heardBlank |= node.blank ? only(voter) : 0;
        asker.heardDoubtful |= node.doubtful ? only(voter) : 0;
    }

    boolean isElected(Node candidate) {
        return wins(
                candidate,
                candidate.heard,
                candidate.heardTrusted,
                candidate.heardUnsaved,
                areTwoLost(candidate.heardBlank, candidate.heardDoubtful));
    }

    private boolean areTwoLost(int blank, int doubtful) {
        return blank != 0 && Integer.bitCount(blank | doubtful) > 1 && follows(Rule.NO_DOUBT_BESIDE_AN_EMPTY_DISK);
    }

    void lead(State state, int winner) {
        Node node = state.edit(winner);
        if (state.appendedIn(node.term) != null) {
            state.broken = "two leaders in a term";
        }
        node.enter(Phase.LEADING);
        trust(state, winner);
        state.append(node.log.plus(node.term, node.log.config));
        checkLeaders(state);
    }

    // Following

    /** Returns all that the leader of a term has sent to a node while that was a member, or null. */
    Log sent(State state, int term, int node) {
        for (Log log = state.appendedIn(term); log != null && log.term == term; log = log.before) {
            if (has(log.config.all(), node)) {
                return log;
            }
        }
        return null;
    }

    /** The leader hears from an untrusted follower for the first time. */
    void greet(State state, int follower, int term) {
        Node node = state.edit(follower);
        node.learn(term);
        node.trustIndex = state.appendedIn(term).index;
    }

    /** A node, which may be the leader, saves a part of what the leader of a term has appended. */
    void save(State state, int saver, int term, Log part) {
        Node node = state.edit(saver);
        node.learn(term);
        if (node.phase == Phase.STANDING) {
            node.enter(Phase.FOLLOWING);
        }
        if (!node.log.holds(part)) {
            node.log = part;
        }
        if (node.trustIndex != 0 && part.index >= node.trustIndex) {
            trust(state, saver);
        }
        int leader = leaderOf(state, term);
        if (node.trusted && leader != UNKNOWN && part.term == term) {
            Node leading = state.edit(leader);
            leading.setSavedBy(saver, Math.max(leading.savedBy(saver), part.index));
            commit(state, leader);
        }
        if (leader != UNKNOWN) {
            vouch(state, leader);
        }
        commitAlone(state, saver, part);
    }

    /** A follower commits what its leader has vouched for, whatever has become of that leader and the members since. */
    private void commitAlone(State state, int follower, Log saved) {
        Node node = state.edit(follower);
        if (node.vouchedInTerm != node.term && follows(Rule.VOUCH_ENDS_WITH_THE_TERM)) {
            node.setVouched(0);
        }
        Log part = saved;
        while (part.index > node.vouched) {
            part = part.before;
        }
        noteCommit(state, part);
        if (part.index == node.vouched) {
            node.setVouched(0);
        }
    }

    /** A stuck disk saves entries that came in an earlier term, and that its votes since then have left out of account. */
    void saveLate(State state, int saver, int term, Log part) {
        Node node = state.edit(saver);
        node.stuckInTerm = term;
        node.log = part;
    }

    // Leading

    int leaderOf(State state, int term) {
        for (int node = 0; node < state.size(); node++) {
            if (state.node(node).phase == Phase.LEADING && state.node(node).term == term) {
                return node;
            }
        }
        return UNKNOWN;
    }

    /** Returns the members that a leader's next entry may name. It may take any voter for absent, rightly or not. */
    List<Config> nextMembers(State state, int leader) {
        Node node = state.node(leader);
        Log log = state.appendedIn(node.term);
        Config now = log.config;
        List<Config> next = new ArrayList<>(List.of(now));
        boolean settled = node.commit >= Math.max(1, log.configIndex);
        if (!has(now.voters(), leader)) {
            return next;
        }
        if (now.former() != 0 && (settled || !follows(Rule.FINISH_AFTER_COMMIT))) {
            next.add(new Config(now.voters(), now.learners(), 0));
        }
        for (int other = 0; other < state.size() && settled && now.former() == 0; other++) {
            int one = only(other);
            int voters = Integer.bitCount(now.voters());
            if (!has(now.voters(), other)) {
                next.add(new Config(now.voters(), now.learners() ^ one, 0));
                if (has(now.learners(), other) && state.node(other).trusted && state.node(other).term == node.term) {
                    next.add(new Config(now.voters() | one, now.learners() ^ one, voters == 2 ? now.voters() : 0));
                }
            } else if (other != leader && voters == 3) {
                next.add(new Config(now.voters() ^ one, now.learners() | one, now.voters()));
            } else if (other != leader && voters > 3) {
                next.add(new Config(now.voters() ^ one, now.learners(), 0));
            }
        }
        return next;
    }

    void propose(State state, int leader, Config members) {
        int term = state.node(leader).term;
        state.append(state.appendedIn(term).plus(term, members));
        commit(state, leader);
        vouch(state, leader);
    }

    /** Tells each follower at once how much it may commit by itself. */
    private void vouch(State state, int leader) {
        Node node = state.node(leader);
        Log log = state.appendedIn(node.term);
        int index = follows(Rule.VOUCH_FOR_THE_SAVED) ? (log.holds(node.log) ? node.log.index : 0) : log.index;
        if (node.commit < Math.max(1, log.configIndex) && follows(Rule.VOUCH_ONCE_SETTLED)) {
            return;
        }
        for (int other = 0; other < state.size(); other++) {
            Node follower = state.node(other);
            boolean suffices = isQuorum(only(leader) | only(other), log.config, Rule.BOTH_SAVE)
                    || !follows(Rule.VOUCH_FOR_A_MAJORITY);
            if (other != leader && follower.term == node.term && follower.trusted && suffices) {
                state.edit(other).setVouched(index > node.commit ? index : 0);
            }
        }
    }

    /** Commits as soon as the acks have been sent, which is the earliest that a writer could be told. */
    private void commit(State state, int leader) {
        Node node = state.edit(leader);
        Log log = state.appendedIn(node.term);
        for (Log part = log; part.term == node.term && part.index > node.commit; part = part.before) {
            int savers = 0;
            for (int other = 0; other < state.size(); other++) {
                savers |= node.savedBy(other) >= part.index ? only(other) : 0;
            }
            if (isQuorum(savers, log.config, Rule.BOTH_SAVE)) {
                node.commit = part.index;
                noteCommit(state, part);
            }
        }
        for (int other = 0; other < state.size(); other++) {
            if (node.savedBy(other) <= node.commit) {
                node.setSavedBy(other, 0); // So that states which differ only in spent acks are one.
            }
        }
    }

    private void noteCommit(State state, Log part) {
        if (part.index > 0 && part.holds(state.committed)) {
            state.committed = part;
        } else if (!state.committed.holds(part)) {
            state.broken = "a committed entry is replaced";
        }
        checkLeaders(state);
    }

    /** Returns whether some leader could have a read confirmed now, without an entry, though its log lacks a commit. */
    boolean confirmsAnOldLog(State state) {
        for (int leader = 0; leader < state.size(); leader++) {
            Node node = state.node(leader);
            Log log = state.appendedIn(node.term);
            if (node.phase != Phase.LEADING || node.commit == 0 || log.holds(state.committed)) {
                continue;
            }
            int confirmers = 0;
            for (int other = 0; other < state.size(); other++) {
                Node each = state.node(other);
                boolean counts = each.trusted || !follows(Rule.ONLY_THE_TRUSTED_CONFIRM);
                confirmers |= counts && each.term <= node.term ? only(other) : 0;
            }
            if (node.commit == log.index && isQuorum(confirmers, log.config, Rule.BOTH_SAVE)) {
                return true;
            }
        }
        return false;
    }

    private void checkLeaders(State state) {
        for (int term = state.committed.term; term < state.appended.length; term++) {
            if (state.appended[term] != null && !state.appended[term].holds(state.committed)) {
                state.broken = "a leader lacks a committed entry";
            }
        }
    }

    private void trust(State state, int replica) {
        Node node = state.edit(replica);
        node.trusted = true;
        node.blank = false;
        node.doubtful = false;
        node.trustIndex = 0;
        node.forgetUnheard();
        state.damaged &= ~only(replica);
    }

    /** The third of three compares only terms. */
    private boolean backs(State state, int voter, Node candidate) {
        Log own = state.node(voter).log;
        Config config = candidate.log.config;
        return has(config.voters(), voter)
                ? !own.isAfter(candidate.log)
                : has(everyone(config), voter) && own.term <= candidate.log.term;
    }

    private boolean wins(Node candidate, int votes, int trustedVotes, int unsavedVotes, boolean twoAreLost) {
        Config config = candidate.log.config;
        int counted = trustedVotes & ~(follows(Rule.UNSAVED_ONLY_IF_UNANIMOUS) ? unsavedVotes : 0);
        boolean lasts = !follows(Rule.MAJORITY_SAVES_THE_TERM)
                || unsavedVotes == 0
                || isQuorum(votes & ~unsavedVotes, config, Rule.BOTH_VOTE);
        return (candidate.trusted && isQuorum(counted, config, Rule.BOTH_VOTE))
                || (covers(votes, everyone(config)) && lasts && !twoAreLost);
    }

    private int everyone(Config config) {
        return config.voters() | (follows(Rule.THIRD_VOTES) ? config.former() : 0);
    }

    private boolean isQuorum(int nodes, Config config, Rule jointly) {
        return isMajority(nodes, config.voters())
                && (config.former() == 0 || !follows(jointly) || isMajority(nodes, config.former()));
    }
}
