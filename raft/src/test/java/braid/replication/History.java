package braid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.Entry;
import braid.raft.Members;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All that any replica of one shard has ever applied. It fails the run as soon as two replicas disagree. */
final class History {
    private final List<Entry> entries = new ArrayList<>();
    private final List<Long> digests = new ArrayList<>(List.of(0L));
    private final Map<Long, Integer> leaderByTerm = new HashMap<>();
    private Members members;

    History(Members firstMembers) {
        members = firstMembers;
    }

    static long digest(long before, Entry entry) {
        return (before * 31 + entry.term()) * 0x9E3779B97F4A7C15L
                + entry.payload().checksum();
    }

    void onApplied(Entry entry) {
        if (entry.index() <= size()) {
            Entry first = entries.get((int) entry.index() - 1);
            if (!first.equals(entry)) {
                throw new AssertionError("A committed entry was lost: " + first + " is now " + entry);
            }
            return;
        }
        assertThat(entry.index()).isEqualTo(size() + 1);
        digests.add(digest(digestAt(size()), entry));
        entries.add(entry);
        members = entry.members() == null ? members : entry.members();
    }

    void onLeading(int node, long term) {
        assertThat(leaderByTerm.computeIfAbsent(term, unused -> node))
                .as("the leader of term %d", term)
                .isEqualTo(node);
    }

    /** Accepts the loss that a forced recovery means. */
    void forgetAfter(long index) {
        entries.subList((int) index, entries.size()).clear();
        digests.subList((int) index + 1, digests.size()).clear();
    }

    long size() {
        return entries.size();
    }

    long digestAt(long index) {
        return digests.get((int) index);
    }

    Members members() {
        return members;
    }

    boolean contains(String text) {
        return entries.stream().anyMatch(entry -> entry.payload().text().equals(text));
    }
}
