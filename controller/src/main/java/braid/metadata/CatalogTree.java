package braid.metadata;

import braid.catalog.Catalog;
import braid.catalog.Schema.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The tree along which the catalog spreads and surveys go: the catalog's own replicas at the top, and below them all
 * other nodes by id. So neither makes two machines talk that were not talking already.
 */
public final class CatalogTree {
    private static final int CHILDREN = 8;
    private static final int ALTERNATIVES = 3;

    private final List<Integer> roots;
    private final List<Integer> others;

    private CatalogTree(List<Integer> roots, Stream<Integer> nodesById) {
        this.roots = roots;
        this.others = nodesById.filter(node -> !roots.contains(node)).toList();
    }

    public static CatalogTree of(Catalog catalog) {
        return new CatalogTree(
                catalog.replicasOf(Catalog.SHARD),
                catalog.members().stream().filter(member -> !member.lost()).map(Member::node));
    }

    /** Returns the tree as it will be once the nodes with the first {@code size} ids have joined. */
    static CatalogTree foreseen(Catalog catalog, int size) {
        return new CatalogTree(
                catalog.replicasOf(Catalog.SHARD), IntStream.range(0, size).boxed());
    }

    /**
     * Returns a node's parent, and then those that stand in for it. They have neighbouring ids, which usually means
     * other zones, and are always higher in the tree.
     */
    List<Integer> parentsOf(int node) {
        if (roots.contains(node)) {
            return roots.stream().filter(root -> root != node).toList();
        }
        int found = Collections.binarySearch(others, node);
        int rank = found >= 0 ? found : -found - 1;
        int underRoots = ALTERNATIVES * CHILDREN;
        if (rank < underRoots) {
            return startingAt(roots, rank);
        }
        int parent = (rank - underRoots) / CHILDREN;
        int first = parent - parent % ALTERNATIVES;
        return startingAt(others.subList(first, first + ALTERNATIVES), parent);
    }

    public boolean isChild(int node, int parent) {
        return !roots.contains(node) && parentsOf(node).indexOf(parent) == 0;
    }

    /** Divides some nodes into branches: by each one whose parent is not among them, the rest that hang from it. */
    Map<Integer, List<Integer>> branchesOf(List<Integer> nodes) {
        Set<Integer> among = new HashSet<>(nodes);
        Map<Integer, List<Integer>> branches = new TreeMap<>();
        for (int node : nodes) {
            int head = headOf(node, among);
            List<Integer> rest = branches.computeIfAbsent(head, key -> new ArrayList<>());
            if (node != head) {
                rest.add(node);
            }
        }
        return branches;
    }

    private int headOf(int node, Set<Integer> among) {
        List<Integer> parents = roots.contains(node) ? List.of() : parentsOf(node);
        return !parents.isEmpty() && among.contains(parents.get(0)) ? headOf(parents.get(0), among) : node;
    }

    private static List<Integer> startingAt(List<Integer> nodes, int index) {
        List<Integer> rotated = new ArrayList<>(nodes);
        Collections.rotate(rotated, -index);
        return rotated;
    }
}
