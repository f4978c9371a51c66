package braid.shard;

import braid.model.ChangeFormat;
import braid.model.Piece;
import braid.model.Run;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Keeps the changes whose keys start with one of a feed's prefixes; other keys may share their partitions. */
final class KeyFilter {
    private final List<Bytes> prefixes;
    private final ChangeFormat change = new ChangeFormat();

    KeyFilter(List<String> prefixes) {
        this.prefixes = prefixes.stream().map(Bytes::utf8).toList();
    }

    List<Piece> apply(List<Piece> pieces) {
        if (prefixes.isEmpty()) {
            return pieces;
        }
        List<Run> kept = new ArrayList<>();
        for (Run run : Piece.runsOf(pieces)) {
            ByteReader in = run.changes().reader();
            for (long sequence = run.firstSequence(); in.hasRemaining(); sequence++) {
                int start = in.position();
                change.read(in);
                if (prefixes.stream().anyMatch(change.key()::startsWith)) {
                    kept.add(new Run(
                            run.stamp(),
                            run.partition(),
                            sequence,
                            1,
                            new Bytes(in.array(), start, in.position() - start)));
                }
            }
        }
        return Piece.of(kept);
    }
}
