package braid.monitor;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import braid.model.Feed;
import braid.model.Table;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finds Kafka topics that have equally many partitions, and yet put a key in different ones. */
final class TopicDoctor {
    /** All that decides where a table that does not {@link Table#fits fit} a layout puts a key's hash. */
    private record Placement(int partitions, int ranges, int firstShard) {
        static final Placement FITTING = new Placement(0, 0, 0);

        static Placement of(Table table) {
            int firstShard = table.ranges() >= table.shards() ? 0 : table.id() % table.shards();
            return new Placement(table.partitions(), table.ranges(), firstShard);
        }
    }

    private TopicDoctor() {}

    static List<Finding> examine(Collection<Feed> feeds) {
        List<Finding> findings = new ArrayList<>();
        feeds.stream()
                .filter(feed -> feed.prefixes().isEmpty())
                .collect(groupingBy(feed -> feed.layouts().get(0).streams(), TreeMap::new, toList()))
                .forEach((partitions, topics) -> {
                    SortedSet<String> apart = apartAmong(topics, partitions);
                    if (!apart.isEmpty()) {
                        findings.add(findingOf(apart, partitions));
                    }
                });
        return findings;
    }

    private static SortedSet<String> apartAmong(List<Feed> topics, int partitions) {
        Map<Integer, Boolean> fitsByRanges = new HashMap<>();
        Set<Placement> placements = new HashSet<>();
        SortedSet<String> unfit = new TreeSet<>();
        for (Feed topic : topics) {
            for (Table table : topic.tables()) {
                boolean fits = fitsByRanges.computeIfAbsent(table.ranges(), ranges -> table.fits(partitions));
                placements.add(fits ? Placement.FITTING : Placement.of(table));
                if (!fits) {
                    unfit.add(topic.name());
                }
            }
        }
        return topics.size() > 1 && placements.size() > 1 ? unfit : new TreeSet<>();
    }

    private static Finding findingOf(SortedSet<String> topics, int partitions) {
        return new Finding(
                Severity.NOTE,
                Ailment.KEYS_PLACED_APART,
                Phrases.named("topic", topics),
                "A key's Kafka partition in %s is not the one that it has in other topics of %d partitions, so a join by partition misses rows."
                        .formatted(String.join(", ", topics), partitions),
                "If you join them, call repartition() on each first in Kafka Streams, or write to a new table made with --streams %d."
                        .formatted(partitions));
    }
}
