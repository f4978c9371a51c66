package braid.raft;

import java.util.Map;
import java.util.TreeMap;

/**
 * Finds how much of a winner's log any election among the same disks would keep. If they are a backup, the history that was
 * given up may have had another winner, and other entries in place of the rest.
 */
final class SharedPast {
    private SharedPast() {}

    static long lastStampOf(ReplicaState self, Map<Integer, Ballot.Cast> votes) {
        RaftLog log = self.log;
        Map<Integer, Long> held = new TreeMap<>();
        long rivalTerm = -1;
        for (var cast : votes.entrySet()) {
            LogPosition last = cast.getValue().vote().last();
            if (last.leadsTo(log.last()) || log.holds(last.index(), last.term())) {
                held.put(cast.getKey(), last.index());
            } else {
                rivalTerm = Math.max(rivalTerm, last.term());
            }
        }
        long shared = self.commit();
        for (long end : held.values()) {
            if (end > shared
                    && log.entry(end).term() > rivalTerm
                    && self.members().hasMajority(node -> held.getOrDefault(node, 0L) >= end)) {
                shared = end;
            }
        }
        long stamp = log.entry(shared).stamp();
        // An earlier winner among the same copies may have spread the rest before it fell.
        for (long index = self.commit() + 1; index <= log.lastIndex(); index++) {
            TermStart start = log.entry(index).termStart();
            if (start != null && start.restored()) {
                stamp = Math.min(stamp, log.entry(index - 1).stamp() - start.unsure());
            }
        }
        return stamp;
    }
}
