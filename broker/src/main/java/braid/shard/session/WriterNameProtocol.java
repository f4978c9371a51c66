package braid.shard.session;

import braid.link.LinkProtocol.Done;
import braid.peer.ToShard;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.protocol.NamedWriterProtocol.Gap;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.NamedWriterProtocol.ShardMarks;
import braid.protocol.NamedWriterProtocol.WriterList;
import braid.wire.Message;
import braid.wire.NeededVersion;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What nodes ask shards about named writers. Tags 1555 to 1569, and 2100 to 2109. {@link WriterMarks} answers. */
public final class WriterNameProtocol implements Vocabulary.Protocol {
    /**
     * An attempt to open a name.
     *
     * @param recoveries how many the catalog had at its start
     * @param history a checksum of those among them that may have lost changes
     */
    public record Bid(long epoch, long nonce, int recoveries, int history) {}

    /**
     * The time of a name from its first opening to its drop. Marks count only within it. Null stands for a life that release 0.7.0 began.
     *
     * @param id the epoch that began it, or {@link #NONE} while a shard has a claim and does not know the life yet
     * @param stamp one that the home shard had closed when it had that epoch's claim. Without a life, when the shard was first seen to lack one.
     * @param recoveries how many the catalog had by then
     * @param lastShard the highest number of a shard by then
     * @param isDropped whether a drop has left the shard without a life
     */
    public record Life(long id, long stamp, int recoveries, int lastShard, boolean isDropped) {
        static final long NONE = -1;

        static boolean existsIn(int version) {
            return version >= NeededVersion.declaredOn(SettleName.class);
        }

        public static long idOf(@Nullable Life life) {
            return life == null ? 0 : life.id;
        }
    }

    /**
     * A name's gaps, which its home shard keeps.
     *
     * @param history up to which the losses have been searched for gaps, as in a {@link Bid}
     */
    public record Gaps(int history, List<Gap> all) {}

    /** Names the shard's slots, which its leader's copy of the catalog may lack, and says whether the sender takes it to be open. */
    @Tag(1555)
    public record ClaimName(int shard, String name, Bid bid, long fromSlot, long toSlot, boolean isOpen)
            implements ToShard<NameHeld> {}

    /**
     * What a shard has of a name.
     *
     * @param epoch if it is not the one that was asked for, a higher one to bid
     * @param history of the bid whose epoch saved the checkpoint, or without one of the name's first bid
     * @param closed a stamp that the shard had closed, if it lacks a life
     */
    @Tag(1556)
    public record NameHeld(
            long epoch,
            int history,
            @Nullable Checkpoint checkpoint,
            ShardMarks marks,
            @Since(9) @Nullable Life life,
            @Since(9) @Nullable Gaps gaps,
            @Since(9) long closed)
            implements Message {
        static NameHeld outbidBy(long epoch) {
            return new NameHeld(epoch, 0, null, new ShardMarks(0, List.of()), null, null, 0);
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

    /** Follows a {@link ClaimName}, and gives the claim its life and gaps. The shard forgets what it has of other lives. */
    @Since(9)
    @Tag(2100)
    public record SettleName(
            ClaimName claim, @Nullable Life life, @Nullable Gaps gaps) implements ToShard<NameHeld> {
        @Override
        public int shard() {
            return claim.shard;
        }
    }

    /** Asks a shard that has ended, whatever epoch it knows. */
    @Since(9)
    @Tag(2101)
    public record ReadEndedName(int shard, String name) implements ToShard<NameHeld> {}
}
