package braid.history;

import braid.journal.RecordAddress;
import braid.model.Limits;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Loads the bodies of pieces, from the journal while it has them, and else from their homes. */
final class Bodies {
    /** In the journal, a piece's index lies between its body and the one before. Reading past that saves a call. */
    private static final int MOST_SKIPPED_BYTES = 2 << 10;

    private Bodies() {}

    /** Returns the checked body of each piece. */
    static List<Bytes> load(HistoryFile file, List<StoredPiece> pieces) throws IOException {
        List<Bytes> bodies = new ArrayList<>(pieces.size());
        for (int from = 0, to = 0; from < pieces.size(); from = to) {
            do {
                to++;
            } while (to < pieces.size() && isNear(pieces.get(to - 1), pieces.get(to)));
            List<StoredPiece> neighbours = pieces.subList(from, to);
            bodies.addAll(neighbours.get(0).isLent() ? fromJournal(file, neighbours) : fromHome(file, neighbours));
        }
        return bodies;
    }

    /** An outsize body is read alone, or a small neighbour would keep it in memory uncounted. */
    private static boolean isNear(StoredPiece before, StoredPiece next) {
        if (Math.max(before.length(), next.length()) > Limits.OUTSIZE_BYTES) {
            return false;
        }
        long gap = next.address() - before.address() - before.length();
        return before.isLent()
                ? next.isLent() && gap >= 0 && gap <= MOST_SKIPPED_BYTES
                : !next.isLent() && next.home() == before.home() + before.length();
    }

    /** A segment that has gone, or is damaged, may have been copied home before. */
    private static List<Bytes> fromJournal(HistoryFile file, List<StoredPiece> neighbours) throws IOException {
        long start = neighbours.get(0).address();
        StoredPiece last = neighbours.get(neighbours.size() - 1);
        Bytes span = file.readKept(
                RecordAddress.idOf(start), RecordAddress.offsetOf(start), last.address() + last.length() - start);
        List<Bytes> bodies = new ArrayList<>(neighbours.size());
        for (StoredPiece piece : neighbours) {
            Bytes body = span == null ? null : span.slice((int) (piece.address() - start), piece.length());
            boolean sound = body != null && body.checksum() == piece.checksum();
            bodies.add(sound ? body : fromHome(file, List.of(piece)).get(0));
        }
        return bodies;
    }

    private static List<Bytes> fromHome(HistoryFile file, List<StoredPiece> neighbours) throws IOException {
        long start = neighbours.get(0).home();
        StoredPiece last = neighbours.get(neighbours.size() - 1);
        Bytes span = file.read(start, last.home() + last.length() - start);
        return neighbours.stream()
                .map(piece -> ChecksummedFrames.verified(
                        span.slice((int) (piece.home() - start), piece.length()), piece.checksum()))
                .toList();
    }
}
