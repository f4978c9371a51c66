package braid.history;

import static org.assertj.core.api.Assertions.assertThat;

import braid.history.WindowDirectory.Block;
import braid.history.WindowEncoder.Logged;
import braid.host.Disk;
import braid.journal.RecordAddress;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.model.TableStamps;
import braid.readiness.Visits;
import braid.testing.World;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readiness is the way into history: what a directory does not name is not read, whatever the blocks hold. */
class WindowDirectoryTest {
    private final Disk disk = new World(1).host("node").disk();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changesAreLostIfADirectoryOmitsTheirPartition(boolean asPieces) throws IOException {
        List<Run> runs = LongStream.range(0, 12)
                .mapToObj(i -> new Run(1 + i / 3, i % 3, 1 + i / 3, 1, Bytes.utf8("change".repeat(20))))
                .toList();
        List<Logged> pieces = Piece.of(runs).stream()
                .map(piece -> new Logged(asPieces ? piece.compressed() : piece, RecordAddress.NOT_KEPT))
                .toList();
        try (Disk.File file = disk.create(HistoryFile.name(0, 0))) {
            WindowEncoder.encode(0, 0, pieces).writeTo(file, 0);
        }
        Window window = HistoryFile.use(disk, 0, 0, file -> file.window(0, 0));
        Block block = window.directory().blocks().get(0);
        assertThat(block.codec() == null).isEqualTo(asPieces);
        assertThat(read(window)).isEqualTo(runs);

        block.entries().remove(2);
        if (!asPieces) { // A block of runs is expanded by its entries' sizes, so there the partition is shown as idle.
            block.entries()
                    .add(new WindowDirectory.Entry(
                            2, 0, 0, 0, block.entries().get(0).rawBytes()));
        }

        assertThat(read(window))
                .isEqualTo(runs.stream().filter(run -> run.partition() != 2).toList());
    }

    private List<Run> read(Window window) {
        Selection selection = HistoryFile.use(
                disk,
                0,
                0,
                file -> window.read(file, PartitionSet.ALL, Position.START, TableStamps.NONE, new Visits()));
        return Piece.runsOf(ReadAhead.of(selection, Position.START, Long.MAX_VALUE, Long.MAX_VALUE)
                .pieces());
    }
}
