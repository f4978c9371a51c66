package braid.readiness;

import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.TableStamps;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's partitions in a tree by id, each of whose branches lists its children by their last change, newest first.
 *
 * <pre>
 *   root -> p3x @ 95 -> p1x @ 91 -> p0x @ 60 -> ...     for a reader at 90 this list ends at p0x,
 *            '-> p37 @ 95 -> p32 @ 12 -> ...            and this one at p32
 * </pre>
 *
 * <p>Changes arrive in stream order, so moving a partition and its branches to the front keeps the lists sorted. The
 * children with news for a reader are then a prefix of each list, wherever that reader is, and a branch of others'
 * partitions is passed with one look. One tree therefore serves every reader, holds nothing for any of them, and has no
 * dirty flag that somebody must clear or could lose.
 */
final class ReadinessSet {
    private final Visits visits;
    private @Nullable Subtree root;
    private int size;

    ReadinessSet(Visits visits) {
        this.visits = visits;
    }

    /** Finds or adds a partition that is about to change. {@link #onChanged} must come next. */
    PartitionLog logOf(long partition) {
        Branch parent = null;
        Subtree found = root;
        while (found instanceof Branch branch && branch.spans(partition)) {
            parent = branch;
            found = branch.childFor(partition);
        }
        if (found instanceof PartitionLog known && known.partition == partition) {
            return known;
        }
        PartitionLog log = new PartitionLog(partition);
        size++;
        Branch home = found == null ? parent : new Branch(found, partition);
        if (home != null) {
            home.adopt(log);
        }
        if (parent == null) {
            root = home == null ? log : home;
        }
        return log;
    }

    /** Returns how many partitions it has. */
    int size() {
        return size;
    }

    /** Moves a partition that has just had some changes to the front. */
    void onChanged(PartitionLog log, long added) {
        for (Branch branch = log.parent; branch != null; branch = branch.parent) {
            branch.onChanged(log.partition, log.lastStamp, added);
        }
    }

    /** Returns exactly those of the wanted partitions that have a change after a position, in no useful order. */
    List<PartitionLog> readyAfter(Position position, PartitionSet wanted) {
        List<PartitionLog> ready = new ArrayList<>();
        allReadyAfter(position, wanted, ready::add);
        return ready;
    }

    /** Returns whether every such partition passes a test. Walks no further than it must. */
    boolean allReadyAfter(Position position, PartitionSet wanted, Predicate<PartitionLog> test) {
        return new Walk(position, wanted, branch -> false, found -> test.test(found.latest()))
                .run(root, visits, finds -> 2L * finds);
    }

    /** Adds up the wanted partitions' last sequence numbers. It enters only the branches that a bound or a cut divides. */
    void count(PartitionSet wanted, Tally tally) {
        new Walk(
                        Position.START,
                        wanted,
                        branch -> tally.takesWhole(wanted, branch.lowest(), branch.highest()),
                        found -> {
                            tally.add(found.lowest(), found.changes());
                            return true;
                        })
                .run(root, visits, finds -> Branch.WIDTH * (tally.sums().length - 1L));
    }

    /** Enters only the branches that have several tables, and news after the stamp. */
    SortedMap<Integer, Long> lastStampsByTable(PartitionSet tables, TableStamps after, int most) {
        SortedMap<Integer, Long> lasts = new TreeMap<>();
        new Walk(
                        Position.endOf(after.all()),
                        tables,
                        branch -> PartitionIds.table(branch.lowest()) == PartitionIds.table(branch.highest()),
                        found -> {
                            int table = PartitionIds.table(found.lowest());
                            if (found.lastStamp > after.of(table)) {
                                lasts.merge(table, found.lastStamp, Math::max);
                            }
                            return lasts.size() < most;
                        })
                .run(root, new Visits(), finds -> 0);
        return lasts;
    }
}
