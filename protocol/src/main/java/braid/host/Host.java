package braid.host;

import org.jspecify.annotations.Nullable;

/** Everything outside a node. */
public interface Host {
    Loop loop();

    Network network();

    Disk disk();

    /** Returns the budget for the heap, from which all limits on memory follow. */
    NodeMemory memory();

    default int cores() {
        return 2;
    }

    /** The CPU time of the loop's thread, and that of the whole process divided by its cores. */
    record CpuTime(long loopMicros, long perCoreMicros) {}

    /** Returns what has been used so far. Call it on the loop. A simulated host uses none. */
    default CpuTime cpuTime() {
        return new CpuTime(0, 0);
    }

    /** The cores on which the process may run, and how many of them no program uses. */
    record MachineLoad(int cores, double idleCores, double stolenCores) {
        /** However busy compilers and other programs keep a machine, the scheduler takes some of it from them for a thread that wakes. */
        private static final double LEAST_SPARE = 0.25;

        /** Returns how many more cores could be had. A host that withholds cores from its virtual machine would not run the idle ones either. */
        public double spareCores() {
            double least = cores * LEAST_SPARE;
            return Math.max(Math.max(idleCores, least) - stolenCores, least * LEAST_SPARE);
        }
    }

    /** Returns the mean since the last call, or null if it is not known. */
    default @Nullable MachineLoad machineLoad() {
        return null;
    }

    /** Returns the worker of this name, starting it on first use. */
    Worker worker(String name);

    ComputePool calculator();
}
