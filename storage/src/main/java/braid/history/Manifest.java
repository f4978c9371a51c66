package braid.history;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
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
 * @param endPositions where each partition's log ends. With these here, no damaged file can keep a shard from starting
 */
public record Manifest(
        int version,
        long through,
        long openStart,
        int openWindows,
        long openFirstStamp,
        TableStamps trims,
        EndPositions endPositions) {
    /** The same fields, as a checkpoint has them. */
    private record Stored(
            int version,
            long through,
            long openStart,
            int openWindows,
            long openFirstStamp,
            long trimmedThrough,
            Bytes endPositions,
            @Nullable TableStamps tableTrims) {}

    /** Version 1 had only blocks of runs, all LZ4. Its files stay as they are, and the open one goes on with later windows. */
    private static final int VERSION = 2;

    /** Is stored while some table is trimmed further than others, which a release that reads version 2 would not notice. */
    private static final int VERSION_WITH_TABLE_TRIMS = 3;

    public static final Manifest EMPTY =
            new Manifest(VERSION, 0, 0, 0, 0, TableStamps.NONE, new EndPositions(Bytes.EMPTY));

    /** Returns the history of a shard that goes on from others' ends, which are in stream order, as if it had trimmed their changes. */
    public static Manifest inheriting(List<Position> ends) {
        long last = ends.isEmpty() ? 0 : ends.get(ends.size() - 1).stamp();
        return new Manifest(
                VERSION, last, last, 0, 0, TableStamps.ofAll(last), new EndPositions(EndPositions.encode(ends)));
    }

    public static Manifest decode(Bytes state) {
        Stored stored = Records.decode(Stored.class, Bytes.of(state.copy())); // Let go of the enclosing buffer.
        if (stored.version < 1 || stored.version > VERSION_WITH_TABLE_TRIMS) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "This history has format %d, but this release of Braid reads up to format %d. Run the release that wrote it."
                            .formatted(stored.version, VERSION_WITH_TABLE_TRIMS));
        }
        return new Manifest(
                VERSION,
                stored.through,
                stored.openStart,
                stored.openWindows,
                stored.openFirstStamp,
                TableStamps.stored(stored.trimmedThrough, stored.tableTrims),
                new EndPositions(stored.endPositions));
    }

    /** Takes time for every partition that was ever written, so it belongs on a worker. */
    public Bytes encode() {
        return Records.encode(
                Stored.class,
                new Stored(
                        trims.isUniform() ? version : VERSION_WITH_TABLE_TRIMS,
                        through,
                        openStart,
                        openWindows,
                        openFirstStamp,
                        trims.all(),
                        endPositions.encode(),
                        trims.unlessUniform()));
    }

    /** Returns the stamp up to which all tables are trimmed. */
    public long trimmedThrough() {
        return trims.all();
    }

    public List<Position> lastPositions() {
        return EndPositions.decode(endPositions.encode(), PartitionSet.ALL);
    }

    Manifest withWindow(List<Piece> pieces, List<Position> newEndPositions) {
        long last = pieces.get(pieces.size() - 1).stamp();
        long first = openWindows == 0 ? pieces.get(0).stamp() : openFirstStamp;
        return new Manifest(
                version, last, openStart, openWindows + 1, first, trims, endPositions.with(newEndPositions));
    }

    Manifest withFileEnded() {
        return new Manifest(version, through, through, 0, 0, trims, endPositions);
    }

    /** Never reaches into the open file, or that file would vanish on ending, with no log entry to say so. */
    Manifest withTrim(TableStamps further) {
        TableStamps trimmed = trims.max(further.atMost(openStart));
        return new Manifest(version, through, openStart, openWindows, openFirstStamp, trimmed, endPositions);
    }
}
