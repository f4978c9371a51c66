package braid.shard.session;

import braid.link.LinkProtocol.Done;
import braid.peer.ToShard;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.NamedWriterProtocol.ShardMarks;
import braid.protocol.NamedWriterProtocol.WriterList;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What nodes ask shards about named writers. Tags 1555 to 1569. {@link WriterMarks} answers. */
public final class WriterNameProtocol implements Vocabulary.Protocol {
    /**
     * An attempt to open a name.
     *
     * @param recoveries how many the catalog had at its start
     * @param history a checksum of those among them that may have lost changes
     */
    public record Bid(long epoch, long nonce, int recoveries, int history) {}

    /** Names the shard's slots, which its leader's copy of the catalog may lack. A home that has ended has none. */
    @Tag(1555)
    public record ClaimName(int shard, String name, Bid bid, long fromSlot, long toSlot) implements ToShard<NameHeld> {}

    /**
     * What a shard has of a name.
     *
     * @param epoch if it is not the one that was asked for, a higher one to bid
     * @param history of the bid whose epoch saved the checkpoint, or without one of the name's first bid
     */
    @Tag(1556)
    public record NameHeld(
            long epoch, int history, @Nullable Checkpoint checkpoint, ShardMarks marks) implements Message {
        static NameHeld outbidBy(long epoch) {
            return new NameHeld(epoch, 0, null, new ShardMarks(0, List.of()));
        }
    }

    @Tag(1557)
    public record ReadName(int shard, String name, long epoch) implements ToShard<NameHeld> {}

    @Tag(1558)
    public record StoreCheckpoint(int shard, SaveCheckpoint request) implements ToShard<Done> {}

    @Tag(1559)
    public record ReleaseName(int shard, String name, long epoch, boolean keepsClaim) implements ToShard<Done> {}

    @Tag(1560)
    public record ListNames(int shard) implements ToShard<WriterList> {}
}
