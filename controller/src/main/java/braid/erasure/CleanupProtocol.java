package braid.erasure;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.ErasedKey;
import braid.peer.ToShard;
import braid.protocol.ErasureProtocol.ShardEnd;
import braid.shard.ShardProtocol.Stamped;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What the catalog's leader asks of shards and nodes in order to erase keys. Tags 1920 to 1939, 2300 and 2301. */
public final class CleanupProtocol implements Vocabulary.Protocol {
    /**
     * Has a shard log an erasure.
     *
     * @param isOpen whether the sender takes the shard for open. It is then {@code MOVED} if its end precedes the note
     */
    @Tag(1920)
    public record NoteErasure(int shard, ErasedKey key, boolean isOpen, int recoveries) implements ToShard<Done> {}

    /** Succeeds once no Kafka intake has a copy of a change that a shard has saved. */
    @Tag(1921)
    public record EmptyIntakes(int shard) implements ToShard<Done> {}

    /** Has all of a shard's replicas save a checkpoint, and end their open file if it may have an erased value. */
    @Tag(1922)
    public record CheckpointErasures(int shard) implements ToShard<Stamped> {}

    /**
     * Has a node get rid of what the checkpoints have replaced, and asks how far it is.
     *
     * @param cleanup a random number, the same in each request about these checkpoints
     * @param isConfirming whether all nodes have been found clean, so that what they hold in memory can go for good
     * @param firstLaterShard unless 0, the shards from this one on were planned after the erasures, and so have got none of the values
     */
    @Tag(1923)
    public record CleanNode(
            long cleanup,
            List<Integer> tables,
            List<ShardEnd> checkpoints,
            boolean isConfirming,
            @Since(9) int firstLaterShard)
            implements Request<NodeCleanness> {
        boolean concerns(int shard) {
            return firstLaterShard == 0 || shard < firstLaterShard;
        }
    }

    /** Has a node give up what it holds in memory for the readers of a table, up to a stamp. */
    @Since(9)
    @Tag(2300)
    public record DropReadBuffers(int table, long through) implements Request<Done> {}

    /** Tells a shard that no node has a value of the erasures that it had logged by a stamp. */
    @Since(9)
    @Tag(2301)
    public record NoteCleaned(int shard, long stamp, int recoveries) implements ToShard<Done> {}

    /**
     * How far a node is.
     *
     * @param obstacle empty if the node has none of the values
     * @param spell the same in two answers only if the node has got nothing between them that may have one
     */
    @Tag(1924)
    public record NodeCleanness(String obstacle, long spell) implements Message {}
}
