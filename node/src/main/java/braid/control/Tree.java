package braid.control;

import braid.catalog.Schema.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** The tree along which the catalog spreads: its own replicas at the top, and below them all other nodes by id. */
final class Tree {
    private static final int CHILDREN = 8;
    private static final int ALTERNATIVES = 3;

    private Tree() {}

    /**
     * Returns a node's parent, and then those that stand in for it. They have neighbouring ids, which usually means
     * other zones, and are always higher in the tree.
     */
    static List<Integer> parentsOf(int node, List<Integer> roots, Collection<Member> members) {
        if (roots.contains(node)) {
            return roots.stream().filter(root -> root != node).toList();
        }
        List<Integer> earlier = members.stream()
                .filter(member -> member.node() < node && !member.lost() && !roots.contains(member.node()))
                .map(Member::node)
                .toList();
        int underRoots = ALTERNATIVES * CHILDREN;
        if (earlier.size() < underRoots) {
            return startingAt(roots, earlier.size());
        }
        int parent = (earlier.size() - underRoots) / CHILDREN;
        int first = parent - parent % ALTERNATIVES;
        return startingAt(earlier.subList(first, first + ALTERNATIVES), parent);
    }

    private static List<Integer> startingAt(List<Integer> nodes, int index) {
        List<Integer> rotated = new ArrayList<>(nodes);
        Collections.rotate(rotated, -index);
        return rotated;
    }
}
