package braid.model;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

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

    /** All that decides whether a table fits a layout. */
    private record Cuts(int ranges, boolean evenRanges) {}

    /** What one topic has of hashed tables. */
    private record Topic(int partitions, Set<Keys> keys) {}

    private final Map<Integer, Topic> byFeed = new HashMap<>();

    /** How many topics there are of each sort. The sorts are few, however many topics there are. */
    private final Map<Topic, Integer> counts = new HashMap<>();

    /** Notes what a feed now is, or with null that it was dropped. */
    public void set(int id, @Nullable Feed feed) {
        Topic now = feed == null ? null : hashedTopicOf(feed);
        Topic before = now == null ? byFeed.remove(id) : byFeed.put(id, now);
        if (before != null) {
            counts.computeIfPresent(before, (same, count) -> count == 1 ? null : count - 1);
        }
        if (now != null) {
            counts.merge(now, 1, Integer::sum);
        }
    }

    /** Returns whether a new feed's topic would differ by Braid's doing. Where a pinned table has a key is up to its producers. */
    public boolean wouldBeApart(Feed added) {
        Topic topic = hashedTopicOf(added);
        if (topic == null) {
            return false;
        }
        Set<Keys> all = new HashSet<>();
        counts.keySet().stream()
                .filter(other -> other.partitions == topic.partitions)
                .forEach(other -> all.addAll(other.keys));
        if (all.isEmpty()) {
            return false;
        }
        all.addAll(topic.keys);
        return !Collections.disjoint(unusualAmong(all), topic.keys);
    }

    /** Returns the names of the topics that differ from the usual ones, by their number of partitions. */
    public static SortedMap<Integer, Set<String>> apart(Collection<Feed> feeds) {
        SortedMap<Integer, Set<String>> apart = new TreeMap<>();
        feeds.stream()
                .filter(Feed::hasTopic)
                .collect(groupingBy(Alignment::partitionsOf, toList()))
                .forEach((partitions, topics) -> apart.put(partitions, apartAmong(topics)));
        apart.values().removeIf(Set::isEmpty);
        return apart;
    }

    private static int partitionsOf(Feed feed) {
        return feed.kafkaPartitions();
    }

    private static @Nullable Topic hashedTopicOf(Feed feed) {
        List<Table> hashed =
                feed.tables().stream().filter(table -> !table.pinned()).toList();
        return feed.hasTopic() && !hashed.isEmpty() ? new Topic(partitionsOf(feed), keysOf(feed, hashed)) : null;
    }

    private static Set<String> apartAmong(List<Feed> topics) {
        Map<Keys, Set<String>> names = new HashMap<>();
        for (Feed topic : topics) {
            keysOf(topic, topic.tables())
                    .forEach(keys -> names.computeIfAbsent(keys, absent -> new HashSet<>())
                            .add(topic.name()));
        }
        Set<String> apart = new TreeSet<>();
        if (topics.size() > 1) {
            unusualAmong(names.keySet()).forEach(keys -> apart.addAll(names.get(keys)));
        }
        return apart;
    }

    private static Set<Keys> keysOf(Feed topic, List<Table> tables) {
        int partitions = partitionsOf(topic);
        Layout layout = topic.layouts().get(0);
        boolean even = Arrays.equals(
                layout.starts(), Layout.even(partitions, topic.shards()).starts());
        Placement fitting = even ? Placement.EVEN : Placement.WHOLE_SHARDS;
        Map<Cuts, Boolean> fitsByCuts = new HashMap<>();
        Set<Keys> keys = new HashSet<>();
        for (Table table : tables) {
            boolean fits = fitsByCuts.computeIfAbsent(
                    new Cuts(table.ranges(), table.evenRanges()), cuts -> table.fits(layout));
            Placement hashed = fits ? fitting : Placement.of(table);
            Placement placement = table.pinned() && partitions > 1 ? Placement.BY_PRODUCER : hashed;
            keys.add(new Keys(placement, partitions > 1 ? table.delimiter() : ""));
        }
        return keys;
    }

    private static Set<Keys> unusualAmong(Set<Keys> all) {
        Set<Keys> unusual = new HashSet<>(all.size() > 1 ? all : Set.of());
        if (!unusual.remove(new Keys(Placement.EVEN, ""))) {
            unusual.remove(new Keys(Placement.WHOLE_SHARDS, ""));
        }
        return unusual;
    }
}
