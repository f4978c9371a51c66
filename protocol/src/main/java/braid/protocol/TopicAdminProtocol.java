package braid.protocol;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What Kafka's clients may do to a table's topic, beyond what {@link TableProtocol} has. Tags 1040 to 1049. All are safe to repeat. */
public final class TopicAdminProtocol implements Vocabulary.Protocol {
    /** Gives a pinned table at least so many partitions. */
    @Tag(1040)
    public record GrowTable(String table, long identity, int partitions, boolean preview) implements Request<Done> {}

    /** Makes some Kafka partitions of a table begin no earlier than at offsets that they have reached. */
    @Tag(1041)
    public record DeleteRecords(String table, long identity, List<NewStart> starts) implements Request<Done> {}

    public record NewStart(int partition, long offset) {}

    /** Asks for the name of the feed that a Kafka topic id stands for. */
    @Tag(1042)
    public record FindTopicName(int feed) implements Request<TopicName> {}

    @Tag(1043)
    public record TopicName(String name) implements Message {}

    /** Asks a node about its own replicas of some tables' Kafka partitions. */
    @Tag(1044)
    public record MeasurePartitions(List<String> tables) implements Request<PartitionSizes> {}

    @Tag(1045)
    public record PartitionSizes(List<PartitionSize> sizes, long freeBytes, boolean takesReplicas) implements Message {}

    /** A partition's share of the node's history files. */
    public record PartitionSize(String table, int partition, long bytes) {}

    /** Says whether Kafka consumers of a feed whose offset has expired go on as their own settings say: those of a group, or with none named, all. */
    @Tag(1046)
    public record SetResetOnExpiry(long ticket, String feed, String group, boolean resets) implements Request<Done> {}

    /** Asks that about the consumers of a group. */
    @Tag(1047)
    public record ReadResetOnExpiry(int feed, String group) implements Request<ResetOnExpiry> {}

    @Tag(1048)
    public record ResetOnExpiry(boolean resets) implements Message {}
}
