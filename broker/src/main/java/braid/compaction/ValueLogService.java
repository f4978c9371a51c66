package braid.compaction;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.catalog.Schema;
import braid.compaction.CompactionProtocol.DescribeValueLog;
import braid.compaction.CompactionProtocol.FindLastValue;
import braid.compaction.CompactionProtocol.FindValueStart;
import braid.compaction.CompactionProtocol.ReadValueLog;
import braid.compaction.CompactionProtocol.SnapshotRows;
import braid.compaction.CompactionProtocol.ValueLogFacts;
import braid.compaction.CompactionProtocol.ValueSequence;
import braid.compaction.TableValues.Gap;
import braid.compaction.TableValues.Listing;
import braid.latest.SnapshotScan;
import braid.latest.ValueFile;
import braid.model.BraidException;
import braid.model.CompactionRules;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.model.Stamps;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** A shard leader's part in compacted topics: it reads a partition's latest values as the log that comes before its history. */
final class ValueLogService {
    private final Catalog catalog;
    private final ValueReader reader;

    private ValueLogService(Catalog catalog, ValueReader reader) {
        this.catalog = catalog;
        this.reader = reader;
    }

    static void start(Catalog catalog, Shards shards, ValueReader reader) {
        ValueLogService service = new ValueLogService(catalog, reader);
        shards.serve(ReadValueLog.class, service::read);
        shards.serve(FindValueStart.class, service::findStart);
        shards.serve(FindLastValue.class, service::findLast);
        shards.serve(DescribeValueLog.class, service::describe);
    }

    private CompletableFuture<SnapshotRows> read(Shard shard, ReadValueLog request) {
        Position after = request.after();
        return withValues(shard, after.partition(), after.stamp(), (values, turn) -> {
            long start = startOf(values, after.partition());
            if (after.sequence() < start) {
                throw new BraidException(
                        ErrorCode.CURSOR_EXPIRED,
                        "Offset %d has passed retention; the oldest kept is %d.".formatted(after.sequence(), start));
            }
            requireNoLoss(values);
            return turn.read(
                    shard,
                    new SnapshotScan.Query(
                            filesThrough(values, after.stamp()), after, after.partition() + 1, List.of(), true));
        });
    }

    private CompletableFuture<ValueSequence> findStart(Shard shard, FindValueStart request) {
        return withValues(shard, request.partition(), request.through(), (values, turn) -> {
            CompactionRules rules = values.compaction(catalog);
            long start = startOf(values, request.partition());
            long lapsed = rules == null || !request.isLasting() || catalog.get(Schema.DOUBT, "") != null
                    ? Stamps.NONE
                    : values.ages().lapsedThrough(rules);
            return lastThrough(values, request.partition(), lapsed)
                    .thenApply(last -> new ValueSequence(Math.max(start, last)));
        });
    }

    private CompletableFuture<ValueSequence> findLast(Shard shard, FindLastValue request) {
        return withValues(
                shard,
                request.partition(),
                request.through(),
                (values, turn) -> lastThrough(values, request.partition(), request.through())
                        .thenApply(ValueSequence::new));
    }

    private CompletableFuture<ValueLogFacts> describe(Shard shard, DescribeValueLog request) {
        return withValues(shard, request.partition(), request.through(), (values, turn) -> {
            Listing listing = values.listing();
            Position expired = listing == null ? null : Listing.lastIn(listing.expired(), request.partition());
            return CompletableFuture.completedFuture(new ValueLogFacts(
                    filesThrough(values, request.through()).stream()
                            .mapToLong(file -> file.lastTimestampThrough(request.through()))
                            .reduce(-1, Math::max),
                    listing == null ? null : Listing.lastIn(listing.forgotten(), request.partition()),
                    expired == null ? Stamps.NONE : expired.stamp()));
        });
    }

    /** A trim waits for the values, so only a shard that is still taking over from others, or has lost files, lacks any. */
    private <T> CompletableFuture<T> withValues(
            Shard shard,
            long partition,
            long through,
            BiFunction<TableValues, ValueReader.Turn, CompletableFuture<T>> read) {
        TableValues values = new TableValues(shard, PartitionIds.table(partition));
        requireServing(values);
        return reader.awaitFlush(values, through)
                .thenCompose(waited -> reader.inTurn(turn -> {
                    requireServing(values);
                    if (shard.closedStamp() < through || !values.reach(through)) {
                        throw new BraidException(
                                ErrorCode.BUSY,
                                "Shard " + shard.id() + " does not have the partition's latest values yet.");
                    }
                    return read.apply(values, turn);
                }));
    }

    private void requireServing(TableValues values) {
        values.shard().span().requireReaching(Long.MAX_VALUE);
        if (values.compaction(catalog) == null || values.areDiscarded(catalog)) {
            throw new BraidException(
                    ErrorCode.BUSY, "The cleanup.policy of topic " + values.nameIn(catalog) + " is being changed.");
        }
    }

    private void requireNoLoss(TableValues values) {
        Gap gap = values.unacceptedLoss(catalog);
        if (gap != null) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Compacted topic %1$s has lost records from up to %2$s, as a forced recovery or a restore can cause. Write every key again,"
                                    + " and then run 'braid table set %1$s --keep latest --complete'. %3$s")
                            .formatted(
                                    values.nameIn(catalog),
                                    catalog.dates().timeOf(gap.through()),
                                    Keeping.of(catalog, values.table()).isForSnapshots()
                                            ? "That removes the older records, which the lost ones may have replaced."
                                            : "That serves the older records too, though lost ones may have replaced or deleted them. To remove them, first run it without --complete."));
        }
    }

    private CompletableFuture<Long> lastThrough(TableValues values, long partition, long stamp) {
        List<ValueFile> files = filesThrough(values, stamp);
        return files.isEmpty()
                ? CompletableFuture.completedFuture(0L)
                : reader.scan(values.shard(), partition + 1, scan -> scan.lastSequenceThrough(files, partition, stamp));
    }

    private static long startOf(TableValues values, long partition) {
        Listing listing = values.listing();
        return listing == null ? 0 : listing.startOf(partition);
    }

    private static List<ValueFile> filesThrough(TableValues values, long stamp) {
        return values.files().stream()
                .filter(file -> file.firstStamp() <= stamp)
                .toList();
    }
}
