package braid.retention;

import braid.history.StoredFile;
import braid.history.TableSizes;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.partition.PartitionLogs;
import braid.retention.RetentionProtocol.CountKept;
import braid.retention.RetentionProtocol.MeasureTable;
import braid.retention.RetentionProtocol.TableSize;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Counted;
import java.util.concurrent.CompletableFuture;

/** Answers questions about what a shard has not trimmed, where each table may be trimmed to a stamp of its own. */
final class KeptChanges {
    private KeptChanges() {}

    static CompletableFuture<Counted> count(Shard shard, CountKept request) {
        long through = Math.min(request.through(), shard.closedStamp());
        TableStamps after = shard.logs().history().trims();
        return countBetween(shard.logs(), request.partitions(), after, through)
                .thenApply(changes -> new Counted(changes, through));
    }

    /** Returns the stamp of some partitions' last trimmed change, or that of a coming trim which takes more of them. */
    static CompletableFuture<Long> earliestAfter(TableStamps trim, PartitionLogs logs, PartitionSet partitions) {
        return logs.earliest(partitions)
                .thenCompose(trimmed -> trim.split(partitions).tailMap(trimmed, false).entrySet().stream()
                        .map(part -> countBetween(logs, part.getValue(), TableStamps.ofAll(trimmed), part.getKey())
                                .thenApply(going -> going == 0 ? trimmed : part.getKey()))
                        .reduce(
                                CompletableFuture.completedFuture(trimmed),
                                (some, more) -> some.thenCombine(more, Math::max)));
    }

    static CompletableFuture<TableSize> measure(Shard shard, MeasureTable request) {
        TableSizes sizes = shard.logs().history().sizes();
        return sizes.measure().thenApply(measured -> {
            long bytes = sizes.bytesByTable().getOrDefault(request.table(), 0L);
            long through = Stamps.NONE;
            StoredFile part;
            for (long left = bytes;
                    left > request.bytesToKeep() && (part = sizes.nextFileOf(request.table(), through)) != null;
                    left -= part.bytes()) {
                through = part.end();
            }
            return new TableSize(bytes, through);
        });
    }

    private static CompletableFuture<Long> countBetween(
            PartitionLogs logs, PartitionSet partitions, TableStamps after, long through) {
        return logs.countThrough(partitions, after)
                .thenCombine(logs.countThrough(partitions, after.atLeast(through)), (before, all) -> all - before)
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                        ? Futures.refused(ErrorCode.BUSY, "History was trimmed while its start was looked for.")
                        : CompletableFuture.failedFuture(error));
    }
}
