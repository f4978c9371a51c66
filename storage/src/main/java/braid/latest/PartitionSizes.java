package braid.latest;

import braid.host.Disk;
import braid.model.PartitionIds;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** Finds the rows that a limit on each partition's size takes. A row counts for its share of the files' compressed size. */
final class PartitionSizes {
    private static final int ROWS_A_STEP = 1 << 16;

    private final ResolvedRows rows;
    private final long storedBytes;
    private final long limitBytes;

    /** By partition, the uncompressed size of each key's last row. */
    private final Long2LongHashMap left = new Long2LongHashMap(-1);

    private long rawBytes;

    PartitionSizes(Disk disk, List<ValueFile> files, KeyTable table, long limitBytes) {
        this.rows = new ResolvedRows(FileRows.of(disk, files), table, 0, 0, PartitionIds.END);
        this.storedBytes = files.stream().mapToLong(ValueFile::length).sum();
        this.limitBytes = limitBytes;
    }

    /** Reads some more keys, and returns false if it had read all before. */
    boolean measureSome() {
        boolean hasWork = rows.hasRow();
        for (int i = 0; i < ROWS_A_STEP && rows.hasRow(); i++, rows.next()) {
            Rows row = rows.row();
            rawBytes += sizeOf(row);
            if (rows.until() == Rows.NEVER) {
                left.put(row.partition, left.getOrDefault(row.partition, 0) + sizeOf(row));
            }
        }
        return hasWork;
    }

    /** Returns whether a row is to go. It must be asked of every row, in order. As on Kafka, no partition falls below the limit. */
    boolean takes(Rows row, long until) {
        long rest = left.getOrDefault(row.partition, 0) - (until == Rows.NEVER ? sizeOf(row) : 0);
        left.put(row.partition, rest);
        return until == Rows.NEVER && (double) rest * storedBytes / rawBytes >= limitBytes;
    }

    private static long sizeOf(Rows row) {
        return 1L + row.keyLength + row.sectionsLength;
    }
}
