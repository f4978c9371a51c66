package braid.compaction;

import braid.latest.ValueFile;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.LogPoint;
import braid.model.Piece;
import braid.model.Position;
import braid.peer.ToShard;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What nodes say to each other about latest values and snapshots. Tags 840 to 849, 855 to 859, 1000, and 1030 to 1039. */
public final class CompactionProtocol implements Vocabulary.Protocol {
    /** Has a shard keep what a snapshot of some tables needs that starts about now, and no lower than a stamp from another shard. */
    @Tag(840)
    public record ReserveSnapshot(int shard, List<Integer> tables, long atLeast) implements ToShard<SnapshotReserved> {}

    /** The snapshot may be as of any stamp from one, which the shard has closed, to another. */
    @Tag(841)
    public record SnapshotReserved(long from, long through) implements Message {}

    /** Succeeds once a shard has compacted some tables up to a snapshot's stamp, and has found that nothing is missing. */
    @Tag(1000)
    public record RequireComplete(int shard, List<Integer> tables, long stamp) implements ToShard<Done> {}

    /**
     * Asks for the next rows of one table as of a position's stamp, from that position up to a partition.
     *
     * @param epoch the shard's leader epoch at that stamp
     * @param prefixes if not empty, only keys that start with one of these are wanted
     */
    @Tag(842)
    public record ReadSnapshot(int shard, int epoch, Position after, long endPartition, List<String> prefixes)
            implements ToShard<SnapshotRows> {}

    /** Rows, and where the next read begins unless nothing is left. A successor also gets the legacy. */
    @Tag(843)
    public record SnapshotRows(
            List<Piece> pieces,
            @Nullable Position reached,
            @Nullable Legacy legacy) implements Message {}

    /** What a successor inherits besides the rows. See {@link TableValues.Listing}. */
    public record Legacy(TableValues.@Nullable Gap gap, List<Position> expired, ValueAges ages) {}

    /** Asks for the next rows of a compacted topic's partition, as a log that ends with the position's stamp. */
    @Tag(1030)
    public record ReadValueLog(int shard, Position after) implements ToShard<SnapshotRows> {}

    /**
     * Asks where such a log begins.
     *
     * @param through the stamp up to which the partition's history is gone
     * @param isLasting whether to pass over the rows that are about to expire
     */
    @Tag(1031)
    public record FindValueStart(int shard, long partition, long through, boolean isLasting)
            implements ToShard<ValueSequence> {}

    /** Asks for the sequence number of a partition's last row up to a stamp, or 0. */
    @Tag(1032)
    public record FindLastValue(int shard, long partition, long through) implements ToShard<ValueSequence> {}

    @Tag(1033)
    public record ValueSequence(long sequence) implements Message {}

    /**
     * Asks an ended shard for the next rows that a successor inherits.
     *
     * @param discarded the {@link braid.catalog.Keeping#discarded} that the successor knows
     * @param isOfLog whether the topic is compacted, so that deletes and stamps are wanted too
     */
    @Tag(855)
    public record ExportValues(int shard, long discarded, Position after, long endPartition, boolean isOfLog)
            implements ToShard<SnapshotRows> {}

    @Tag(857)
    public record ReadImportState(int shard, int table) implements ToShard<ImportState> {}

    /** Whether a successor needs no more of a table from the ended shards, whether it has trimmed any later change, and whether it has one left. */
    @Tag(858)
    public record ImportState(boolean isDone, boolean hasTrimmedSince, boolean hasHistory) implements Message {}

    @Tag(859)
    public record ListValueTroubles() implements Request<ValueTroubles> {}

    @Tag(856)
    public record ValueTroubles(List<ValueTrouble> all) implements Message {}

    /** For the doctor: a table's snapshots are refused, or else its compaction keeps failing with this obstacle. */
    public record ValueTrouble(String table, boolean isIncomplete, String obstacle) {}

    /** Has a replica copy a file that is not listed yet. {@code BUSY} until it is durable there. */
    @Tag(844)
    public record CopyValueFile(ValueFile file) implements Request<Done> {}

    /** Asks for some of a file's stored pages, from an offset on. */
    @Tag(845)
    public record GetValuePages(ValueFile file, long offset) implements Request<ValuePages> {}

    /** They end where the sender's copy is not sound, and so may be none. They are worth some time at its pace for copies. */
    @Tag(846)
    public record ValuePages(Bytes stored, long micros) implements Message {}

    /** Asks for an earlier listing whose files a node has. {@code ALREADY_EXISTS} if it has this file, even damaged. */
    @Tag(848)
    public record FindFallback(ValueFile.Name name) implements Request<FoundFallback> {}

    @Tag(849)
    public record FoundFallback(@Nullable NotedListing note) implements Message {}

    /** A listing, and the entry that set it. */
    public record NotedListing(LogPoint setBy, TableValues.Listing listing) {}

    /** {@code BUSY} unless a replica has applied a stamp, and has every file that its registers list. */
    @Tag(847)
    public record RequireValues(int shard, long stamp) implements Request<Done> {}
}
