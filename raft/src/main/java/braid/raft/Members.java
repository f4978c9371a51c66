package braid.raft;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The nodes that hold a shard.
 *
 * <p>With only two voters <i>present</i>, every commit is on both, so either can vouch for the other. That is safe only
 * if no majority of three can act unknown to one of them. So a step between two and three takes two entries: the first
 * names the former voters too, and the second drops them once the first is committed.
 *
 * @param learners get the log, but do not vote
 * @param absent voters that were out of reach for long, and count as learners until they have caught up again
 * @param former during a step between two present voters and three, those from before it; otherwise empty
 */
public record Members(List<Integer> voters, List<Integer> learners, List<Integer> absent, List<Integer> former) {
    public Members {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
        absent = List.copyOf(absent);
        former = List.copyOf(former);
    }

    public Members(List<Integer> voters, List<Integer> learners) {
        this(voters, learners, List.of(), List.of());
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

    public boolean isOnlyVoter(int node) {
        return voters.size() == 1 && isVoter(node);
    }

    /** Returns the voters that count. */
    public List<Integer> present() {
        return absent.isEmpty()
                ? voters
                : voters.stream().filter(this::isPresent).toList();
    }

    boolean isPresent(int node) {
        return voters.contains(node) && !absent.contains(node);
    }

    /** Returns whether a leader has a step to take, now or when a voter is back, whichever voters are wanted. */
    boolean isInFlux() {
        return !absent.isEmpty() || !former.isEmpty();
    }

    /** Returns whether a voter is absent or on its way back, so that the shard cannot yet do without another. */
    boolean isAwaited(int node) {
        return isVoter(node) && (absent.contains(node) || (!former.isEmpty() && !former.contains(node)));
    }

    /** Returns all who may have had a part in a commit that this log does not show. */
    public List<Integer> presentOrFormer() {
        return Stream.concat(present().stream(), former.stream()).distinct().toList();
    }

    /** Returns whether more than half of the present voters pass a test, and more than half of any former ones. */
    public boolean hasMajority(IntPredicate test) {
        return isMajority(voters, absent, test) && (former.isEmpty() || isMajority(former, List.of(), test));
    }

    private static boolean isMajority(List<Integer> nodes, List<Integer> except, IntPredicate test) {
        int passed = 0;
        int size = nodes.size();
        boolean exceptNone = except.isEmpty();
        for (int i = 0; i < size; i++) {
            Integer node = nodes.get(i);
            passed += (exceptNone || !except.contains(node)) && test.test(node) ? 1 : 0;
        }
        return passed > (size - except.size()) / 2;
    }
}
