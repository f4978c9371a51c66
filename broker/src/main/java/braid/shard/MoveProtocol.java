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

/** What nodes ask of shards about a {@link RangeMove}. Tags 1382 to 1409. */
public final class MoveProtocol implements Vocabulary.Protocol {
    /** Asks a successor, which must have a leader, whether it has begun. */
    @Tag(1382)
    public record ReadBeginning(int shard) implements ToShard<Beginning> {}

    /** The ended shards whose partitions a successor has taken up, or none if it has not begun. */
    @Tag(1383)
    public record Beginning(List<ShardRange> predecessors, long closed) implements Message {}

    /**
     * Ends a shard, unless it has ended, and answers with its last stamp.
     *
     * @param at {@link Stamps#NONE}, or the stamp at which a successor knows it to have ended before a recovery undid that
     * @param atLeast otherwise a shard that was recovered ends at or above this stamp
     */
    @Tag(1384)
    public record EndShard(int shard, int move, long at, long atLeast) implements ToShard<ShardEnded> {}

    @Tag(1385)
    public record ShardEnded(long stamp, long leaderTerm) implements Message {}

    /** Has a successor take up the partitions of ended shards, unless it has, and close a stamp above theirs. */
    @Tag(1386)
    public record BeginShard(int shard, int move, List<ShardRange> predecessors) implements ToShard<Stamped> {}

    /** Asks an ended shard for what the successor for some of its slots goes on from. */
    @Tag(1387)
    public record ReadBequest(int shard, long from, long to) implements ToShard<Bequest> {}

    /** The {@link braid.history.EndPositions} of the partitions, and the registers that follow them. The successor begins above the closed stamp. */
    @Tag(1388)
    public record Bequest(Bytes ends, List<Registers.Register> registers, List<String> fences, long closed)
            implements Message {}

    /** Asks an open shard about how many bytes it would leave for some of its slots. It refuses if it cannot end. */
    @Tag(1389)
    public record MeasureBequest(int shard, long from, long to) implements ToShard<BequestSize> {}

    @Tag(1390)
    public record BequestSize(long bytes) implements Message {}

    /** Tells the catalog of the move for which a shard has ended, in case the catalog has lost it. */
    @Tag(1391)
    public record FoundMove(RangeMove move) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /** Does the same as {@link ShardProtocol.Close}, but also in a shard that has ended. It says nothing of the slots then. */
    @Tag(1392)
    public record CloseLog(int shard, long stamp) implements ToShard<Stamped> {}

    /** Does the same as {@link ShardProtocol.ReadEpoch}, but gets {@code MOVED} from a shard that ended before the stamp. */
    @Tag(1393)
    public record ReadCursorEpoch(int shard, long stamp, long claimed) implements ToShard<Epoch> {}

    /** Asks an ended shard whether it still has anything that a reader may want. */
    @Tag(1394)
    public record ReadRemains(int shard) implements ToShard<Remains> {}

    /** Asks any shard whether retention has yet to pass a stamp in a table of which it has changes. */
    @Tag(1671)
    public record ReadRemainsThrough(int shard, long stamp) implements ToShard<Remains> {}

    @Tag(1395)
    public record Remains(boolean any) implements Message {}

    /** Asks of which of some partitions a reader from the earliest change misses any, in a shard or its successors. */
    @Tag(1396)
    public record ReadPassedOver(int shard, PartitionSet partitions, long earliestAt) implements ToShard<PassedOver> {}

    @Tag(1397)
    public record PassedOver(PartitionSet partitions) implements Message {}

    /** Asks a shard whether its log has a writer's point. */
    @Tag(1398)
    public record FindKept(int shard, LogPoint point) implements ToShard<SavedChecked> {}
}
