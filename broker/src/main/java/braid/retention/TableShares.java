package braid.retention;

import braid.catalog.RetentionRules;
import braid.history.History;
import braid.history.StoredFile;
import braid.model.PartitionIds;
import braid.model.Stamps;
import braid.model.TableRetention;
import braid.model.TableStamps;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses what single tables must lose for a node to stay within their sizes and its own. A table always loses its part of its oldest
 * file, in the shard that holds most of it.
 *
 * <p>The node's size is shared equally among the tables that have history there. The largest loses first, so what small tables
 * leave of their shares goes to the large ones.
 */
final class TableShares {
    /** Bytes that belong to no table come off the shares, up to this part of the size. */
    private static final int OVERHEAD_DIVISOR = 4;
    /** A table that is within this part of its share loses along with the largest, which saves rewriting their files. */
    private static final int TOLERANCE_DIVISOR = 8;

    /** What is left of one table, and how far it is trimmed for that, in each shard. */
    private final class Usage {
        final int table;
        final long[] bytes = new long[shards.size()];
        final long[] through = new long[shards.size()];
        long total;

        Usage(int table) {
            this.table = table;
            Arrays.setAll(bytes, shard -> bytesByShard.get(shard).getOrDefault(table, 0L));
            total = Arrays.stream(bytes).sum();
        }

        int largestShard() {
            return IntStream.range(0, bytes.length).reduce(0, (most, next) -> bytes[next] > bytes[most] ? next : most);
        }

        /** Gives up the table's oldest part in a shard, if that ends by a stamp. */
        boolean trimOne(int shard, long latestEnd) {
            StoredFile part =
                    bytes[shard] == 0 ? null : shards.get(shard).sizes().nextFileOf(table, through[shard]);
            if (part == null || part.end() > latestEnd) {
                return false;
            }
            through[shard] = part.end();
            bytes[shard] -= part.bytes();
            total -= part.bytes();
            totalBytes -= part.bytes();
            return true;
        }
    }

    private record Ranked(Usage usage, long total) {
        static final Comparator<Ranked> LARGEST_FIRST =
                Comparator.comparingLong(Ranked::total).reversed().thenComparingInt(each -> each.usage.table);
    }

    private final List<History> shards;
    private final List<NavigableMap<Integer, Long>> bytesByShard;
    private final Map<Integer, Usage> byTable = new TreeMap<>();
    private long totalBytes;

    /** Takes histories whose sizes have been measured. */
    TableShares(List<History> shards) {
        this.shards = shards;
        this.bytesByShard =
                shards.stream().map(shard -> shard.sizes().bytesByTable()).toList();
        this.totalBytes =
                shards.stream().mapToLong(shard -> shard.sizes().keptBytes()).sum();
    }

    /** Takes the tables with ids in a range into account. While the node is within its size, most never are. */
    private void consider(int first, int last) {
        for (NavigableMap<Integer, Long> shard : bytesByShard) {
            shard.subMap(first, true, last, true).keySet().forEach(table -> byTable.computeIfAbsent(table, Usage::new));
        }
    }

    /** Cuts each table down to its own size, and a dropped one to nothing. */
    void limitTables(RetentionRules rules) {
        rules.tablesWithSizes().forEach(table -> consider(table, table));
        long[] dropped = rules.dropped().ids().bounds();
        for (int i = 0; i < dropped.length; i += 2) {
            consider(PartitionIds.table(dropped[i]), PartitionIds.table(dropped[i + 1] - 1));
        }
        for (Usage usage : byTable.values()) {
            TableRetention own = rules.of(usage.table);
            long limit = rules.dropped().contains(usage.table) ? 0 : own.limitsSize() ? own.bytes() : Long.MAX_VALUE;
            for (boolean goesOn = true; goesOn && usage.total > limit; ) {
                goesOn = usage.trimOne(usage.largestShard(), Long.MAX_VALUE);
            }
        }
    }

    /** Cuts the tables down to the node's size, but none below its share, however much belongs to no table. */
    void limitNode(long limitBytes) {
        long overhead = shards.stream()
                .mapToLong(shard -> shard.sizes().overheadBytes() + shard.openFileBytes())
                .sum();
        if (totalBytes + overhead <= limitBytes) {
            return;
        }
        consider(0, Integer.MAX_VALUE);
        long share = (limitBytes - Math.min(overhead, limitBytes / OVERHEAD_DIVISOR))
                / Math.max(
                        1,
                        byTable.values().stream()
                                .filter(usage -> usage.total > 0)
                                .count());
        // A total only falls, so one that has changed is put back in its place when it comes up.
        PriorityQueue<Ranked> bySize = new PriorityQueue<>(Ranked.LARGEST_FIRST);
        byTable.values().forEach(usage -> bySize.add(new Ranked(usage, usage.total)));
        long[] takenAlong = new long[shards.size()];
        while (totalBytes + overhead > limitBytes && !bySize.isEmpty()) {
            Ranked top = bySize.remove();
            if (top.total == top.usage.total && (top.total <= share || !trimAlongWith(top.usage, share, takenAlong))) {
                return;
            }
            bySize.add(new Ranked(top.usage, top.usage.total));
        }
    }

    /** Returns what was chosen in the shard with an index. */
    TableStamps through(int shard) {
        return TableStamps.of(
                Stamps.NONE,
                byTable.values().stream()
                        .filter(usage -> usage.through[shard] > 0)
                        .collect(Collectors.toMap(usage -> usage.table, usage -> usage.through[shard])));
    }

    /** Takes, for each shard, how far the other tables have been taken along, since each time that visits them all. */
    private boolean trimAlongWith(Usage largest, long share, long[] takenAlong) {
        int shard = largest.largestShard();
        long alike = Math.max(largest.total / 2, share - share / TOLERANCE_DIVISOR);
        if (!largest.trimOne(shard, Long.MAX_VALUE)) {
            return false;
        }
        if (largest.through[shard] <= takenAlong[shard]) {
            return true;
        }
        takenAlong[shard] = largest.through[shard];
        for (Usage other : byTable.values()) {
            for (boolean goesOn = other != largest; goesOn && other.total > alike; ) {
                goesOn = other.trimOne(shard, largest.through[shard]);
            }
        }
        return true;
    }
}
