package braid.host;

/** The memory of a node, from which each {@link HeapShare} follows. Any thread may call. */
public interface Heap {
    /** Returns how large the heap may grow. */
    long heapBytes();

    /** Returns how much of that the last collection left in use, from 0 to 1. Some of it may be garbage. */
    default double partInUse() {
        return 0;
    }
}
