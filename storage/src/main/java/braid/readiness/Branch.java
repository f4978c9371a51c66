package braid.readiness;

import org.jspecify.annotations.Nullable;

/** The partitions whose ids agree above one hexadecimal digit. It has a child for each value of that digit in use, and at least two. */
final class Branch extends Subtree {
    private static final int DIGIT_BITS = 4;
    static final int WIDTH = 1 << DIGIT_BITS;

    private final @Nullable Subtree[] children = new Subtree[WIDTH];
    private final int shift;
    private Subtree newest;
    private long lowest;
    private long highest;
    private long changes;

    /** Takes the place of a subtree, which becomes its child, and has room for a partition that does not belong in that. */
    Branch(Subtree first, long partition) {
        int differingBit = Long.SIZE - 1 - Long.numberOfLeadingZeros(first.lowest() ^ partition);
        shift = differingBit / DIGIT_BITS * DIGIT_BITS;
        lowest = first.lowest();
        highest = first.highest();
        changes = first.changes();
        newest = first;
        if (first.parent != null) {
            first.parent.moveToFront(this);
            first.parent.unlink(first);
            first.parent.adopt(this);
        }
        adopt(first);
    }

    /** Returns whether a partition belongs here, whether or not it was ever written. */
    boolean spans(long partition) {
        return (partition ^ lowest) >>> shift < WIDTH;
    }

    @Nullable
    Subtree childFor(long partition) {
        return children[digitOf(partition)];
    }

    void adopt(Subtree child) {
        children[digitOf(child.lowest())] = child;
        child.parent = this;
    }

    /** Notes new changes of a partition under one of its children. */
    void onChanged(Subtree child, long partition, long added) {
        lowest = Math.min(lowest, partition);
        highest = Math.max(highest, partition);
        changes += added;
        moveToFront(child);
    }

    /** Takes a child out of the order, if it is there. Another must remain. */
    void unlink(Subtree child) {
        if (child.newer != null) {
            child.newer.older = child.older;
        }
        if (child.older != null) {
            child.older.newer = child.newer;
            newest = child == newest ? child.older : newest;
        }
        child.newer = null;
        child.older = null;
    }

    /** Returns the child that changed last. */
    Subtree newest() {
        return newest;
    }

    @Override
    long lowest() {
        return lowest;
    }

    @Override
    long highest() {
        return highest;
    }

    @Override
    long changes() {
        return changes;
    }

    @Override
    PartitionLog latest() {
        return newest.latest();
    }

    private void moveToFront(Subtree child) {
        if (child != newest) {
            unlink(child);
            child.older = newest;
            newest.newer = child;
            newest = child;
        }
    }

    private int digitOf(long partition) {
        return (int) (partition >>> shift) & (WIDTH - 1);
    }
}
