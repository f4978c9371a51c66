package braid.kafka;

import braid.model.Feed;
import braid.wire.Bytes;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Some partitions of some topics, in one order, so that equal sets are equal records. */
record Assignment(List<Share> shares) {
    static final Assignment NONE = new Assignment(List.of());

    /** A topic as the consumer protocol knows it. One that is made again under its name is another. */
    record Topic(String name, long identity, int id) implements Comparable<Topic> {
        private static final Comparator<Topic> ORDER =
                Comparator.comparing(Topic::name).thenComparingLong(Topic::identity);

        static Topic of(Feed feed) {
            return new Topic(feed.name(), feed.identity(), feed.id());
        }

        Uuid uuid() {
            return TopicIds.of(identity, id);
        }

        @Override
        public int compareTo(Topic other) {
            return ORDER.compare(this, other);
        }
    }

    record Share(Topic topic, List<Integer> partitions) {}

    /** One partition of a topic. */
    record Item(Topic topic, int partition) {}

    static Assignment of(Stream<Item> items) {
        SortedMap<Topic, SortedSet<Integer>> byTopic = new TreeMap<>();
        items.forEach(item ->
                byTopic.computeIfAbsent(item.topic, first -> new TreeSet<>()).add(item.partition));
        return new Assignment(byTopic.entrySet().stream()
                .map(each -> new Share(each.getKey(), List.copyOf(each.getValue())))
                .toList());
    }

    boolean isEmpty() {
        return shares.isEmpty();
    }

    Stream<Item> items() {
        return shares.stream()
                .flatMap(share -> share.partitions.stream().map(partition -> new Item(share.topic, partition)));
    }

    Assignment and(Assignment others) {
        return of(Stream.concat(items(), others.items()));
    }

    Assignment without(Assignment others) {
        Set<Item> gone = others.items().collect(Collectors.toSet());
        return of(items().filter(item -> !gone.contains(item)));
    }

    /** Returns these partitions as the classic protocol has them, in which form the rest of the group's code reads them. */
    Bytes encode() {
        return ConsumerMetadata.assignmentOf(items().map(item -> new TopicPartition(item.topic.name, item.partition))
                .distinct()
                .toList());
    }
}
