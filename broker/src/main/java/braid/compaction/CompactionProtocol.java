package braid.compaction;

import braid.catalog.Catalog;
import braid.latest.SnapshotPoints;
import braid.latest.ValueFile;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.LogPoint;
import braid.model.Piece;
import braid.model.Position;
import braid.peer.ToShard;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What nodes say to each other about latest values and snapshots. Tags 1483 to 1519, 1755 to 1758, 2151 to 2159, 2640 and 2641. */
public final class CompactionProtocol implements Vocabulary.Protocol {
    /**
     * Has a shard keep what a snapshot of some tables needs that starts about now, and no lower than a stamp from another shard.
     *
     * @param snapshot unless 0, a random number by which {@link KeepSnapshot} will soon name the one stamp that is needed
     */
    @Tag(1483)
    public record ReserveSnapshot(
            int shard,
            List<Integer> tables,
            long atLeast,
            @Since(9) long snapshot) implements ToShard<SnapshotReserved> {}

    /** {@code CONFLICT} if the reservation is gone. */
    @Since(9)
    @Tag(2155)
    public record KeepSnapshot(int shard, List<Integer> tables, long snapshot, long stamp) implements ToShard<Done> {}

    /** The snapshot may be as of any stamp from one, which the shard has closed, to another. */
    @Tag(1484)
    public record SnapshotReserved(long from, long through) implements Message {}

    /**
     * Succeeds once a shard has compacted some tables up to a snapshot's stamp, and has found that nothing is missing. One that has
     * passed its values on asks those of its successors that have some of the given slots.
     */
    @Tag(1485)
    public record RequireComplete(int shard, List<Integer> tables, long stamp, long fromSlot, long toSlot)
            implements ToShard<Done> {}

    /**
     * Asks for the next rows of one table as of a position's stamp, from that position up to a partition.
     *
     * @param epoch the shard's leader epoch at that stamp
     * @param prefixes if not empty, only keys that start with one of these are wanted
     * @param mostRowBytes the largest row for which the asker has room, or 0 for any
     */
    @Tag(1486)
    public record ReadSnapshot(
            int shard,
            int epoch,
            Position after,
            long endPartition,
            List<String> prefixes,
            @Since(9) int mostRowBytes) implements ToShard<SnapshotRows> {}

    /**
     * Rows, and where the next read begins unless nothing is left.
     *
     * @param heldBack the size of the row there, if the asker had no room for it, and else 0
     */
    @Tag(1487)
    public record SnapshotRows(
            List<Piece> pieces,
            @Nullable Position reached,
            @Since(9) int heldBack) implements Message {}

    /** Asks whether a key that starts with some text has a value now. The shard must have closed a stamp. It reserves no snapshot. */
    @Since(9)
    @Tag(2640)
    public record FindValue(int shard, long partition, String prefix, long closed) implements ToShard<ValueFound> {}

    @Since(9)
    @Tag(2641)
    public record ValueFound(boolean exists) implements Message {}

    @Tag(1488)
    public record ListValueTroubles() implements Request<ValueTroubles> {}

    @Tag(1489)
    public record ValueTroubles(List<ValueTrouble> all) implements Message {}

    /** For the doctor: a table's snapshots are refused, or else its compaction keeps failing with this obstacle. */
    public record ValueTrouble(String table, boolean isIncomplete, String obstacle) {}

    /** Has a replica copy a file that is not listed yet. {@code BUSY} until it is durable there. */
    @Tag(1490)
    public record CopyValueFile(ValueFile file) implements Request<Done> {}

    /** Asks for some of a file's stored pages, from an offset on. */
    @Tag(1491)
    public record GetValuePages(ValueFile file, long offset) implements Request<ValuePages> {}

    /** They end where the sender's copy is not sound, and so may be none. The rate of writes at the sender sets their pace. */
    @Tag(1492)
    public record ValuePages(Bytes stored, long writtenBytesPerSecond) implements Message {}

    /** Asks for an earlier listing whose files a node has. {@code ALREADY_EXISTS} if it has this file, even damaged. */
    @Tag(1493)
    public record FindFallback(ValueFile.Name name) implements Request<FoundFallback> {}

    @Tag(1494)
    public record FoundFallback(@Nullable NotedListing note) implements Message {}

    /** A listing, and the entry that set it. */
    public record NotedListing(LogPoint setBy, TableValues.Listing listing) {}

    /**
     * Asks an ended shard for the next rows that a successor inherits.
     *
     * @param discarded the {@link braid.catalog.Keeping#discarded} that the successor knows
     * @param isOfLog whether the table is pinned, so that deletes and stamps are wanted too
     */
    @Tag(1510)
    public record ExportValues(int shard, long discarded, Position after, long endPartition, boolean isOfLog)
            implements ToShard<ExportedValues> {}

    @Tag(1511)
    public record ExportedValues(SnapshotRows rows, Legacy legacy) implements Message {}

    /** What a successor inherits besides the rows. See {@link TableValues.Listing}. */
    public record Legacy(
            TableValues.@Nullable Gap gap,
            List<Position> expired,
            ValueAges ages,
            @Since(9) List<Position> forgotten) {}

    /**
     * Has a successor serve the snapshots of an ended shard from its own files, except those after which it has inherited a change.
     * {@code BUSY} if it has had one of its own.
     */
    @Since(9)
    @Tag(2156)
    public record AdoptSnapshots(int shard, int table, SnapshotPoints points) implements ToShard<Done> {}

    /** Tells the catalog that a shard keeps a table's values, which nobody has given up since the named request. */
    @Since(9)
    @Tag(2157)
    public record RecallKeeping(int table, long discarded) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    @Tag(1512)
    public record ReadImportState(int shard, int table) implements ToShard<ImportState> {}

    /** Whether a successor needs no more of a table from the ended shards, whether it has trimmed any later change, and whether it has one left. */
    @Tag(1513)
    public record ImportState(boolean isDone, boolean hasTrimmedSince, boolean hasHistory) implements Message {}

    /** Asks for the next rows of a compacted topic's partition, as a log that ends with the position's stamp. */
    @Tag(1755)
    public record ReadValueLog(int shard, Position after) implements ToShard<SnapshotRows> {}

    /**
     * Asks where such a log begins.
     *
     * @param through the stamp up to which the partition's history is gone
     * @param isLasting whether to pass over the rows that are about to expire
     */
    @Tag(1756)
    public record FindValueStart(int shard, long partition, long through, boolean isLasting)
            implements ToShard<ValueSequence> {}

    /** Asks for the sequence number of a partition's last row up to a stamp, or 0. */
    @Tag(1757)
    public record FindLastValue(int shard, long partition, long through) implements ToShard<ValueSequence> {}

    @Tag(1758)
    public record ValueSequence(long sequence) implements Message {}

    /** {@code BUSY} unless a replica has applied a stamp, and has every file that its registers list. */
    @Tag(1495)
    public record RequireValues(int shard, long stamp) implements Request<Done> {}

    /**
     * Succeeds once a shard has compacted a table up to a closed stamp, and so has found whatever is missing.
     *
     * @param voidsOlder whether it must also have removed the rows from before a loss, since every key has been written again
     */
    @Since(9)
    @Tag(2151)
    public record FlushValues(int shard, int table, long through, boolean voidsOlder)
            implements ToShard<FlushedValues> {}

    /** Whether values are missing that had been kept, and no operator has accepted that. */
    @Since(9)
    @Tag(2152)
    public record FlushedValues(boolean hasLoss) implements Message {}

    /** Asks what may lie in a compacted topic's partition before its history, which is gone up to a stamp. */
    @Since(9)
    @Tag(2153)
    public record DescribeValueLog(int shard, long partition, long through) implements ToShard<ValueLogFacts> {}

    /**
     * Bounds on a partition's compacted records.
     *
     * @param lastTimestamp no producer's timestamp among them is higher
     * @param forgotten the last delete that was given up, if any. Its stamp says when the values that it hid were last readable
     * @param expiredThrough the stamp of the last record that is gone though none had replaced it, or 0
     */
    @Since(9)
    @Tag(2154)
    public record ValueLogFacts(
            long lastTimestamp, @Nullable Position forgotten, long expiredThrough) implements Message {}
}
