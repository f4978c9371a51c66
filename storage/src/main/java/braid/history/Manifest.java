package braid.history;

import braid.index.IndexTotals;
import braid.index.PartitionEnd;
import braid.index.UnsavedLayer;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Piece;
import braid.model.TableStamps;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's history as of one seal, as its checkpoint records it. It depends on the log alone, so it is the same on
 * every replica, and it lists no files, so it does not grow with history.
 *
 * <p>A file holds the changes after its <em>start</em>, which is the stamp of the last change of the file before. So
 * the files form a chain, which is kept from the one that holds what follows {@code trimmedThrough}.
 *
 * @param through the stamp of the last sealed change
 * @param openStart the start of the open file, which takes the next window
 * @param openWindows the number of windows in the open file; while there are none, it need not exist
 * @param openFirstStamp the stamp of the first change in the open file, or 0
 * @param trims ended files that lie wholly at or below the stamp for all tables are gone. A table's own stamp is the end of
 *     a file, and its changes up to there are gone
 * @param endPositions where the logs end that have changed since the last flush
 * @param flushed where the others end
 */
public record Manifest(
        int version,
        long through,
        long openStart,
        int openWindows,
        long openFirstStamp,
        TableStamps trims,
        EndPositions endPositions,
        Flushed flushed) {
    /** The same fields, as a checkpoint has them. */
    private record Stored(
            int version,
            long through,
            long openStart,
            int openWindows,
            long openFirstStamp,
            long trimmedThrough,
            Bytes endPositions,
            @Nullable TableStamps tableTrims,
            Flushed.@Nullable Stored flushed) {}

    /** Version 1 had only blocks of runs, all LZ4. Its files stay as they are, and the open one goes on with later windows. */
    private static final int VERSION = 2;

    /** Is stored while some table is trimmed further than others, which a release that reads version 2 would not notice. */
    private static final int VERSION_WITH_TABLE_TRIMS = 3;

    /** Is stored from a shard's first flush on. */
    private static final int VERSION_WITH_INDEX = 4;

    private static final EndPositions ALL_FLUSHED = new EndPositions(Bytes.EMPTY, true);

    public static final Manifest EMPTY =
            new Manifest(VERSION, 0, 0, 0, 0, TableStamps.NONE, new EndPositions(Bytes.EMPTY, false), Flushed.NOTHING);

    public static Manifest decode(Bytes state) {
        Stored stored = Records.decode(Stored.class, Bytes.of(state.copy())); // Let go of the enclosing buffer.
        if (stored.version < 1 || stored.version > VERSION_WITH_INDEX) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "This history has format %d, but this release of Braid reads up to format %d. Run the release that wrote it."
                            .formatted(stored.version, VERSION_WITH_INDEX));
        }
        return new Manifest(
                VERSION,
                stored.through,
                stored.openStart,
                stored.openWindows,
                stored.openFirstStamp,
                TableStamps.stored(stored.trimmedThrough, stored.tableTrims),
                new EndPositions(stored.endPositions, stored.flushed != null),
                stored.flushed == null ? Flushed.NOTHING : Flushed.of(stored.flushed));
    }

    /** Takes time for every partition that has changed since the last flush, so it belongs on a worker. */
    public Bytes encode() {
        return Records.encode(
                Stored.class,
                new Stored(
                        isIndexed() ? VERSION_WITH_INDEX : trims.isUniform() ? version : VERSION_WITH_TABLE_TRIMS,
                        through,
                        openStart,
                        openWindows,
                        openFirstStamp,
                        trims.all(),
                        endPositions.encode(),
                        trims.unlessUniform(),
                        isIndexed() ? flushed.toStored() : null));
    }

    /** Returns the stamp up to which all tables are trimmed. */
    public long trimmedThrough() {
        return trims.all();
    }

    /** Returns the ends that the index lacks, in stream order. */
    public List<PartitionEnd> unflushedEnds() {
        return endPositions.all();
    }

    public boolean isIndexed() {
        return !flushed.version().isEmpty();
    }

    Manifest withFlush(IndexTotals totals, int partitions) {
        return new Manifest(
                version,
                through,
                openStart,
                openWindows,
                openFirstStamp,
                trims,
                ALL_FLUSHED,
                flushed.after(totals, partitions));
    }

    Manifest carrying(List<UnsavedLayer> layers) {
        return new Manifest(
                version,
                through,
                openStart,
                openWindows,
                openFirstStamp,
                trims,
                endPositions,
                flushed.carrying(layers));
    }

    /** Returns the history of a shard that goes on from others' partitions, as if it had trimmed all their changes. */
    Manifest inheriting(long lastStamp, List<PartitionEnd> unflushed) {
        return new Manifest(
                version,
                lastStamp,
                lastStamp,
                0,
                0,
                TableStamps.ofAll(lastStamp),
                endPositions.with(unflushed),
                flushed.inNewFile());
    }

    Manifest withWindow(List<Piece> pieces, List<PartitionEnd> newEndPositions) {
        long last = pieces.get(pieces.size() - 1).stamp();
        long first = openWindows == 0 ? pieces.get(0).stamp() : openFirstStamp;
        return new Manifest(
                version, last, openStart, openWindows + 1, first, trims, endPositions.with(newEndPositions), flushed);
    }

    Manifest withFileEnded() {
        return new Manifest(version, through, through, 0, 0, trims, endPositions, flushed.inNewFile());
    }

    /** Never reaches into the open file, or that file would vanish on ending, with no log entry to say so. */
    Manifest withTrim(TableStamps further) {
        TableStamps trimmed = trims.max(further.atMost(openStart));
        return new Manifest(version, through, openStart, openWindows, openFirstStamp, trimmed, endPositions, flushed);
    }
}
