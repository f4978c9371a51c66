package braid.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** The steps by which a leader changes the members. One changes at most one present voter, so majorities overlap. */
final class MemberSteps {
    private MemberSteps() {}

    /**
     * Returns the next members, or the same if there is nothing to do yet. The last step must be committed. The leader is
     * never removed: it must hand over first.
     *
     * @param wanted the voters to move toward, or none
     * @param usable whether a node is trusted and reachable
     * @param caughtUp whether it is also close to the end of the log. An absent voter need not be, or a flood would keep it out.
     */
    static Members next(Members now, List<Integer> wanted, int leader, IntPredicate usable, IntPredicate caughtUp) {
        if (!now.former().isEmpty()) {
            return new Members(now.voters(), now.learners(), now.absent(), List.of());
        }
        Members next = wanted.isEmpty() ? now : toward(now, wanted, leader, usable, caughtUp);
        for (int node : now.absent()) {
            if (next.equals(now) && usable.test(node)) {
                next = step(now, now.voters(), now.learners(), without(now.absent(), node));
            }
        }
        return next.hasMajority(usable) ? next : now;
    }

    static Members withAbsent(Members now, int voter) {
        return step(now, now.voters(), now.learners(), with(now.absent(), voter));
    }

    private static Members toward(
            Members now, List<Integer> wanted, int leader, IntPredicate usable, IntPredicate caughtUp) {
        List<Integer> joining =
                wanted.stream().filter(node -> !now.isVoter(node)).toList();
        if (!joining.equals(now.learners())) {
            return step(now, now.voters(), joining, now.absent());
        }
        if (!joining.isEmpty()) {
            // No voter leaves until all have joined, and four or five are to last only a moment: two may share a zone,
            // and none can be absent.
            if (now.present().size() >= 3 && !joining.stream().allMatch(usable::test)) {
                return now;
            }
            return joining.stream()
                    .filter(caughtUp::test)
                    .findFirst()
                    .map(ready -> step(now, with(now.voters(), ready), without(joining, ready), now.absent()))
                    .orElse(now);
        }
        return now.voters().stream()
                .filter(node -> node != leader && !wanted.contains(node))
                .min(Comparator.comparing(now::isPresent).thenComparing(usable::test))
                .map(leaving -> withoutVoter(now, leaving))
                .orElse(wanted.contains(leader) ? step(now, wanted, joining, now.absent()) : now); // Only the order.
    }

    private static Members withoutVoter(Members now, int voter) {
        int present = now.isPresent(voter) ? now.present().size() : 0;
        if (present == 2 && !now.absent().isEmpty()) {
            return now; // Commits would be on one disk, though two are wanted.
        }
        // The third of three stays as a learner, since it has a say until the step is finished.
        List<Integer> learners = present == 3 ? List.of(voter) : List.of();
        return step(now, without(now.voters(), voter), learners, without(now.absent(), voter));
    }

    private static Members step(Members now, List<Integer> voters, List<Integer> learners, List<Integer> absent) {
        int before = now.present().size();
        int after = voters.size() - absent.size();
        boolean joint = (before == 2 && after == 3) || (before == 3 && after == 2);
        return new Members(voters, learners, absent, joint ? now.present() : List.of());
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
