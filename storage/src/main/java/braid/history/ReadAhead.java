package braid.history;

import braid.model.Piece;
import braid.model.Position;
import braid.readiness.RunCollector;
import braid.wire.Bytes;
import java.util.List;

/**
 * Some partitions' pieces from one window. Even a small read may have to load all the window's blocks, so keeping the
 * rest for the next reads makes catching up linear.
 *
 * @param pieces all that follows {@code after}, up to {@code through}
 */
record ReadAhead(Position after, List<Piece> pieces, long through, long bytes) {
    private static final int PIECE_OVERHEAD_BYTES = 160;

    /** A smaller piece compresses badly, and is left to be packed with its neighbours by the merger. */
    private static final int COMPRESSED_FROM_BYTES = 4 << 10;

    /** Keeps about {@code maxBytes} of some partitions' runs in a window's pieces, and expands no others. */
    static ReadAhead of(Selection selection, Position after, long windowEnd, long maxBytes) {
        List<Piece> window = selection.pieces();
        RunCollector kept = new RunCollector(windowEnd, Long.MAX_VALUE);
        long bytes = PIECE_OVERHEAD_BYTES;
        for (int i = 0; i < window.size() && kept.add(window.get(i), selection::isNews); i++) {
            if (kept.pieces().get(i).rawBytes() >= COMPRESSED_FROM_BYTES) {
                kept.pieces().set(i, kept.pieces().get(i).compressedForSending());
            }
            bytes += kept.pieces().get(i).storedBytes() + PIECE_OVERHEAD_BYTES;
            if (bytes >= maxBytes) {
                kept.endAt(window.get(i).stamp());
            }
        }
        List<Piece> pieces = kept.pieces();
        if (pieces.size() < window.size()) { // Or a stalled reader's few pieces would hold on to all that was loaded.
            pieces.replaceAll(piece -> piece.withBody(Bytes.of(piece.body().copy())));
        }
        return new ReadAhead(after, pieces, kept.through(), bytes);
    }

    boolean covers(Position position) {
        return !position.isBefore(after) && position.completeStamp() < through;
    }

    /** Offers what follows a position. Returns whether all was taken. */
    boolean offer(Position position, RunCollector collector) {
        for (Piece piece : pieces) {
            boolean begun = piece.stamp() == position.stamp();
            if (piece.stamp() > position.completeStamp()
                    && (!begun || position.isBefore(piece.end()))
                    && !collector.add(begun ? piece.select(run -> run.endsAfter(position)) : piece)) {
                return false;
            }
        }
        return true;
    }
}
