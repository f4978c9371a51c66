package braid.monitor;

import braid.model.Feed;
import braid.model.PartitionIds;
import braid.monitor.ProbeProtocol.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2LongCounterMap;

/** Sums the rates of busy partitions by cell of the map and by stream. */
final class Tallies {
    private static final class Sums {
        final Long2LongCounterMap rates = new Long2LongCounterMap(0);
        long partitions;

        void add(int key, long rate) {
            rates.getAndAdd(key, rate);
            partitions++;
        }

        Tally toTally(int id) {
            List<Long> keys = new ArrayList<>(rates.size());
            rates.forEach((key, rate) -> keys.add(key));
            return new Tally(
                    id,
                    partitions,
                    keys.stream().mapToInt(Long::intValue).toArray(),
                    keys.stream().mapToLong(rates::get).toArray());
        }
    }

    private final int cellPartitions;
    private final Map<Integer, List<Feed>> feedsByTable = new TreeMap<>();
    private final Map<Integer, Sums> byTable = new TreeMap<>();
    private final Map<Integer, Sums> byFeed = new TreeMap<>();

    Tallies(List<Feed> feeds, int cellPartitions) {
        this.cellPartitions = cellPartitions;
        for (Feed feed : feeds) {
            if (hasRates(feed)) {
                feed.tables()
                        .forEach(table -> feedsByTable
                                .computeIfAbsent(table.id(), id -> new ArrayList<>())
                                .add(feed));
            }
        }
    }

    /** A feed of key prefixes takes only some of a partition's changes, and to count those would mean reading them. */
    static boolean hasRates(Feed feed) {
        return feed.prefixes().isEmpty();
    }

    void add(long partitionId, long rate) {
        int table = PartitionIds.table(partitionId);
        byTable.computeIfAbsent(table, id -> new Sums())
                .add(PartitionIds.partition(partitionId) / cellPartitions, rate);
        for (Feed feed : feedsByTable.getOrDefault(table, List.of())) {
            byFeed.computeIfAbsent(feed.id(), id -> new Sums()).add(feed.streamOf(partitionId, Long.MAX_VALUE), rate);
        }
    }

    List<Tally> tables() {
        return tallies(byTable);
    }

    List<Tally> feeds() {
        return tallies(byFeed);
    }

    private static List<Tally> tallies(Map<Integer, Sums> byId) {
        return byId.entrySet().stream()
                .map(each -> each.getValue().toTally(each.getKey()))
                .toList();
    }
}
