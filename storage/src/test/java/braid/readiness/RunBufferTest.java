package braid.readiness;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

final class RunBufferTest {
    /** A window of tiny changes in many partitions has about so many. */
    private static final int RUNS = 150_000;

    @Test
    void aRunTakesLittleMoreThanItsRow() {
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        RunBuffer runs = new RunBuffer();
        PartitionLog log = new PartitionLog(1);
        long before = thread.getCurrentThreadAllocatedBytes();

        for (int stamp = 1; stamp <= RUNS; stamp++) {
            runs.add(log, 1);
        }

        assertThat((thread.getCurrentThreadAllocatedBytes() - before) / RUNS).isBetween(16L, 20L);
    }
}
