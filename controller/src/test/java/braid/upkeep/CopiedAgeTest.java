package braid.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopiedAgeTest {
    private final Cell cell = new Cell(Duration.ofSeconds(80), 0);

    @Test
    void rebuildingEveryReplicaDoesNotMakeHistoryLastLonger() {
        cell.write(50);
        cell.runFor(50);
        Cell.NODES.forEach(this::rebuild);
        assertThat(cell.retainedChanges()).isEqualTo(200);

        cell.runFor(45);

        assertThat(Cell.NODES).allMatch(node -> cell.files(node).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneClockThatLeapsAheadDoesNotAgeTheCopies(int wrong) {
        cell.write(50);
        cell.runFor(15);
        cell.host(wrong).setClockOffset(Duration.ofDays(365));
        Cell.NODES.stream().filter(node -> node != wrong).forEach(this::rebuild);

        cell.runFor(20);

        assertThat(cell.retainedChanges()).isEqualTo(200);
    }

    private void rebuild(int node) {
        cell.host(node).crash();
        cell.host(node).disk().wipe();
        cell.runFor(2);
        cell.start(node);
        cell.runFor(2);
        cell.awaitTrusted(node);
    }
}
