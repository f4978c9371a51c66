package braid.raft;

import braid.raft.RaftMessage.Answer;
import braid.raft.RaftMessage.Inquiry;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first thing a replica does. An earlier incarnation may have voted in terms that this disk has forgotten, so it
 * finds a term that is at least as high as any of those. Every such term is known to the candidate that asked.
 *
 * <p>The disk may have forgotten the members too. So the members that count are those of the most up-to-date log among
 * the answers, and each answer may name more nodes to ask. A log with this node as its only voter names nobody, and may be from
 * before the shard grew. So such a replica also waits for the <em>witnesses</em> that its node names.
 */
final class TermInquiry {
    private static final int RETRY_TICKS = 4;
    /** How long to wait for everyone before settling for less, which costs an election. */
    private static final int PATIENCE_TICKS = 20;

    private final ReplicaState self;
    private final TreeSet<Integer> asked = new TreeSet<>();
    private final TreeMap<Integer, Answer> answers = new TreeMap<>();
    /** The members that its maker named, while this replica may be one that is still to join them. */
    private @Nullable Members joining;

    /** Whether its node has yet to name the witnesses. */
    private boolean awaitsWitnesses;

    private List<Integer> witnesses = List.of();

    /** Whether nodes that it does not know may yet call. */
    private boolean listens;

    private Members members;
    private long membersIndex;
    private LogPosition membersKnownAt;
    private long highestTerm;
    private long highestCommit;
    private int ticks;

    TermInquiry(ReplicaState self) {
        this.self = self;
        members = self.members();
        membersIndex = self.log.membersIndex();
        membersKnownAt = self.log.last();
        highestTerm = self.term();
        members.all().forEach(this::ask);
        Members named = self.state().firstMembers();
        if (self.state().blank() && !named.isVoter(self.node)) {
            joining = named;
            named.voters().stream().filter(each -> !asked.contains(each)).forEach(this::ask);
        }
    }

    /** Asks a node, unless it has answered. */
    void ask(int node) {
        if (node != self.node && !answers.containsKey(node)) {
            asked.add(node);
            send(node);
        }
    }

    void onPeerFound(int node) {
        if (asked.contains(node)) {
            send(node);
        }
    }

    void onNamedAsVoter() {
        joining = null;
    }

    void awaitWitnesses() {
        awaitsWitnesses = true;
        listens = true;
    }

    void onWitnesses(List<Integer> nodes) {
        awaitsWitnesses = false;
        witnesses = nodes;
        nodes.stream().filter(node -> !asked.contains(node)).forEach(this::ask);
    }

    void tick() {
        if (++ticks % RETRY_TICKS == 0) {
            asked.forEach(this::send); // Also those that have answered: they may since have dropped a dead member.
        }
    }

    void onAnswer(int node, long term, Answer answer) {
        answers.put(node, answer);
        highestTerm = Math.max(highestTerm, term);
        highestCommit = Math.max(highestCommit, answer.commit());
        if (answer.last().isAfter(membersKnownAt)) {
            membersKnownAt = answer.last();
            members = answer.members();
            membersIndex = answer.membersIndex();
            members.all().stream().filter(each -> !asked.contains(each)).forEach(this::ask);
        }
    }

    /** Returns the term to start from, once enough have answered. */
    OptionalLong outcome() {
        OptionalLong term = termByAnswers();
        if (self.state().copied() && hasCommitsOfItsOwn() && !self.environment.mayOutdateOtherCopies()) {
            return OptionalLong.empty();
        }
        if (self.state().copied() && hasMissedAColdStart() && !self.environment.mayFollowNewerCopies()) {
            return OptionalLong.empty();
        }
        // Voters that have all just started may be those that a forced recovery or a restore has given up.
        boolean mayGoOn = term.isEmpty()
                || self.log.lastIndex() == 0
                || members.hasMajority(this::vouches)
                || self.environment.hasAskedAround();
        return mayGoOn ? term : OptionalLong.empty();
    }

    /** Disks of one moment cannot be so, since a commit is on two of them before anyone knows of it. */
    private boolean hasCommitsOfItsOwn() {
        LogPosition committed = self.log.position(self.commit());
        return Stream.of(self.log.membersAt(self.commit()), self.members())
                        .allMatch(each -> each.present().size() > 1
                                && each.presentOrFormer().stream().allMatch(this::hasALog))
                && answers.values().stream().allMatch(answer -> committed.isAfter(answer.last()));
    }

    /**
     * Nor can they be so, since a cold start takes the vote of every present voter, in a term beyond its log. One such copy beside
     * older ones stops by itself.
     */
    private boolean hasMissedAColdStart() {
        if (self.state().blank()
                || self.log.lastIndex() == 0
                || self.term() > self.log.last().term()) {
            return false;
        }
        long newer = answers.values().stream()
                .filter(answer ->
                        answer.members().isPresent(self.node) && answer.last().term() > self.term())
                .filter(answer ->
                        answer.coldStartAfter() >= self.log.lastEntry().stamp())
                .count();
        boolean oneIsEmpty = members.present().stream().anyMatch(node -> isHeard(node) && !hasALog(node));
        return newer >= (oneIsEmpty ? 1 : 2);
    }

    private boolean hasALog(int node) {
        Answer answer = answers.get(node);
        return node == self.node || (answer != null && answer.last().index() > 0);
    }

    private OptionalLong termByAnswers() {
        if (mayBeMisled() || mayHaveGrown()) {
            return OptionalLong.empty();
        }
        // Until the members are committed, a node that they no longer name may still win an election.
        boolean settled = membersIndex <= Math.max(1, Math.max(highestCommit, self.commit()));
        if (settled && members.all().stream().allMatch(this::isHeard)) {
            return OptionalLong.of(highestTerm);
        }
        List<Integer> voters = members.presentOrFormer();
        if (!voters.stream().allMatch(this::isHeard) && !members.hasMajority(this::vouches)) {
            return OptionalLong.empty();
        }
        // If an entry made this node a voter and it voted for that log, both the leader and the candidate know.
        if (!voters.contains(self.node) && waitingFor().size() <= 1) {
            return OptionalLong.of(highestTerm);
        }
        // One that is silent may be a candidate holding an earlier incarnation's vote. But it stood only after a
        // majority had the term before, so its term is at most one above the highest heard.
        boolean hopeless =
                !members.absent().isEmpty() && members.absent().stream().noneMatch(self::reaches);
        return hopeless || ticks >= PATIENCE_TICKS ? OptionalLong.of(highestTerm + 1) : OptionalLong.empty();
    }

    /**
     * Returns a test that every rightful leader's log passes, for this replica to use until its own log can be trusted.
     * The log reaches all that anyone has seen committed. A candidate that takes a blank replica for a voter may be
     * living in the past, so its log is also not older than that of this replica's predecessor, nor than that of a voter
     * who says that this replica is none.
     */
    Predicate<LogPosition> leastLog() {
        long commit = highestCommit;
        LogPosition own = self.answer().last();
        boolean predecessorKnewMore = own.isAfter(self.log.last());
        List<LogPosition> withoutSelf = answers.entrySet().stream()
                .filter(each -> self.state().blank())
                .filter(each -> each.getValue().members().isVoter(each.getKey()))
                .filter(each -> !each.getValue().members().isVoter(self.node))
                .map(each -> each.getValue().last())
                .toList();
        return last -> last.index() >= commit
                && !(predecessorKnewMore && own.isAfter(last))
                && withoutSelf.stream().noneMatch(other -> other.isAfter(last));
    }

    /**
     * Returns whether a ballot may have begun before this replica started. Another vote in it may be from a disk that had
     * lost data then and has been repaired since, so with this one it could hold two such votes.
     */
    boolean mayPrecede(int candidate, long term) {
        return !isHeard(candidate) && term <= highestTerm + 1;
    }

    Iterable<Integer> asked() {
        return asked;
    }

    List<Integer> waitingFor() {
        if (knowsNoOtherVoter() && !mayBeMisled()) {
            List<Integer> silent = asked.stream().filter(node -> !isHeard(node)).toList();
            return silent.isEmpty() ? List.of(self.node) : silent;
        }
        List<Integer> awaited = mayBeMisled()
                ? self.state().firstMembers().voters()
                : members.isOnlyVoter(self.node) ? witnesses : members.presentOrFormer();
        return awaited.stream().filter(voter -> !isHeard(voter)).toList();
    }

    /**
     * Any log is newer than an empty one, even an old disk's. So a replica that was made to join does not let untrusted
     * answers overrule its maker before it has heard the voters that its maker named. Nor does it believe any log that
     * calls it a voter: that may be from an earlier time as a member, as is a trusted replica's that has been cut off
     * since, or the beginning of its own.
     */
    private boolean mayBeMisled() {
        if (joining == null
                || joining.voters().stream().allMatch(this::isHeard)
                || joining.hasMajority(this::vouches)) {
            return false;
        }
        return members.isVoter(self.node)
                || (self.log.lastIndex() == 0 && answers.values().stream().noneMatch(Answer::trusted));
    }

    private boolean mayHaveGrown() {
        boolean isListening = ticks < PATIENCE_TICKS
                && (listens || self.state().copied() || !asked.stream().allMatch(this::isHeard));
        return awaitsWitnesses
                || knowsNoOtherVoter()
                || (members.isOnlyVoter(self.node)
                        && (isListening || !witnesses.stream().allMatch(this::isHeard)));
    }

    /** Returns whether this replica has lost a part of its log, and no log that it has heard of has another voter. */
    private boolean knowsNoOtherVoter() {
        return members.isOnlyVoter(self.node) && self.state().blank() && !self.mayFound();
    }

    private boolean isHeard(int node) {
        return node == self.node || answers.containsKey(node);
    }

    private boolean vouches(int node) {
        Answer answer = answers.get(node);
        return answer != null && answer.trusted();
    }

    private void send(int node) {
        self.send(node, RaftMessage.ANYONE, new Inquiry(self.ancestry.committed()));
    }
}
