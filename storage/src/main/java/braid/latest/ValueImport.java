package braid.latest;

import braid.host.Disk;
import braid.model.PartitionIds;
import braid.model.Piece;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a file of the rows that a {@link SnapshotScan} has read in another shard. */
public final class ValueImport {
    private final ValueFileWriter writer;

    public ValueImport(Disk disk, ValueFile.Name name) {
        this.writer = new ValueFileWriter(disk, name);
    }

    /** Adds the next rows, by partition and sequence number. */
    public void add(List<Piece> pieces) throws IOException {
        for (Rows row = LogRows.of(pieces, none -> {}).after(0, 0); row.partition != PartitionIds.END; row.next()) {
            writer.addInTurn(row, Rows.NEVER, ValueFileWriter.Delete.TOMBSTONE);
        }
    }

    /** Makes the file durable, or returns null if there was no row. */
    public @Nullable ValueFile finish() throws IOException {
        return writer.finish();
    }
}
