package braid.journal;

import static org.assertj.core.api.Assertions.assertThat;

import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SparesTest {
    private static final int SEGMENT = 2048;
    private static final int BURST_SEGMENTS = 40;

    private final World world = new World(1);
    private final SimHost host = world.host("node");
    private Journal journal;

    @BeforeEach
    void open() throws IOException {
        journal = Journal.open(host, SEGMENT, (record, segment) -> {});
    }

    @Test
    void burstsThatFollowEachOtherReuseTheirFiles() {
        burst();
        burst();
        long before = host.disk().bytesWritten();

        for (int i = 0; i < 10; i++) {
            burst();
        }

        assertThat(host.disk().bytesWritten() - before).isLessThan(11L * BURST_SEGMENTS * SEGMENT);
    }

    @Test
    void theFilesOfABurstGoOnceNothingNeedsThem() {
        burst();

        world.runFor(Duration.ofSeconds(5));

        assertThat(host.disk().usedBytes()).isLessThanOrEqualTo(13L * SEGMENT + JournalTest.MARK_BYTES);
    }

    private void burst() {
        long segment = 0;
        for (int i = 0; i < BURST_SEGMENTS; i++) {
            segment = journal.append(List.of(Bytes.of(new byte[SEGMENT - 100]))).segment();
            world.await(journal.sync());
            world.runFor(Duration.ofMillis(20));
        }
        journal.releaseBefore(segment);
        world.runFor(Duration.ofMillis(100));
    }
}
