package braid.latest;

import braid.host.Disk;
import braid.latest.ValueFileWriter.Delete;
import braid.model.ErasedKeys;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Stamps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Makes one file, step by step, of the rows that are still needed: each key's last, and those that a snapshot or a consumer may read. */
public final class Rewrite {
    private static final int BYTES_A_STEP = 4 << 20;
    private static final int BYTES_A_ROW = 32;

    private final ResolvedRows rows;
    private final SnapshotPoints points;
    private final ReplacedRows replaced;
    private final boolean isOldest;
    private final Horizon horizon;
    private final ErasedKeys erased;
    private final ValueFileWriter writer;
    private final @Nullable PartitionSizes sizes;
    private final GivenUp givenUp = new GivenUp(new ArrayList<>(), new ArrayList<>());

    /** The row before the present one, if it is a delete that goes unless it ends its partition. */
    private @Nullable Rows lastDelete;

    /**
     * The rows that went for their age, and not because a later one had replaced them.
     *
     * @param expired each partition's last that went because values expire, or for a size
     * @param deletes each partition's last delete that went though it was its key's last change
     */
    public record GivenUp(List<Position> expired, List<Position> deletes) {}

    /**
     * What a rewrite is to make.
     *
     * @param isOldest whether no file of the table comes before it, so that a delete has nothing to hide there
     */
    public record Target(
            Disk disk,
            ValueFile.Name name,
            SnapshotPoints points,
            ReplacedRows replaced,
            boolean isOldest,
            Horizon horizon,
            ErasedKeys erased) {
        public Target(Disk disk, ValueFile.Name name, SnapshotPoints points, boolean isOldest) {
            this(disk, name, points, ReplacedRows.NONE, isOldest, Horizon.OF_SNAPSHOTS, ErasedKeys.NONE);
        }
    }

    private Rewrite(List<Rows.Source> sources, Target target, KeyTable table, @Nullable PartitionSizes sizes) {
        this.sizes = sizes;
        this.rows = new ResolvedRows(sources, table, 0, 0, PartitionIds.END);
        this.points = target.points;
        this.replaced = target.replaced;
        this.isOldest = target.isOldest;
        this.horizon = target.horizon;
        this.erased = target.erased;
        this.writer = new ValueFileWriter(target.disk, target.name);
    }

    /** Begins with a table's pieces from a part of the log, in stream order. It tells of the stamps of changes without a key. */
    public static Rewrite ofLog(List<Piece> pieces, Target target, KeyTable table, LongConsumer onKeyless) {
        return new Rewrite(List.of(LogRows.of(pieces, onKeyless)), target, table, null);
    }

    /** Begins with files that follow each other, oldest first. */
    public static Rewrite ofFiles(List<ValueFile> files, Target target, KeyTable table) {
        long limit = target.isOldest ? target.horizon.bytesEach() : 0;
        boolean mayExceed =
                limit > 0 && files.stream().mapToLong(ValueFile::length).sum() > limit;
        return new Rewrite(
                FileRows.of(target.disk, files),
                target,
                table,
                mayExceed ? new PartitionSizes(target.disk, files, table, limit) : null);
    }

    /** Does some of the work, and returns whether any is left. */
    public boolean step() throws IOException {
        if (sizes != null && sizes.measureSome()) {
            return true;
        }
        for (long bytes = 0; rows.hasRow() && bytes < BYTES_A_STEP; rows.next()) {
            Rows row = ErasedRow.orElse(rows.row(), erased);
            long until = rows.until();
            settleLastDelete(row.partition);
            boolean isExcess = sizes != null && sizes.takes(rows.row(), until);
            if (isExcess || (isOldest && row.stamp <= horizon.valuesThrough())) {
                note(row, givenUp.expired);
            } else if (isNeeded(row, until)) {
                writer.addInTurn(row, until, Delete.HIDES_VALUES);
            } else if (replaced.include(row.stamp, until)) {
                writer.addInTurn(row, until, Delete.REPLACED);
            } else if (row.isDelete && until == Rows.NEVER) {
                onTombstone(row);
            }
            bytes += (long) BYTES_A_ROW + row.keyLength + row.sectionsLength;
        }
        return rows.hasRow();
    }

    /** Makes the file durable, or returns null if no row was needed. */
    public @Nullable ValueFile finish() throws IOException {
        settleLastDelete(PartitionIds.END);
        return writer.finish();
    }

    /** Call it after {@link #finish}. It names deletes only where Kafka's consumers might have wanted them. */
    public GivenUp givenUp() {
        return givenUp;
    }

    private void onTombstone(Rows row) throws IOException {
        if (row.stamp > horizon.tombstonesThrough()) {
            writer.addInTurn(row, Rows.NEVER, Delete.TOMBSTONE);
        } else if (horizon.keepsEnds()) {
            lastDelete = ErasedRow.copyOf(row);
        } else if (!horizon.equals(Horizon.OF_SNAPSHOTS)) {
            note(row, givenUp.deletes);
        }
    }

    private void settleLastDelete(long nextPartition) throws IOException {
        Rows delete = lastDelete;
        lastDelete = null;
        if (delete != null && delete.partition == nextPartition) {
            note(delete, givenUp.deletes);
        } else if (delete != null) {
            writer.addInTurn(delete, Rows.NEVER, Delete.LAST_ROW);
        }
    }

    private static void note(Rows row, List<Position> lasts) {
        if (!lasts.isEmpty() && lasts.get(lasts.size() - 1).partition() == row.partition) {
            lasts.remove(lasts.size() - 1);
        }
        lasts.add(new Position(row.stamp, row.partition, row.sequence));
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
