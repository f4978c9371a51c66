package braid.model;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds Kafka topics that have equally many partitions, and yet put a key in different ones. A join by partition misses rows there. */
public final class Alignment {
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

    private Alignment() {}

    /** Returns the names of the topics that differ from the usual ones, by their number of partitions. */
    public static SortedMap<Integer, Set<String>> apart(Collection<Feed> feeds) {
        SortedMap<Integer, Set<String>> apart = new TreeMap<>();
        feeds.stream()
                .filter(Feed::hasTopic)
                .collect(groupingBy(Alignment::partitionsOf, toList()))
                .forEach((partitions, topics) -> apart.put(partitions, apartAmong(topics, table -> true)));
        apart.values().removeIf(Set::isEmpty);
        return apart;
    }

    /** Returns whether a new feed's topic would differ by Braid's doing. Where a pinned table has a key is up to its producers. */
    public static boolean wouldBeApart(Feed added, Collection<Feed> others) {
        Predicate<Table> isHashed = table -> !table.pinned();
        List<Feed> topics = Stream.concat(Stream.of(added), others.stream())
                .filter(feed -> feed.hasTopic() && partitionsOf(feed) == partitionsOf(added))
                .filter(feed -> feed.tables().stream().anyMatch(isHashed))
                .toList();
        return !topics.isEmpty() && apartAmong(topics, isHashed).contains(added.name());
    }

    private static int partitionsOf(Feed feed) {
        return feed.kafkaPartitions();
    }

    private static Set<String> apartAmong(List<Feed> topics, Predicate<Table> counts) {
        int partitions = partitionsOf(topics.get(0));
        long[] evenStarts = Layout.even(partitions, topics.get(0).shards()).starts();
        Map<Cuts, Boolean> fitsByCuts = new HashMap<>();
        Map<Keys, Set<String>> names = new HashMap<>();
        for (Feed topic : topics) {
            Layout layout = topic.layouts().get(0);
            boolean even = Arrays.equals(layout.starts(), evenStarts);
            Placement fitting = even ? Placement.EVEN : Placement.WHOLE_SHARDS;
            for (Table table : topic.tables().stream().filter(counts).toList()) {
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
}
