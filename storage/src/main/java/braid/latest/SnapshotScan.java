package braid.latest;

import braid.host.Disk;
import braid.model.ErasedKeys;
import braid.model.Piece;
import braid.model.Position;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads tables as of a stamp from their files, a part at a time. It remembers where recent reads ended, so that the next need
 * not find its place again. It belongs to one worker.
 */
public final class SnapshotScan {
    /** Bounds the time of a read that wants few of the rows. */
    private static final int MOST_ROWS_A_READ = 1 << 16;

    /** Up to about this size, a piece is compressed without a buffer of its own.  */
    private static final int PIECE_BYTES = 112 << 10;

    /** A read that is not resumed within so many others is taken for abandoned. */
    private static final int PATIENCE_READS = 64;

    /**
     * The rows of a table's files that follow a position and come before a partition, as of that position's stamp.
     *
     * @param prefixes if not empty, only keys that start with one of these are wanted
     * @param isOfLog whether the rows are wanted as a compacted log: with the deletes, and each with its own stamp
     * @param asOf the position's stamp, or a later one before which the table has not changed
     */
    public record Query(
            List<ValueFile> files,
            Position after,
            long endPartition,
            List<String> prefixes,
            boolean isOfLog,
            long asOf) {
        public Query(List<ValueFile> files, Position after, long endPartition, List<String> prefixes, boolean isOfLog) {
            this(files, after, endPartition, prefixes, isOfLog, after.stamp());
        }

        public Query(List<ValueFile> files, Position after, long endPartition, List<String> prefixes) {
            this(files, after, endPartition, prefixes, false);
        }
    }

    /**
     * Some rows. Those of a snapshot all have the query's stamp, and those of a log are all of one partition.
     *
     * @param reached where the next read begins, or null if nothing is left
     * @param heldBack the size of the row there, if it was too large for this read, and else 0
     */
    public record Found(List<Piece> pieces, @Nullable Position reached, int heldBack) {}

    private record Paused(ResolvedRows rows, long atRead) {}

    private record Partition(List<ValueFile> files, long id) {}

    private final Disk disk;
    private final KeyTable table;
    private final LongSupplier mostHeldBytes;
    private final Map<Query, Paused> paused = new LinkedHashMap<>();

    /** A reader that asks for one page at a time comes back before the place to which its last read had gone ahead. */
    private final Map<Partition, ResolvedRows.Part> parts = new LinkedHashMap<>();

    private final ByteWriter body = new ByteWriter();
    private long heldBytes;
    private long reads;

    public SnapshotScan(Disk disk, KeyTable table, LongSupplier mostHeldBytes) {
        this.disk = disk;
        this.table = table;
        this.mostHeldBytes = mostHeldBytes;
    }

    /** Reads about so many bytes of changes, and ends before a row above some size. It may throw {@link DamagedValuesException}. */
    public Found read(Query query, int maxBytes, int mostRowBytes, ErasedKeys erased) {
        if (query.files.isEmpty()) {
            return new Found(List.of(), null, 0);
        }
        ResolvedRows rows = resume(query);
        List<Bytes> prefixes = query.prefixes.stream().map(Bytes::utf8).toList();
        long point = query.after.stamp();
        long partition = query.after.partition();
        long sequence = query.after.sequence();
        int heldBack = 0;
        List<Piece> pieces = new ArrayList<>();
        int indexBytes = Math.min(maxBytes, PIECE_BYTES) / 12;
        Piece.Builder piece = new Piece.Builder(indexBytes);
        long bytes = 0;
        boolean isPastTheLog = false;
        body.clear();
        for (int seen = 0; rows.hasRow() && bytes < maxBytes && seen < MOST_ROWS_A_READ; seen++, rows.next()) {
            Rows row = ErasedRow.orElse(rows.row(), erased);
            isPastTheLog = query.isOfLog && row.stamp > point && row.partition + 1 == query.endPartition;
            if (isPastTheLog || (query.isOfLog && seen > 0 && row.partition != partition)) {
                break;
            }
            boolean isWanted = query.asOf < rows.until()
                    && row.stamp <= query.asOf
                    && (query.isOfLog || !row.isDelete)
                    && hasPrefix(row, prefixes);
            if (isWanted && row.sectionsLength > mostRowBytes) {
                heldBack = row.sectionsLength;
                break;
            }
            partition = row.partition;
            sequence = row.sequence;
            if (isWanted) {
                long stamp = query.isOfLog ? row.stamp : point;
                if (row.isLarge()) {
                    synchronized (Rows.LARGE_TURN) {
                        bytes += copy(row, stamp, piece);
                        pieces.add(finish(piece));
                    }
                    piece = new Piece.Builder(indexBytes);
                } else {
                    bytes += copy(row, stamp, piece);
                }
                if (body.size() >= PIECE_BYTES) {
                    pieces.add(finish(piece));
                    piece = new Piece.Builder(indexBytes);
                }
            }
        }
        if (body.size() > 0) {
            pieces.add(finish(piece));
        }
        if (isPastTheLog || !rows.hasRow()) {
            return new Found(pieces, null, 0);
        }
        Position reached = new Position(point, partition, sequence);
        pause(new Query(query.files, reached, query.endPartition, query.prefixes, query.isOfLog, query.asOf), rows);
        return new Found(pieces, reached, heldBack);
    }

    /** Returns the sequence number of a partition's last row up to a stamp, or 0. It reads no values. */
    public long lastSequenceThrough(List<ValueFile> files, long partition, long stamp) {
        long last = 0;
        for (int i = files.size() - 1; i >= 0 && last == 0; i--) {
            Rows row = FileRows.of(disk, files.get(i)).after(partition, 0);
            for (; row.partition == partition && row.stamp <= stamp; row.next()) {
                last = row.sequence;
            }
        }
        return last;
    }

    /** Adds a row to the present piece, and returns its size. */
    private int copy(Rows row, long stamp, Piece.Builder piece) {
        int start = body.size();
        row.writeKey(body);
        row.writeSections(body);
        piece.add(stamp, row.partition, row.sequence, 1, body.size() - start);
        return body.size() - start;
    }

    private Piece finish(Piece.Builder piece) {
        Piece finished = piece.build(body.view()).compressedForSending();
        body.clear();
        return finished;
    }

    private ResolvedRows resume(Query query) {
        reads++;
        Paused earlier = paused.remove(query);
        if (earlier == null) {
            return seek(query);
        }
        heldBytes -= earlier.rows.heldBytes();
        return earlier.rows;
    }

    private ResolvedRows seek(Query query) {
        Position after = query.after;
        ResolvedRows rows = new ResolvedRows(
                FileRows.of(disk, query.files), table, after.partition(), after.sequence(), query.endPartition);
        if (after.sequence() > 0 && rows.hasRow() && rows.row().partition == after.partition()) {
            Partition partition = new Partition(query.files, after.partition());
            ResolvedRows.Part part = rows.beginWith(parts.remove(partition));
            if (part != null) {
                long excess = part.bytes()
                        + parts.values().stream()
                                .mapToLong(ResolvedRows.Part::bytes)
                                .sum()
                        - mostHeldBytes.getAsLong();
                for (var oldest = parts.values().iterator();
                        oldest.hasNext() && (excess > 0 || parts.size() >= PATIENCE_READS);
                        oldest.remove()) {
                    excess -= oldest.next().bytes();
                }
                parts.put(partition, part);
            }
        }
        return rows;
    }

    /** Readers take turns. If each put out the one that has waited longest, none would ever find its place again. */
    private void pause(Query next, ResolvedRows rows) {
        long bytes = rows.heldBytes();
        for (Iterator<Paused> oldest = paused.values().iterator();
                heldBytes + bytes > mostHeldBytes.getAsLong() && oldest.hasNext();
                oldest.remove()) {
            Paused other = oldest.next();
            if (reads - other.atRead < PATIENCE_READS) {
                return;
            }
            heldBytes -= other.rows.heldBytes();
        }
        if (paused.putIfAbsent(next, new Paused(rows, reads)) == null) {
            heldBytes += bytes;
        }
    }

    private static boolean hasPrefix(Rows row, List<Bytes> prefixes) {
        return prefixes.isEmpty()
                || prefixes.stream().anyMatch(new Bytes(row.keyArray, row.keyOffset, row.keyLength)::startsWith);
    }
}
