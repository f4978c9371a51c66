package braid.shard;

import braid.catalog.Catalog;
import braid.catalog.RangeMove;
import braid.link.LinkProtocol.Done;
import braid.model.LogPoint;
import braid.model.PartitionSet;
import braid.model.ShardRange;
import braid.peer.ToShard;
import braid.protocol.WriteProtocol.SavedChecked;
import braid.shard.ShardProtocol.Epoch;
import braid.shard.ShardProtocol.Stamped;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What nodes ask of shards about a {@link RangeMove}. Tags 780 to 809, and 901 to 939. */
public final class MoveProtocol implements Vocabulary.Protocol {
    /** Asks a successor, which must have a leader, whether it has begun. */
    @Tag(780)
    public record ReadBeginning(int shard) implements ToShard<Beginning> {}

    /** The ended shards whose partitions a successor has taken up, or none if it has not begun. */
    @Tag(781)
    public record Beginning(List<ShardRange> predecessors, long closed) implements Message {}

    /**
     * Ends a shard, unless it has ended, and answers with its last stamp.
     *
     * @param at {@link Stamps#NONE}, or the stamp at which a successor knows it to have ended before a recovery undid that
     * @param atLeast otherwise a shard that was recovered ends at or above this stamp
     */
    @Tag(782)
    public record EndShard(int shard, int move, long at, long atLeast) implements ToShard<ShardEnded> {}

    @Tag(902)
    public record ShardEnded(long stamp, long leaderTerm) implements Message {}

    /** Has a successor take up the partitions of ended shards, unless it has, and close a stamp above theirs. */
    @Tag(783)
    public record BeginShard(int shard, int move, List<ShardRange> predecessors) implements ToShard<Stamped> {}

    /** Asks an ended shard for what the successor for some of its slots goes on from. */
    @Tag(784)
    public record ReadBequest(int shard, long from, long to) implements ToShard<Bequest> {}

    /** The registers that follow the partitions. The successor begins above the closed stamp. */
    @Tag(785)
    public record Bequest(List<Registers.Register> registers, List<String> fences, long closed) implements Message {}

    /** Has a successor take up most ends of its partitions before the move is decided. It says {@code BUSY} until it has. */
    @Tag(922)
    public record PrepareShard(int shard, long from, long to, List<Integer> givers) implements ToShard<Done> {}

    /** Asks where those partitions in some slots end that have changed after a point. If the log has lost that point, all have. */
    @Tag(923)
    public record ReadEnds(int shard, long from, long to, LogPoint after, long firstPartition, boolean isFinal)
            implements ToShard<EndsPage> {}

    /**
     * Some {@link braid.history.EndPositions}, as of a point.
     *
     * @param next the first partition of the next page, or {@link braid.model.PartitionIds#END}
     * @param isFromStart whether all partitions count as changed
     */
    @Tag(924)
    public record EndsPage(Bytes ends, long next, LogPoint asOf, boolean isFromStart) implements Message {}

    /** Asks an open shard how many bytes of registers it would leave for some of its slots. */
    @Tag(903)
    public record MeasureBequest(int shard, long from, long to) implements ToShard<BequestSize> {}

    @Tag(904)
    public record BequestSize(long bytes) implements Message {}

    /** Tells the catalog of the move for which a shard has ended, in case the catalog has lost it. */
    @Tag(786)
    public record FoundMove(RangeMove move) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /** Does the same as {@link ShardProtocol.Close}, but also in a shard that has ended. It says nothing of the slots then. */
    @Tag(787)
    public record CloseLog(int shard, long stamp) implements ToShard<Stamped> {}

    /** Does the same as {@link ShardProtocol.ReadEpoch}, but gets {@code MOVED} from a shard that ended before the stamp. */
    @Tag(788)
    public record ReadCursorEpoch(int shard, long stamp, long claimed) implements ToShard<Epoch> {}

    /** Asks an ended shard whether it still has anything that a reader may want. */
    @Tag(789)
    public record ReadRemains(int shard) implements ToShard<Remains> {}

    @Tag(790)
    public record Remains(boolean any) implements Message {}

    /** Asks of which of some partitions a reader from the earliest change misses any, in a shard or its successors. */
    @Tag(791)
    public record ReadPassedOver(int shard, PartitionSet partitions, long earliestAt) implements ToShard<PassedOver> {}

    @Tag(792)
    public record PassedOver(PartitionSet partitions) implements Message {}

    /** Asks a shard whether its log has a writer's point. */
    @Tag(901)
    public record FindKept(int shard, LogPoint point) implements ToShard<SavedChecked> {}
}
