package braid.readiness;

import braid.model.PartitionSet;
import braid.model.Position;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One search of the {@link ReadinessSet} for the wanted partitions with news. It counts every look, at a partition or a
 * branch. On each level of the tree, a bound of the wanted ranges or a count's cut justifies a look at each child of one
 * branch. A partition with news for a reader justifies one on the way to it, and one that ends a list. Any more were in vain.
 */
final class Walk {
    private final Position after;
    private final PartitionSet wanted;
    private final Predicate<Branch> takesWhole;
    private final Predicate<Subtree> onFound;
    private int looks;
    private int partitions;
    private int finds;
    private int levels;

    /** Takes a test of the branches that need not be entered, and a function that returns whether to go on after a find. */
    Walk(Position after, PartitionSet wanted, Predicate<Branch> takesWhole, Predicate<Subtree> onFound) {
        this.after = after;
        this.wanted = wanted;
        this.takesWhole = takesWhole;
        this.onFound = onFound;
    }

    /** Returns whether it went on to the end. The function says how many looks on a level its finds or cuts justify. */
    boolean run(@Nullable Subtree root, Visits visits, IntToLongFunction looksForFinds) {
        levels = 1;
        boolean complete = root == null || !hasNews(root) || take(root, 1);
        long justified = levels * (1 + looksForFinds.applyAsLong(finds) + (long) Branch.WIDTH * wanted.bounds().length);
        visits.countExamined(partitions, (int) Math.max(0, looks - justified));
        return complete;
    }

    private boolean search(Branch branch, int level) {
        levels = Math.max(levels, level);
        int age = 0;
        for (Subtree next = branch.childByAge(0); next != null && hasNews(next); next = branch.childByAge(++age)) {
            if (!take(next, level)) {
                return false;
            }
        }
        return true;
    }

    private boolean take(Subtree subtree, int level) {
        if (!wanted.meets(subtree.lowest(), subtree.highest())) {
            return true;
        }
        if (subtree instanceof Branch branch && !takesWhole.test(branch)) {
            return search(branch, level + 1);
        }
        finds++;
        return onFound.test(subtree);
    }

    private boolean hasNews(Subtree subtree) {
        looks++;
        partitions += subtree instanceof PartitionLog ? 1 : 0;
        if (subtree.lastStamp != after.stamp() || subtree.lastStamp == after.completeStamp()) {
            return subtree.lastStamp > after.stamp();
        }
        PartitionLog latest = subtree.latest();
        return after.isBefore(latest.lastStamp, latest.partition, latest.lastSequence);
    }
}
