package braid.shard.subscription;

import braid.model.ChangeFormat;
import braid.model.Piece;
import braid.model.Run;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/** Keeps the changes whose keys start with one of a feed's prefixes; other keys may share their partitions. */
final class KeyFilter {
    /** None starts with another, so only the last that is not above a key can be its prefix. */
    private final TreeSet<Bytes> prefixes = new TreeSet<>(KeyFilter::compare);

    private final ChangeFormat change = new ChangeFormat();

    KeyFilter(List<String> prefixes) {
        for (Bytes prefix :
                prefixes.stream().map(Bytes::utf8).sorted(KeyFilter::compare).toList()) {
            if (!matches(prefix)) {
                this.prefixes.add(prefix);
            }
        }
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
                if (matches(change.key())) {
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

    private boolean matches(Bytes key) {
        Bytes nearest = prefixes.floor(key);
        return nearest != null && key.startsWith(nearest);
    }

    private static int compare(Bytes a, Bytes b) {
        return Arrays.compareUnsigned(
                a.array(), a.offset(), a.offset() + a.length(), b.array(), b.offset(), b.offset() + b.length());
    }
}
