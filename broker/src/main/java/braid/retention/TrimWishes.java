package braid.retention;

import braid.catalog.DeletedRecords;
import braid.catalog.RetentionRules;
import braid.history.History;
import braid.link.Futures;
import braid.model.ClusterSettings;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.retention.RetentionProtocol.Wish;
import braid.shard.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Works out, for one round, what each of a node's replicas would have trimmed: by age, by size, and because a table was dropped or its records deleted. */
final class TrimWishes {
    private final RetentionRules rules;
    private final List<DeletedRecords> deleted;
    private final List<Shard> shards;
    private final List<History> histories;
    private final UnsavedSizes unsaved;

    /** Whether the tables' sizes are needed. Otherwise files only go whole. */
    private final boolean goesByTable;

    TrimWishes(RetentionRules rules, List<DeletedRecords> deleted, List<Shard> shards, UnsavedSizes unsaved) {
        this.deleted = deleted;
        this.rules = rules;
        this.shards = shards;
        this.unsaved = unsaved;
        this.histories = shards.stream().map(shard -> shard.logs().history()).toList();
        this.goesByTable = rules.limitTables()
                || histories.stream().anyMatch(history -> history.sizes().hasTableTrims())
                || (rules.cluster().limitsSize() && retainSeveralTables(shards));
    }

    /** Completes once the sizes that the wishes need are known, which is at once if they need none. */
    CompletableFuture<?> measure() {
        return Futures.all(histories.stream()
                .filter(history -> goesByTable)
                .map(history -> history.sizes().measure())
                .toList());
    }

    /**
     * Returns for each shard what must go whatever its age.
     *
     * @param roomBytes what the node may keep, if the cluster limits that
     * @param canRewrite false on a full disk, where only whole files make room
     */
    List<TableStamps> excess(long roomBytes, boolean canRewrite) {
        TableShares shares = new TableShares(goesByTable ? histories : List.of());
        shares.limitTables(rules);
        boolean goesByShare = goesByTable && canRewrite;
        if (rules.cluster().limitsSize() && goesByShare) {
            shares.limitNode(roomBytes);
        }
        boolean fits = !rules.cluster().limitsSize() || goesByShare;
        long[] wholeFiles = fits || unsaved.areAwaited()
                ? new long[shards.size()]
                : SizeLimit.excessThrough(
                        shards.stream()
                                .map(shard -> SizeLimit.Retained.of(
                                        shard.logs().history(), start -> unsaved.bytesOf(shard, start)))
                                .toList(),
                        roomBytes);
        return IntStream.range(0, shards.size())
                .mapToObj(at -> {
                    TableStamps through =
                            dropped(shards.get(at)).max(deleted(shards.get(at))).atLeast(wholeFiles[at]);
                    return goesByTable ? histories.get(at).sizes().extend(through.max(shares.through(at))) : through;
                })
                .toList();
    }

    Wish wishFor(Shard shard, TableStamps excess, TableStamps excessSoon, boolean namesRetentions) {
        History history = shard.logs().history();
        ClosedEnds ends = ClosedEnds.of(shard);
        return new Wish(
                shard.id(),
                rules.retentions()
                        .map(millis -> ends.olderThan(millis, millis / Retention.GRACES_PER_RETENTION, history))
                        .toArray(),
                excess.beyond(history.latest().trims()),
                excessSoon.beyond(history.latest().trims()),
                mustEndFile(shard),
                history.latest().openStart(),
                rules.retentions()
                        .map(millis -> Math.min(ends.through(), ends.olderThan(millis, 0, history)))
                        .toArray(),
                rules.cluster(),
                rules.digest(),
                namesRetentions ? rules.retentions().toArray() : new long[0]);
    }

    static boolean retainSeveralTables(List<Shard> shards) {
        return shards.stream()
                .flatMapToInt(shard -> shard.logs().retainedTables(PartitionSet.ALL, 2))
                .distinct()
                .skip(1)
                .findAny()
                .isPresent();
    }

    private TableStamps dropped(Shard shard) {
        long ended = shard.logs().history().latest().openStart();
        return TableStamps.of(
                Stamps.NONE,
                shard.logs()
                        .retainedTables(rules.dropped().ids())
                        .boxed()
                        .collect(Collectors.toMap(table -> table, table -> ended)));
    }

    private TableStamps deleted(Shard shard) {
        Map<Integer, Long> byTable = new HashMap<>();
        for (DeletedRecords each : deleted) {
            if (shard.logs()
                    .retainedTables(PartitionSet.ofTables(each.table()))
                    .findAny()
                    .isPresent()) {
                shard.logs().history().endedFiles().stream()
                        .filter(file -> file.end() <= each.through())
                        .forEach(file -> byTable.merge(each.table(), file.end(), Math::max));
            }
        }
        return TableStamps.of(Stamps.NONE, byTable);
    }

    private boolean mustEndFile(Shard shard) {
        History history = shard.logs().history();
        long openStart = history.latest().openStart();
        return isTooLarge(history.openFileBytes(), rules.cluster().retentionBytes())
                || shard.logs()
                        .tablesChangedAfter(rules.dropped().ids(), openStart)
                        .findAny()
                        .isPresent()
                || rules.tablesWithSizes().stream()
                        .anyMatch(table -> isTooLarge(
                                        history.sizes().openBytesOf(table),
                                        rules.of(table).bytes())
                                && shard.logs().lastStampOf(table) > openStart);
    }

    private boolean isTooLarge(long openBytes, long limitBytes) {
        return limitBytes != ClusterSettings.NO_SIZE_LIMIT
                && openBytes > limitBytes / shards.size() / Retention.FILES_PER_RETENTION;
    }
}
