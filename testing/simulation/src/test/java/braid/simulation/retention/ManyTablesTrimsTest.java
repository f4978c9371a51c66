package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Choosing trims costs no more than a pass over the tables. The simulation has one thread, whose allocations stand for its work. */
class ManyTablesTrimsTest extends Story {
    private static final int TABLES = 600;

    /** Less than a look at one table's values allocates. */
    private static final int BYTES_A_LOOK = 500;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @Test
    void trimsThatWaitForFlushesCostNoMoreAsTheyPileUp() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(4)), SMALL), 20, 1);
        createTables(cluster.operator.admin().keepingLatest());
        withholdValueFiles();
        writeFor(10);
        long early = allocatedBy(() -> writeFor(10));
        writeFor(40);

        long late = allocatedBy(() -> writeFor(10));

        assertThat(SimCluster.shardOn(node(0), 0).logs().history().trimmedThrough())
                .isZero();
        assertThat(late).isLessThan(early * 3 / 2);
        network.intercept(null);
    }

    @Test
    void trimsThatWaitForAFlushCostNothingForIdleTables() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(4)), SMALL), 20, 1);
        createTables(cluster.operator.admin().keepingLatest());
        writeFor(1);
        pass(20);
        long idle = allocatedBy(() -> pass(20));
        withholdValueFiles();
        writeFor(2);
        pass(20);

        long waiting = allocatedBy(() -> pass(20));

        assertThat(SimCluster.shardOn(node(0), 0).logs().history().hasEndedFiles())
                .isTrue();
        assertThat(waiting - idle).as("idle: %d", idle).isLessThan(20L * TABLES * BYTES_A_LOOK);
        network.intercept(null);
    }

    private void withholdValueFiles() {
        network.intercept((from, to, envelope, wire) -> {
            if (!envelope.message().getClass().getSimpleName().equals("CopyValueFile")) {
                wire.accept(envelope, 0);
            }
        });
    }

    private void createTables(Admin admin) {
        IntStream.range(0, TABLES).forEach(table -> world.await(admin.createTable("table" + table, 8, "", 1)));
    }

    private void writeFor(int seconds) {
        for (int i = 0; i < seconds; i++) {
            world.await(cluster.operator.writer().put("table0", "key" + i, world.noise(300)));
            pass(1);
        }
    }

    private long allocatedBy(Runnable work) {
        long before = threads.getCurrentThreadAllocatedBytes();
        work.run();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
