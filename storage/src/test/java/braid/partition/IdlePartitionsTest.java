package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;

import braid.history.Archive;
import braid.history.Journaled;
import braid.readiness.PlainLogs;
import braid.testing.World;
import braid.wire.Bytes;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class IdlePartitionsTest {
    private static final Bytes CHANGE = Bytes.utf8("change");

    /** Work is counted as the bytes allocated. The simulated workers run on this thread, so theirs count too. */
    @Test
    void sealingAWindowTakesNoWorkForIdlePartitions() {
        long withFew = bytesAllocatedToSeal(1_000);

        assertThat(bytesAllocatedToSeal(100_000)).isLessThan(2 * withFew);
    }

    private static long bytesAllocatedToSeal(int idlePartitions) {
        World world = new World(1);
        PartitionLogs logs = new Storage(world.host("node"), Archive.MAX_WINDOWS_PER_FILE).open(0, null);
        for (int partition = 0; partition < idlePartitions; partition++) {
            logs.append(1, PlainLogs.unnumbered(partition, 1, CHANGE));
        }
        world.await(logs.seal(1, Journaled.NOWHERE, true));
        sealWindows(world, logs, 2);

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        sealWindows(world, logs, 50);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private static void sealWindows(World world, PartitionLogs logs, int count) {
        for (int window = 0; window < count; window++) {
            long stamp = logs.lastStamp() + 1;
            logs.append(stamp, PlainLogs.unnumbered(7, 1, CHANGE));
            world.await(logs.seal(stamp, Journaled.NOWHERE, false));
        }
    }
}
