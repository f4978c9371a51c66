package braid.retention;

import braid.catalog.RetentionRules;
import braid.compaction.TableValues;
import braid.history.History;
import braid.history.StoredFile;
import braid.link.Futures;
import braid.model.ClusterSettings;
import braid.model.Stamps;
import braid.model.TableRetention;
import braid.model.TableStamps;
import braid.retention.RetentionProtocol.Wish;
import braid.shard.Shard;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Works out what each of a node's replicas would have trimmed now, by age, by size, and because a table was dropped or its records deleted. */
final class TrimWishes {
    /** A short retention ends files early, and a long one keeps them all. So a file spans at least this part of the longest. */
    private static final int MOST_FILES_PER_RETENTION = 10_000;

    private final RetentionRules rules;
    private final Map<Integer, Long> deletedThrough;
    private final List<Shard> shards;
    private final List<History> histories;
    private final boolean goesByTable;

    TrimWishes(RetentionRules rules, Map<Integer, Long> deletedThrough, List<Shard> shards) {
        this.deletedThrough = deletedThrough;
        this.rules = rules;
        this.shards = shards;
        this.histories = shards.stream().map(shard -> shard.logs().history()).toList();
        this.goesByTable = histories.stream()
                        .anyMatch(history -> history.sizes().hasTableTrims())
                || rules.byTable().values().stream().anyMatch(TableRetention::limitsSize)
                || (rules.cluster().limitsSize()
                        && shards.stream()
                                        .flatMapToInt(shard ->
                                                shard.logs().retainedTables().limit(2))
                                        .distinct()
                                        .count()
                                > 1);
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
        boolean limitsSize = rules.cluster().limitsSize();
        TableShares shares = new TableShares(goesByTable ? histories : List.of());
        shares.limitTables(rules);
        boolean fits = !limitsSize || (goesByTable && canRewrite && shares.limitNode(roomBytes));
        long[] wholeFiles = fits
                ? new long[shards.size()]
                : SizeLimit.excessThrough(
                        histories.stream().map(SizeLimit.Retained::of).toList(), roomBytes);
        return IntStream.range(0, shards.size())
                .mapToObj(at -> {
                    histories.get(at).sizes().extendOnlyThrough(oldestSnapshotIn(shards.get(at)));
                    TableStamps through =
                            dropped(shards.get(at)).max(deleted(shards.get(at))).atLeast(wholeFiles[at]);
                    return goesByTable ? histories.get(at).sizes().extend(through.max(shares.through(at))) : through;
                })
                .toList();
    }

    Wish wishFor(Shard shard, TableStamps excess, TableStamps excessSoon) {
        History history = shard.logs().history();
        int[] tables = rules.byTable().isEmpty()
                ? new int[0]
                : tablesWithSomethingToKeep(shard).toArray();
        long longestHere =
                Arrays.stream(tables).mapToLong(rules::millisOf).max().orElse(rules.longestMillis());
        Ages ages = new Ages(history);
        return new Wish(
                shard.id(),
                byAge(
                        history,
                        tables,
                        longestHere,
                        millis -> ages.olderThan(millis + millis / Retention.GRACES_PER_RETENTION)),
                excess.beyond(history.latest().trims()),
                excessSoon.beyond(history.latest().trims()),
                mustEndFile(shard),
                history.latest().openStart(),
                byAge(history, tables, rules.longestMillis(), ages::olderThan),
                rules.cluster(),
                rules.digest());
    }

    /** Returns for how long a shard's open file may take changes. */
    static long fileSpanMillis(Shard shard, RetentionRules rules) {
        long clusterSpan = rules.cluster().retentionMillis() / Retention.FILES_PER_RETENTION;
        if (rules.byTable().isEmpty()) {
            return clusterSpan;
        }
        long shortest = shard.logs()
                .retainedTables()
                .filter(table -> isInOpenFile(table, shard))
                .mapToLong(rules::millisOf)
                .min()
                .orElse(0);
        long longest = tablesWithSomethingToKeep(shard)
                .mapToLong(rules::millisOf)
                .max()
                .orElse(0);
        return Math.min(
                clusterSpan, Math.max(shortest / Retention.FILES_PER_RETENTION, longest / MOST_FILES_PER_RETENTION));
    }

    private static long oldestSnapshotIn(Shard shard) {
        return TableValues.oldestSnapshotsIn(shard).values().stream().reduce(Long.MAX_VALUE, Math::min);
    }

    /** All other tables are trimmed along with these. A snapshot lasts only until its table is trimmed past it. */
    private static IntStream tablesWithSomethingToKeep(Shard shard) {
        return IntStream.concat(
                shard.logs().retainedTables(),
                TableValues.oldestSnapshotsIn(shard).keySet().stream()
                        .mapToInt(table -> table)
                        .filter(table -> !shard.logs().retains(table)));
    }

    private TableStamps byAge(History history, int[] tables, long millisOfAll, LongUnaryOperator olderThan) {
        Map<Integer, Long> byTable = Arrays.stream(tables)
                .boxed()
                .collect(Collectors.toMap(table -> table, table -> olderThan.applyAsLong(rules.millisOf(table))));
        return TableStamps.of(olderThan.applyAsLong(millisOfAll), byTable)
                .beyond(history.latest().trims());
    }

    private TableStamps dropped(Shard shard) {
        long ended = shard.logs().history().latest().openStart();
        return rules.dropped().ids().isEmpty()
                ? TableStamps.NONE
                : TableStamps.of(
                        Stamps.NONE,
                        rules.dropped()
                                .ids()
                                .tables()
                                .filter(shard.logs()::retains)
                                .boxed()
                                .collect(Collectors.toMap(table -> table, table -> ended)));
    }

    private TableStamps deleted(Shard shard) {
        Map<Integer, Long> byTable = new HashMap<>();
        deletedThrough.forEach((table, through) -> {
            if (shard.logs().retains(table)) {
                shard.logs().history().endedFiles().stream()
                        .filter(file -> file.isEnded() && file.end() <= through)
                        .forEach(file -> byTable.merge(table, file.end(), Math::max));
            }
        });
        return TableStamps.of(Stamps.NONE, byTable);
    }

    private boolean mustEndFile(Shard shard) {
        History history = shard.logs().history();
        return isTooLarge(history.openFileBytes(), rules.cluster().retentionBytes())
                || rules.dropped().ids().tables().anyMatch(table -> isInOpenFile(table, shard))
                || rules.byTable().keySet().stream()
                        .anyMatch(table -> rules.of(table).limitsSize()
                                && isInOpenFile(table, shard)
                                && isTooLarge(
                                        history.sizes().openBytesOf(table),
                                        rules.of(table).bytes()));
    }

    private boolean isTooLarge(long openBytes, long limitBytes) {
        return limitBytes != ClusterSettings.NO_SIZE_LIMIT
                && openBytes > limitBytes / shards.size() / Retention.FILES_PER_RETENTION;
    }

    private static boolean isInOpenFile(int table, Shard shard) {
        return shard.logs().lastStampOf(table) > shard.logs().history().latest().openStart()
                && shard.logs().retains(table);
    }

    /** The ages of one shard's ended files. Tables of the same retention share one search. */
    private static final class Ages {
        private final List<StoredFile> files;
        private final long nowMillis;
        private final Map<Long, Long> found = new HashMap<>();

        Ages(History history) {
            files = history.endedFiles();
            nowMillis = history.clock().millis();
        }

        /** Returns the end of the last file that was ended so long ago, or 0. */
        long olderThan(long millis) {
            return found.computeIfAbsent(
                    millis,
                    age -> files.stream()
                            .filter(StoredFile::isEnded)
                            .takeWhile(file -> nowMillis - file.endedAtMillis() >= age)
                            .mapToLong(StoredFile::end)
                            .reduce(0, (earlier, later) -> later));
        }
    }
}
