package braid.raft;

import braid.raft.RaftMessage.Vote;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The votes of one round, and the two ways to win it. */
final class Ballot {
    /** A vote, and the incarnation that cast it. */
    record Cast(long incarnation, Vote vote) {}

    private final boolean candidateTrusted;
    private final Members members;
    private final List<Integer> everyone;
    private final Map<Integer, Cast> votes = new TreeMap<>();

    Ballot(boolean candidateTrusted, Members members) {
        this.everyone = members.presentOrFormer();
        this.candidateTrusted = candidateTrusted;
        this.members = members;
    }

    /** Returns all whose votes a unanimous win takes. */
    List<Integer> everyone() {
        return everyone;
    }

    void add(int node, long incarnation, Vote vote) {
        if (everyone.contains(node)) {
            votes.put(node, new Cast(incarnation, vote));
        }
    }

    Map<Integer, Cast> votes() {
        return votes;
    }

    boolean isUnsaved(int node) {
        return votes.containsKey(node) && !isSaved(node);
    }

    boolean isWon() {
        return (candidateTrusted && members.hasMajority(this::isTrusted)) || isWonUnanimously();
    }

    /** Returns the voters that have not voted, or if all have, those whose stuck or lost disks stand in the way. */
    List<Integer> waitingFor() {
        List<Integer> silent =
                everyone.stream().filter(voter -> !votes.containsKey(voter)).toList();
        if (!silent.isEmpty()) {
            return silent;
        }
        return members.hasMajority(this::isSaved)
                ? lostVoters()
                : everyone.stream().filter(voter -> !isSaved(voter)).toList();
    }

    /**
     * A committed entry was on two disks at least. If only one has lost data, another voter still has the entry, and
     * votes for no log that lacks it. Two {@link #lostVoters} show that this cannot be counted on. A voter whose disk is stuck
     * may forget the term, but then hears of it at its next start from the majority that has saved it.
     */
    private boolean isWonUnanimously() {
        return votes.size() == everyone.size()
                && members.hasMajority(this::isSaved)
                && (lostVoters().size() < Math.min(2, votes.size())
                        || votes.values().stream().allMatch(cast -> cast.vote.mayFound()));
    }

    /** A power cut can leave every voter doubtful, so those count only beside one that has surely lost data. */
    private List<Integer> lostVoters() {
        boolean oneIsBlank = votes.values().stream().anyMatch(cast -> cast.vote.blank());
        return votes.entrySet().stream()
                .filter(each -> each.getValue().vote.blank()
                        || (oneIsBlank && each.getValue().vote.doubtful()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isTrusted(int node) {
        Cast cast = votes.get(node);
        return cast != null && cast.vote.trusted() && !cast.vote.unsaved();
    }

    private boolean isSaved(int node) {
        Cast cast = votes.get(node);
        return cast != null && !cast.vote.unsaved();
    }
}
