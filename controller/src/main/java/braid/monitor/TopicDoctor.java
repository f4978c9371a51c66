package braid.monitor;

import braid.model.Alignment;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Finds Kafka topics in which a key may not be where its users expect it. */
final class TopicDoctor {
    private TopicDoctor() {}

    static List<Finding> examine(Collection<Feed> feeds) {
        List<Finding> findings = new ArrayList<>();
        Alignment.apart(feeds).forEach((partitions, topics) -> findings.add(findingOf(topics, partitions)));
        List<String> unchecked = feeds.stream()
                .filter(feed -> feed.keyRule() != null
                        && feed.keyRule().declared() == Partitioner.AUTO
                        && feed.partitioner() == Partitioner.ANY)
                .map(Feed::name)
                .toList();
        if (!unchecked.isEmpty()) {
            findings.add(
                    new Finding(
                            Severity.NOTE,
                            Ailment.PARTITIONER_UNKNOWN,
                            Phrases.named("table", unchecked),
                            "The first keys of %s fitted no one partitioner, so a key may lie in two partitions and lose its order."
                                    .formatted(String.join(", ", unchecked)),
                            "Give all producers one partitioner, and name it with 'braid table set TABLE --partitioner HASH'. If they choose partitions on purpose, name 'any'."));
        }
        return findings;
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
