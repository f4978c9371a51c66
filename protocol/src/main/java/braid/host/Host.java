package braid.host;

/** Everything outside a node. */
public interface Host {
    Loop loop();

    Network network();

    Disk disk();

    /** Returns how large the heap may grow, from which limits follow. A simulated host has a small node's. */
    default long heapBytes() {
        return 1L << 30;
    }

    /** Returns the worker of this name, starting it on first use. */
    Worker worker(String name);

    /** Returns a worker for jobs that only compute, and so go on while the disk is stuck. */
    Worker calculator();
}
