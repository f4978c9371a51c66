package braid.placement;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.RangeMove;
import braid.protocol.AdminProtocol.MoveStatus;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Describes the moves of ranges for operators. */
final class RecentMoves {
    private static final int MOST_DONE = 10;

    private RecentMoves() {}

    static List<MoveStatus> of(Catalog catalog) {
        Comparator<RangeMove> newestFirst =
                Comparator.comparingInt(RangeMove::id).reversed();
        return Stream.concat(
                        catalog.all(RangeMove.UNDER_WAY, "").stream()
                                .sorted(newestFirst)
                                .map(move -> describe(move, 0)),
                        catalog.all(RangeMove.DONE, "").stream()
                                .sorted(newestFirst)
                                .limit(MOST_DONE)
                                .map(move -> describe(move, catalog)))
                .toList();
    }

    /** Describes one that is done. */
    static MoveStatus describe(RangeMove done, Catalog catalog) {
        return describe(done, millisOf(done, catalog));
    }

    private static long millisOf(RangeMove done, Catalog catalog) {

        return catalog.dates()
                .millisOf(requireNonNull(catalog.shardMap().range(done.id())).since());
    }

    private static MoveStatus describe(RangeMove move, long doneAtMs) {
        return new MoveStatus(
                move.ending().stream().sorted().toList(),
                move.successors().stream().map(RangeMove.Successor::shard).toList(),
                move.reason(),
                doneAtMs);
    }
}
