package braid.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import braid.shard.Registers.Put;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullJournalTest {
    /** An update that expects it takes room in the log, and none in later checkpoints. */
    private static final long WRONG_STAMP = 1;

    private final Cell cell = new Cell(Duration.ofSeconds(80), 0);

    @Test
    void retentionMakesRoomThoughNoJournalHasRoomForItsEntry() {
        cell.write(200);
        cell.runFor(1);
        Cell.NODES.forEach(node -> cell.host(node).disk().fill(0));
        var tooLarge =
                cell.shard(cell.leader()).update(List.of(new Put("key", WRONG_STAMP, Bytes.of(new byte[200_000]))));
        cell.runFor(70);
        assertThat(tooLarge).isNotDone();
        assertThat(cell.retainedChanges()).isEqualTo(800);

        cell.runFor(25);
        cell.write(5);
        cell.runFor(1);

        assertThat(tooLarge).isDone();
        assertThat(cell.retainedChanges()).isEqualTo(20);
    }
}
