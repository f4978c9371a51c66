package braid.protocol;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What Kafka's clients may do to a table's topic, beyond what {@link TableProtocol} has. Tags 1760 and 1761. Both are safe to repeat. */
public final class TopicAdminProtocol implements Vocabulary.Protocol {
    /** Gives a pinned table at least so many partitions. */
    @Tag(1760)
    public record GrowTable(String table, long identity, int partitions, boolean preview) implements Request<Done> {}

    /** Makes some Kafka partitions of a table begin no earlier than at offsets that they have reached. */
    @Tag(1761)
    public record DeleteRecords(String table, long identity, List<NewStart> starts) implements Request<Done> {}

    public record NewStart(int partition, long offset) {}
}
