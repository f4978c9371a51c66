package braid.raft;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The nodes that hold a shard. Learners get the log, but do not vote. */
public record Members(List<Integer> voters, List<Integer> learners) {
    public Members {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
    }

    public static Members of(List<Integer> voters) {
        return new Members(voters, List.of());
    }

    /** Returns the voters, then the learners. */
    public List<Integer> all() {
        return learners.isEmpty()
                ? voters
                : Stream.concat(voters.stream(), learners.stream()).toList();
    }

    public boolean isVoter(int node) {
        return voters.contains(node);
    }

    /** Returns whether more than half of the voters pass a test. */
    public boolean hasMajority(IntPredicate test) {
        int passed = 0;
        for (int voter : voters) {
            passed += test.test(voter) ? 1 : 0;
        }
        return passed > voters.size() / 2;
    }
}
