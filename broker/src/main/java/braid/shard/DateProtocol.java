package braid.shard;

import braid.catalog.Catalog;
import braid.link.LinkProtocol.Done;
import braid.model.Dates.Span;
import braid.peer.ToShard;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What the leaders of the catalog and of the shards say to each other when all clocks have gone back. Tags 420 to 429. */
public final class DateProtocol implements Vocabulary.Protocol {
    /** Tells the catalog's leader of a stamp that is far ahead of the sender's clock. */
    @Tag(420)
    public record Redate(long stamp) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /** Is answered once the shard is sure to keep its stamps below this one until it knows the outcome. */
    @Tag(421)
    public record SetCeiling(int shard, long stamp) implements ToShard<Done> {}

    /** Is answered once every shift that had begun before is in the catalog, or never will be. */
    @Tag(422)
    public record AwaitOutcome() implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /** Closes a stamp, and asks where the shard has no change. */
    @Tag(423)
    public record ReadGaps(int shard, long through) implements ToShard<Gaps> {}

    /** They are in order. */
    @Tag(424)
    public record Gaps(List<Span> spans) implements Message {}
}
