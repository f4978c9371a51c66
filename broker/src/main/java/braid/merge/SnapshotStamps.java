package braid.merge;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.compaction.CompactionProtocol.ReserveSnapshot;
import braid.compaction.CompactionProtocol.SnapshotReserved;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.peer.Leaders;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds a stamp for a new snapshot: one that is above every acknowledged write, and that all its shards have reserved. */
final class SnapshotStamps {
    private static final int ATTEMPTS = 3;

    private SnapshotStamps() {}

    static CompletableFuture<Long> reserve(Leaders leaders, Feed feed, BitSet shards) {
        List<Integer> tables = feed.tables().stream().map(Table::id).toList();
        return reserve(leaders, tables, shards, feed.layout().since() + 1, ATTEMPTS);
    }

    /** A shard whose stamps are far ahead takes the others along in the next attempt. */
    private static CompletableFuture<Long> reserve(
            Leaders leaders, List<Integer> tables, BitSet shards, long atLeast, int attempts) {
        return Futures.all(shards.stream()
                        .mapToObj(shard -> leaders.call(new ReserveSnapshot(shard, tables, atLeast)))
                        .toList())
                .thenCompose(spans -> {
                    long stamp = spans.stream()
                            .mapToLong(SnapshotReserved::from)
                            .max()
                            .orElseThrow();
                    if (spans.stream().allMatch(span -> stamp <= span.through())) {
                        return completedFuture(stamp);
                    }
                    return attempts > 1
                            ? reserve(leaders, tables, shards, stamp, attempts - 1)
                            : Futures.refused(
                                    ErrorCode.BUSY, "The shards have not agreed on a moment for the snapshot yet.");
                });
    }
}
