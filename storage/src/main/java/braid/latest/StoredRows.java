package braid.latest;

import braid.host.Disk;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.wire.ByteWriter;
import java.util.List;
import java.util.function.Consumer;

/** Reads files of latest values as the changes that their rows once were. It blocks, and may throw {@link DamagedValuesException}. */
public final class StoredRows {
    private StoredRows() {}

    /**
     * Hands over each row between two stamps as a piece, partition by partition, and each partition's in the order of saving.
     *
     * @param files oldest first. A row that several of them have comes once.
     */
    public static void read(Disk disk, List<ValueFile> files, long after, long through, Consumer<Piece> use) {
        if (files.isEmpty()) {
            return;
        }
        long partition = PartitionIds.END;
        long sequence = 0;
        for (MergedRows rows = new MergedRows(FileRows.of(disk, files), 0, 0);
                rows.row().partition != PartitionIds.END;
                rows.next()) {
            Rows row = rows.row();
            if (row.stamp > after && row.stamp <= through && (row.partition != partition || row.sequence > sequence)) {
                partition = row.partition;
                sequence = row.sequence;
                use.accept(pieceOf(row));
            }
        }
    }

    private static Piece pieceOf(Rows row) {
        ByteWriter body = new ByteWriter(row.keyLength + row.sectionsLength + Long.BYTES);
        row.writeKey(body);
        row.writeSections(body);
        Piece.Builder piece = new Piece.Builder(Long.BYTES);
        piece.add(row.stamp, row.partition, row.sequence, 1, body.size());
        return piece.build(body.view());
    }
}
