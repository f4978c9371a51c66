package braid.index;

import braid.model.PartitionIds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What memory and checkpoints keep of a version of the index: its name, and a total for each table. */
public record IndexTotals(IndexVersion version, List<TableTotal> tables) {
    public static final IndexTotals EMPTY = new IndexTotals(IndexVersion.EMPTY, List.of());

    /** Returns the totals with one more layer. */
    public IndexTotals plus(List<PartitionEnd> layer) {
        return plusEach(layer::forEach);
    }

    /** Does the same for ends that are handed over one by one. */
    public IndexTotals plusEach(Consumer<Consumer<PartitionEnd>> layer) {
        Map<Integer, TableTotal> byTable = new TreeMap<>();
        tables.forEach(total -> byTable.put(total.table(), total));
        long[] sum = {version.sum()};
        layer.accept(end -> {
            byTable.merge(PartitionIds.table(end.partition()), TableTotal.of(end), TableTotal::plus);
            sum[0] += end.changes() * IndexVersion.weightOf(end.partition());
        });
        return new IndexTotals(new IndexVersion(version.stamp(), sum[0]), List.copyOf(byTable.values()));
    }

    public IndexTotals at(long stamp) {
        return new IndexTotals(new IndexVersion(stamp, version.sum()), tables);
    }

    public long lastStamp() {
        return tables.stream().mapToLong(TableTotal::lastStamp).max().orElse(0);
    }
}
