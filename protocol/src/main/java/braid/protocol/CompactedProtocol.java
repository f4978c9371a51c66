package braid.protocol;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.Dates;
import braid.model.Piece;
import braid.model.TopicPolicy;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** The settings of Kafka topics, and the reading of compacted ones. Tags 1750 to 1754, and 2150. Every request is safe to repeat. */
public final class CompactedProtocol implements Vocabulary.Protocol {

    @Tag(1750)
    public record ReadPolicy(int feed) implements Request<Policy> {}

    /** A feed that is no table has the least retention of its tables, and nothing else. */
    @Tag(1751)
    public record Policy(TopicPolicy policy) implements Message {}

    /** Changes a table's policy, also to one that keeps less. {@code CONFLICT} if the table or its policy is another by now. */
    @Tag(1752)
    public record ChangePolicy(long ticket, String table, long identity, TopicPolicy before, TopicPolicy after)
            implements Request<Done> {}

    /**
     * Asks for a partition's next records from a position that its history no longer has. {@code CURSOR_EXPIRED} if the topic is not
     * compacted, or has lost a later record otherwise than by compaction.
     */
    @Tag(1753)
    public record ReadCompacted(int feed, int partition, long position) implements Request<CompactedPage> {}

    /**
     * All that is left of the changes up to a position. A change with sequence number n lies between the positions n - 1 and n.
     *
     * @param isLast whether the history begins there
     * @param recoveries as in {@link KafkaProtocol.Offset}
     */
    @Tag(1754)
    public record CompactedPage(List<Piece> pieces, long reached, boolean isLast, int recoveries, Dates dates)
            implements Message {}

    /** Has the catalog note that a table may have a record without a key, before the first is saved. */
    @Since(9)
    @Tag(2150)
    public record AllowKeyless(int table) implements Request<Done> {}
}
