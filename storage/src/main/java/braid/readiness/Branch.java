package braid.readiness;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** The partitions whose ids agree above one hexadecimal digit. It has a child for each value of that digit in use, and at least two. */
final class Branch extends Subtree {
    private static final int DIGIT_BITS = 4;
    static final int WIDTH = 1 << DIGIT_BITS;

    private static final long EACH_DIGIT = 0x1111_1111_1111_1111L;

    private final @Nullable Subtree[] children = new Subtree[WIDTH];
    private final int shift;

    /**
     * All sixteen digits, from the lowest bits up: first the children's, by their last change, and then the unused. Links between the children
     * would cost each change two more cache misses, and the garbage collector their cards.
     */
    private long order = 0xFEDC_BA98_7654_3210L;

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
        lastStamp = first.lastStamp;
        if (first.parent != null) {
            first.parent.adopt(this);
        }
        adopt(first);
        moveToFront(digitOf(lowest));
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

    /** Notes new changes of one of its partitions. */
    void onChanged(long partition, long stamp, long added) {
        lowest = partition < lowest ? partition : lowest;
        highest = partition > highest ? partition : highest;
        changes += added;
        lastStamp = stamp;
        moveToFront(digitOf(partition));
    }

    /** Returns the child that so many others have changed after, or null if there are no more. */
    @Nullable
    Subtree childByAge(int age) {
        return age < WIDTH ? children[(int) (order >>> (age * DIGIT_BITS)) & (WIDTH - 1)] : null;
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
        return requireNonNull(childByAge(0)).latest();
    }

    private void moveToFront(int digit) {
        long others = order ^ (digit * EACH_DIGIT); // Zero only where the digit is.
        long zeros = (others - EACH_DIGIT) & ~others & (EACH_DIGIT << (DIGIT_BITS - 1));
        long moving = zeros ^ (zeros - 1); // The bits up to and including the digit's.
        order = (order & ~moving) | ((order << DIGIT_BITS) & moving) | digit;
    }

    private int digitOf(long partition) {
        return (int) (partition >>> shift) & (WIDTH - 1);
    }
}
