package braid.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** The way from a shard's members to the wanted voters. A step changes at most one voter, so majorities overlap. */
final class MemberSteps {
    private MemberSteps() {}

    /**
     * Returns the next members, or the same if there is nothing to do yet. The leader is never removed: it must hand
     * over first.
     *
     * @param usable whether a node is trusted and reachable
     * @param caughtUp whether it is also close to the end of the log
     */
    static Members next(Members now, List<Integer> wanted, int leader, IntPredicate usable, IntPredicate caughtUp) {
        List<Integer> joining =
                wanted.stream().filter(node -> !now.isVoter(node)).toList();
        if (!joining.equals(now.learners())) {
            return new Members(now.voters(), joining);
        }
        List<Integer> ready = joining.stream().filter(caughtUp::test).toList();
        List<Integer> leaving = now.voters().stream()
                .filter(node -> node != leader && !wanted.contains(node))
                .toList();
        Members next = now;
        if (!ready.isEmpty()) {
            next = new Members(with(now.voters(), ready.get(0)), without(joining, ready.get(0)));
        } else if (joining.isEmpty() && !leaving.isEmpty()) {
            int first = leaving.stream()
                    .filter(node -> !usable.test(node))
                    .findFirst()
                    .orElse(leaving.get(0));
            // The third of three stays for one more step, as a witness for elections.
            next = new Members(without(now.voters(), first), now.voters().size() == 3 ? List.of(first) : List.of());
        } else if (joining.isEmpty() && wanted.contains(leader)) {
            next = Members.of(wanted); // Only the order can differ.
        }
        return next.hasMajority(usable) ? next : now;
    }

    private static List<Integer> with(List<Integer> nodes, int added) {
        List<Integer> more = new ArrayList<>(nodes);
        more.add(added);
        return more;
    }

    private static List<Integer> without(List<Integer> nodes, int removed) {
        return nodes.stream().filter(node -> node != removed).toList();
    }
}
