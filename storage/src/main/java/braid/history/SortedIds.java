package braid.history;

import braid.model.PartitionSet;
import braid.readiness.Visits;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;

/** Picks a reader's partitions out of a list that rises by partition, and passes the others by bisection. */
final class SortedIds {
    private SortedIds() {}

    /** Passes on the index of each wanted partition. Beyond those and one bisection for each bound, a look is in vain. */
    static void select(int size, IntToLongFunction idAt, PartitionSet wanted, Visits visits, IntConsumer use) {
        int looks = 0;
        int finds = 0;
        for (int next = 0; next < size; ) {
            long id = idAt.applyAsLong(next++);
            looks++;
            if (wanted.contains(id)) {
                finds++;
                use.accept(next - 1);
                continue;
            }
            long bound = wanted.boundAfter(id);
            for (int high = size; next < high; looks++) {
                int middle = (next + high) >>> 1;
                if (idAt.applyAsLong(middle) < bound) {
                    next = middle + 1;
                } else {
                    high = middle;
                }
            }
        }
        visits.countExamined(looks, Math.max(0, looks - finds - Integer.SIZE * (wanted.bounds().length + 1)));
    }
}
