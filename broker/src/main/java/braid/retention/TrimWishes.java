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

/** Works out, for one round, what each of a node's replicas would have trimmed: by age, by size, and because a table was dropped or its records deleted. */
final class TrimWishes {
    private final RetentionRules rules;
    private final List<DeletedRecords> deleted;
    private final List<Shard> shards;

    /** The shards that can make room, and their histories. */
    private final List<Shard> able;

    private final List<History> histories;
    private final UnsavedSizes unsaved;

    /** Whether the tables' sizes are needed. Otherwise files only go whole. */
    private final boolean goesByTable;

    TrimWishes(
            RetentionRules rules,
            List<DeletedRecords> deleted,
            List<Shard> shards,
            List<Shard> able,
            UnsavedSizes unsaved) {
        this.able = able;
        this.deleted = deleted;
        this.rules = rules;
        this.shards = shards;
        this.unsaved = unsaved;
        this.histories = able.stream().map(shard -> shard.logs().history()).toList();
        this.goesByTable = rules.limitTables()
                || rules.cluster().limitsSize()
                || histories.stream().anyMatch(history -> history.sizes().hasTableTrims());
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
        // The others count for no more than equal shares, so that their old files push out few new ones.
        long room = roomBytes
                - shards.stream()
                        .filter(shard -> !able.contains(shard))
                        .mapToLong(shard -> Math.min(shard.logs().history().bytesStored(), roomBytes / shards.size()))
                        .sum();
        TableShares shares = new TableShares(goesByTable ? histories : List.of());
        shares.limitTables(rules);
        boolean fits = !rules.cluster().limitsSize() || (canRewrite && shares.limitNode(room));
        long[] wholeFiles = fits || unsaved.areAwaited()
                ? new long[able.size()]
                : SizeLimit.excessThrough(
                        able.stream()
                                .map(shard -> SizeLimit.Retained.of(
                                        shard.logs().history(), start -> unsaved.bytesOf(shard, start)))
                                .toList(),
                        room);
        return shards.stream()
                .map(shard -> {
                    int at = able.indexOf(shard);
                    if (at < 0) {
                        return TableStamps.NONE;
                    }
                    TableStamps through = dropped(shard).max(deleted(shard)).atLeast(wholeFiles[at]);
                    return goesByTable ? histories.get(at).sizes().extend(through.max(shares.through(at))) : through;
                })
                .toList();
    }

    Wish wishFor(Shard shard, TableStamps excess, TableStamps excessSoon) {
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
                rules.digest());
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
