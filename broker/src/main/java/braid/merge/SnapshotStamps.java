package braid.merge;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Keeping;
import braid.compaction.CompactionProtocol.KeepSnapshot;
import braid.compaction.CompactionProtocol.ReserveSnapshot;
import braid.compaction.CompactionProtocol.SnapshotReserved;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds a stamp for a new snapshot: one that is above every acknowledged write, and that all its shards have reserved. */
final class SnapshotStamps {
    private static final int ATTEMPTS = 3;

    private SnapshotStamps() {}

    static CompletableFuture<Long> reserve(NodeContext context, Feed feed, BitSet shards) {
        Leaders leaders = context.leaders();
        List<Integer> tables = feed.tables().stream().map(Table::id).toList();
        long snapshot = Keeping.hasAllFields(context.catalog())
                ? context.loop().random().nextLong() | 1
                : 0;
        return reserve(leaders, tables, shards, feed.layout().since() + 1, snapshot, ATTEMPTS)
                .thenCompose(stamp -> snapshot == 0
                        ? completedFuture(stamp)
                        : Futures.all(shards.stream()
                                        .mapToObj(
                                                shard -> leaders.call(new KeepSnapshot(shard, tables, snapshot, stamp)))
                                        .toList())
                                .thenApply(kept -> stamp)
                                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CONFLICT)
                                        ? notAgreed()
                                        : CompletableFuture.failedFuture(error)));
    }

    /** A shard whose stamps are far ahead takes the others along in the next attempt. */
    private static CompletableFuture<Long> reserve(
            Leaders leaders, List<Integer> tables, BitSet shards, long atLeast, long snapshot, int attempts) {
        return Futures.all(shards.stream()
                        .mapToObj(shard -> leaders.call(new ReserveSnapshot(shard, tables, atLeast, snapshot)))
                        .toList())
                .thenCompose(spans -> {
                    long stamp = spans.stream()
                            .mapToLong(SnapshotReserved::from)
                            .max()
                            .orElseThrow();
                    if (spans.stream().allMatch(span -> stamp <= span.through())) {
                        return completedFuture(stamp);
                    }
                    return attempts > 1 ? reserve(leaders, tables, shards, stamp, snapshot, attempts - 1) : notAgreed();
                });
    }

    private static CompletableFuture<Long> notAgreed() {
        return Futures.refused(ErrorCode.BUSY, "The shards have not agreed on a moment for the snapshot yet.");
    }
}
