package braid.host;

import org.jspecify.annotations.Nullable;

/** Everything outside a node. */
public interface Host extends Heap {
    Loop loop();

    Network network();

    Disk disk();

    /** A simulated host has a small node's heap. */
    @Override
    default long heapBytes() {
        return 1L << 30;
    }

    default int cores() {
        return 2;
    }

    /** The CPU time of the loop's thread, and that of the whole process divided by its cores. */
    record CpuTime(long loopMicros, long perCoreMicros) {}

    /** Returns what has been used so far. Call it on the loop. A simulated host uses none. */
    default CpuTime cpuTime() {
        return new CpuTime(0, 0);
    }

    /** The cores on which the process may run, and how many of them some program uses or a virtual machine's host withholds, and the latter alone. */
    record MachineLoad(int cores, double busyCores, double withheldCores) {}

    /** Returns the mean since the last call, or null if it is not known. */
    default @Nullable MachineLoad machineLoad() {
        return null;
    }

    /** Returns how busy the process's cores have been since the last call, with any work, or 0 if that is not known. */
    default int machinePercent() {
        return 0;
    }

    /** Returns the worker of this name, starting it on first use. */
    Worker worker(String name);

    ComputePool calculator();
}
