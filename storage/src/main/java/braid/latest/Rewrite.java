package braid.latest;

import braid.host.Disk;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Stamps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Makes one file, step by step, of the rows that are still needed: each key's last, and those that a snapshot may read. */
public final class Rewrite {
    private static final int BYTES_A_STEP = 4 << 20;
    private static final int BYTES_A_ROW = 32;

    private final ResolvedRows rows;
    private final SnapshotPoints points;
    private final boolean isOldest;
    private final Horizon horizon;
    private final ValueFileWriter writer;
    private final List<Position> expired = new ArrayList<>();

    /**
     * What a rewrite is to make.
     *
     * @param isOldest whether no file of the table comes before it, so that a delete has nothing to hide there
     */
    public record Target(Disk disk, ValueFile.Name name, SnapshotPoints points, boolean isOldest, Horizon horizon) {
        public Target(Disk disk, ValueFile.Name name, SnapshotPoints points, boolean isOldest) {
            this(disk, name, points, isOldest, Horizon.OF_SNAPSHOTS);
        }
    }

    private Rewrite(List<Rows.Source> sources, Target target, KeyTable table) {
        this.rows = new ResolvedRows(sources, table, 0, 0, PartitionIds.END);
        this.points = target.points;
        this.isOldest = target.isOldest;
        this.horizon = target.horizon;
        this.writer = new ValueFileWriter(target.disk, target.name);
    }

    /** Begins with a table's pieces from a part of the log, in stream order. It tells of the stamps of changes without a key. */
    public static Rewrite ofLog(List<Piece> pieces, Target target, KeyTable table, LongConsumer onKeyless) {
        return new Rewrite(List.of(LogRows.of(pieces, onKeyless)), target, table);
    }

    /** Begins with files that follow each other, oldest first. */
    public static Rewrite ofFiles(List<ValueFile> files, Target target, KeyTable table) {
        return new Rewrite(FileRows.of(target.disk, files), target, table);
    }

    /** Does some of the work, and returns whether any is left. */
    public boolean step() throws IOException {
        for (long bytes = 0; rows.hasRow() && bytes < BYTES_A_STEP; rows.next()) {
            Rows row = rows.row();
            long until = rows.until();
            if (isOldest && row.stamp <= horizon.valuesThrough()) {
                onExpired(row);
            } else if (isNeeded(row, until)) {
                writer.add(row, until, true);
            } else if (row.isDelete && until == Rows.NEVER && row.stamp > horizon.tombstonesThrough()) {
                writer.add(row, until, false);
            }
            bytes += (long) BYTES_A_ROW + row.keyLength + row.sectionsLength;
        }
        return rows.hasRow();
    }

    /** Makes the file durable, or returns null if no row was needed. */
    public @Nullable ValueFile finish() throws IOException {
        return writer.finish();
    }

    /** Returns each partition's last row that was given up because values expire. */
    public List<Position> expired() {
        return expired;
    }

    private void onExpired(Rows row) {
        if (!expired.isEmpty() && expired.get(expired.size() - 1).partition() == row.partition) {
            expired.remove(expired.size() - 1);
        }
        expired.add(new Position(row.stamp, row.partition, row.sequence));
    }

    /**
     * A delete stays for as long as an earlier value of its key may, even if the key has been written again. Its {@linkplain
     * ValueFile#firstDelete stamp} is what has those values erased in time.
     */
    private boolean isNeeded(Rows row, long until) {
        return row.isDelete
                ? !isOldest || points.hasAny(Stamps.NONE, row.stamp)
                : until == Rows.NEVER || points.hasAny(row.stamp, until);
    }
}
