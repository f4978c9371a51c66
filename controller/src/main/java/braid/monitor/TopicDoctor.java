package braid.monitor;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import braid.model.Feed;
import braid.model.Layout;
import braid.model.Table;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finds Kafka topics that have equally many partitions, and yet put a key in different ones. */
final class TopicDoctor {
    /** All that decides where a table that does not {@link Table#fits fit} its topic's layout puts a key's hash. */
    private record Placement(int partitions, int ranges, boolean evenRanges, int firstShard) {
        static final Placement EVEN = new Placement(0, 0, true, 0);
        static final Placement WHOLE_SHARDS = new Placement(0, 0, false, 0);
        static final Placement BY_PRODUCER = new Placement(-1, 0, false, 0);

        static Placement of(Table table) {
            int firstShard = table.ranges() >= table.shards() ? 0 : table.id() % table.shards();
            return new Placement(table.partitions(), table.ranges(), table.evenRanges(), firstShard);
        }
    }

    /** A table that has a delimiter hashes only the start of a key. */
    private record Keys(Placement placement, String delimiter) {}

    /** All that decides whether a table fits a first layout of a given size. */
    private record Cuts(int ranges, boolean evenRanges, boolean evenLayout) {}

    private TopicDoctor() {}

    static List<Finding> examine(Collection<Feed> feeds) {
        List<Finding> findings = new ArrayList<>();
        feeds.stream()
                .filter(feed -> feed.prefixes().isEmpty())
                .collect(groupingBy(feed -> feed.layouts().get(0).streams(), TreeMap::new, toList()))
                .forEach((partitions, topics) -> {
                    Set<String> apart = apartAmong(topics, partitions);
                    if (!apart.isEmpty()) {
                        findings.add(findingOf(apart, partitions));
                    }
                });
        return findings;
    }

    private static Set<String> apartAmong(List<Feed> topics, int partitions) {
        long[] evenStarts = Layout.even(partitions, topics.get(0).shards()).starts();
        Map<Cuts, Boolean> fitsByCuts = new HashMap<>();
        Map<Keys, Set<String>> names = new HashMap<>();
        for (Feed topic : topics) {
            Layout layout = topic.layouts().get(0);
            boolean even = Arrays.equals(layout.starts(), evenStarts);
            Placement fitting = even ? Placement.EVEN : Placement.WHOLE_SHARDS;
            for (Table table : topic.tables()) {
                boolean fits = fitsByCuts.computeIfAbsent(
                        new Cuts(table.ranges(), table.evenRanges(), even), cuts -> table.fits(layout));
                Placement hashed = fits ? fitting : Placement.of(table);
                Placement placement = table.pinned() && partitions > 1 ? Placement.BY_PRODUCER : hashed;
                names.computeIfAbsent(
                                new Keys(placement, partitions > 1 ? table.delimiter() : ""), absent -> new HashSet<>())
                        .add(topic.name());
            }
        }
        Set<String> apart = new TreeSet<>();
        if (topics.size() > 1 && names.size() > 1) {
            Keys usual = new Keys(Placement.EVEN, "");
            names.remove(names.containsKey(usual) ? usual : new Keys(Placement.WHOLE_SHARDS, ""));
            names.values().forEach(apart::addAll);
        }
        return apart;
    }

    private static Finding findingOf(Set<String> topics, int partitions) {
        return new Finding(
                Severity.NOTE,
                Ailment.KEYS_PLACED_APART,
                Phrases.named("topic", topics),
                "A key's Kafka partition in %s is not the one that it has in other topics of %d partitions, so a join by partition misses rows."
                        .formatted(String.join(", ", topics), partitions),
                "If you join them, call repartition() on both sides first in Kafka Streams, or write to a new table made with --streams %d."
                        .formatted(partitions));
    }
}
