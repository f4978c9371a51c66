package braid.shard;

import braid.catalog.Edition;
import braid.model.Dates;
import braid.model.Feed;
import braid.model.LogPoint;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.model.View;
import braid.peer.ToShard;
import braid.protocol.ReadProtocol.Allow;
import braid.protocol.WriteProtocol.CheckNumber;
import braid.protocol.WriteProtocol.NumberChecked;
import braid.protocol.WriteProtocol.SessionOpened;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What nodes ask of each other's shards. Tags 60 to 78. */
public final class ShardProtocol implements Vocabulary.Protocol {
    /** No cuts. It is one array, so that equal counts are equal records. */
    private static final long[] WHOLE = {};

    /**
     * Registers a merger's partitions with one replica, which then sends their changes under credit.
     *
     * @param prefixes if not empty, only keys that start with one of these are wanted
     * @param earliestAt see {@link braid.model.Lineage}
     * @param recoveries how many forced recoveries the merger's node knows of
     * @param fencing set for a stream's home shard
     */
    @Tag(60)
    public record OpenWatch(
            int id,
            int shard,
            PartitionSet partitions,
            List<String> prefixes,
            Position after,
            long earliestAt,
            int recoveries,
            int credit,
            @Nullable Fencing fencing,
            Stretch stretch)
            implements Message {}

    /** The part of a view that a watch is for: the version of the layout in which it begins, and its last stamp. */
    public record Stretch(View view, long layout, long end) {}

    /** The stream whose fences bind a watch, and the last proposal whose outcome its merger knows. */
    public record Fencing(int feed, int stream, long settled) {}

    /**
     * The watched changes since the last of these, in stream order and complete up to {@code through}.
     *
     * @param epochs the leader epochs from the watch's last position to there; empty while the replica has not reached it
     * @param heldBack the weight of the entry right after {@code through}, if that is too large to be sent before it is
     *     {@linkplain Allow allowed}; or 0
     * @param dates the shard's, unless the watch has had them
     */
    @Tag(61)
    public record News(
            int id,
            long through,
            List<Piece> pieces,
            List<StepFunction.Step> epochs,
            int heldBack,
            @Nullable Dates dates)
            implements Message {
        public static int weightOf(Piece piece) {
            return piece.storedBytes() + 160;
        }

        public int weight() {
            return weightOf(pieces);
        }

        public static int weightOf(List<Piece> pieces) {
            int weight = 0;
            for (Piece piece : pieces) {
                weight += weightOf(piece);
            }
            return weight;
        }
    }

    /** Asks any replica to see that the shard closes a stamp, which must come from a shard or the catalog. */
    @Tag(62)
    public record Raise(int shard, long stamp) implements Message {}

    /** Tells a leader the partition ids at which the shares of a follower's mergers begin or end. */
    @Tag(1620)
    public record CutAt(int shard, long[] bounds) implements Message {}

    /** Asks for a stamp that no committed change is above. */
    @Tag(78)
    public record FindEnd(int shard) implements ToShard<Stamped> {}

    /** Does as {@link Shard#close}. */
    @Tag(63)
    public record Close(int shard, long stamp) implements ToShard<Stamped> {}

    /** Asks for a stamp that the shard has closed already. */
    @Tag(72)
    public record ReadClosedStamp(int shard) implements ToShard<Stamped> {}

    @Tag(64)
    public record Stamped(long stamp) implements Message {}

    /** Asks for the stamp of the last trimmed change of some partitions. */
    @Tag(65)
    public record Earliest(int shard, PartitionSet partitions) implements ToShard<Stamped> {}

    /**
     * Asks for a stamp after which no change of some partitions is past retention, or will be trimmed in the next few seconds.
     *
     * @param reader unless 0, the answer is remembered under this number for {@link GivenEarliest}
     */
    @Tag(380)
    public record LastingEarliest(int shard, PartitionSet partitions, long reader) implements ToShard<GivenUp> {}

    /** Asks up to which stamp changes are trimmed, or may have been passed over by a reader's {@link LastingEarliest} since a stamp. */
    @Tag(600)
    public record GivenEarliest(int shard, PartitionSet partitions, long reader, long sinceStamp, boolean isExact)
            implements ToShard<Stamped> {}

    /**
     * The last change that is given up has the stamp {@code through}. Each table's changes are given up as far as {@code byTable} says: those up to
     * {@code lapsed} for their age, and the others for a size.
     *
     * @param silent the only shards that may have younger changes up to {@code lapsed}
     * @param isBySize whether changes of the partitions are among those others
     */
    @Tag(381)
    public record GivenUp(long through, TableStamps byTable, TableStamps lapsed, List<Integer> silent, boolean isBySize)
            implements Message {}

    /** Logs which tables an edition of the catalog has dropped. See {@link DropNotes}. */
    @Tag(1250)
    public record NoteDrops(int shard, Edition edition, PartitionSet tables) implements ToShard<Stamped> {}

    /**
     * Asks how many changes some partitions have had up to a stamp, or up to now if that is not closed yet.
     *
     * @param cuts rising partition ids, if the answer is also wanted in parts that begin at these
     * @param earliestAt see {@link braid.model.Lineage}; the changes that such a reader leaves out always count
     */
    @Tag(66)
    public record Count(int shard, PartitionSet partitions, long stamp, long[] cuts, long earliestAt)
            implements ToShard<Counted> {
        public Count(int shard, PartitionSet partitions, long stamp, long[] cuts) {
            this(shard, partitions, stamp, cuts, Stamps.NONE);
        }

        public Count forReaderFrom(long earliest) {
            return new Count(shard, partitions, stamp, cuts, earliest);
        }

        public Count(int shard, PartitionSet partitions, long stamp) {
            this(shard, partitions, stamp, WHOLE);
        }
    }

    /** Asks how many changes of some partitions, from a position to the end of a stretch, have a key with one of some prefixes. */
    @Tag(383)
    public record CountMatching(
            int shard, PartitionSet partitions, List<String> prefixes, Position after, long earliestAt, Stretch stretch)
            implements ToShard<Counted> {}

    /** The sum of the sequence numbers at the end of {@code stamp}; with cuts, also before the first and after each. */
    @Tag(67)
    public record Counted(long changes, long stamp, long[] sums) implements Message {
        public Counted(long changes, long stamp) {
            this(changes, stamp, WHOLE);
        }
    }

    /** A trimmed record whose producer's timestamp lies after its trim. */
    public record Ahead(long partition, long stamp, long timestamp) {}

    /** Tells a shard of such records that one of its predecessors is about to trim. */
    @Since(9)
    @Tag(2700)
    public record NoteTimesAhead(int shard, List<Ahead> records) implements ToShard<Stamped> {}

    /**
     * Asks for the last change of each of a feed's streams up to a layout, of which and before which the shard keeps none.
     *
     * @param known the feed, for a leader that has answered {@code NOT_FOUND} since it has yet to hear of that layout
     */
    @Tag(384)
    public record NoteEmptied(
            int shard,
            int feed,
            long layout,
            long since,
            @Since(9) @Nullable Feed known) implements ToShard<LastChanges> {}

    /** No stream's last change is known to be before the floor. */
    @Tag(385)
    public record LastChanges(Position floor, List<LastChange> lasts) implements Message {}

    public record LastChange(int stream, Position position) {}

    /** Asks for what a new session's batches must carry. */
    @Tag(73)
    public record ReadSessionStart(int shard) implements ToShard<SessionOpened> {}

    /** Gives up what is past retention for new readers, and answers with the stamp since which that has been so. */
    @Tag(74)
    public record FixStart(int shard, PartitionSet tables) implements ToShard<Stamped> {}

    /**
     * Asks up to which stamp a start at the earliest lacks changes of some partitions. The answer is 0 if it lacks none.
     *
     * @param earliestAt see {@link braid.model.Lineage}
     */
    @Tag(382)
    public record FindTrim(int shard, PartitionSet partitions, long earliestAt) implements ToShard<Stamped> {}

    /** Asks up to which stamp the shard's notes show that none of some stretches' views has had a change in it. */
    @Tag(1893)
    public record FindUnchanged(int shard, List<Stretch> stretches, int recoveries) implements ToShard<Stamped> {}

    /** Sees to it that the shard has closed more than a stamp, which must come from a shard, and tells its epoch. */
    @Tag(75)
    public record ClosePast(int shard, long stamp) implements ToShard<Epoch> {}

    /** Asks for the epoch at a reader's stamp. {@code CURSOR_UNSAFE} if the log does not reach the stamp {@code claimed}. */
    @Tag(76)
    public record ReadEpoch(int shard, long stamp, long claimed) implements ToShard<Epoch> {}

    @Tag(680)
    public record JudgeNumber(int shard, CheckNumber check) implements ToShard<NumberChecked> {}

    /** Asks where a log's eras begin, and where the term with an id ends. */
    @Tag(1122)
    public record ReadEras(int shard, long era, int termId) implements ToShard<EraBounds> {}

    /** The last stamps before the log's last era, before its first era after the given one, and of the term if the log has that. */
    @Tag(1670)
    public record EraBounds(long beforeLast, long beforeNext, long termEnd) implements Message {}

    /** Asks where each of so many of a log's last terms ends. */
    @Tag(1890)
    public record ReadTermEnds(int shard, int terms) implements ToShard<TermEnds> {}

    @Tag(1891)
    public record TermEnds(List<LogPoint> ends) implements Message {}

    /** Asks where a log ended when most of its replicas last started from their disks. The answer is 0 if they never have. */
    @Since(9)
    @Tag(2760)
    public record FindRestart(int shard) implements ToShard<Stamped> {}

    @Tag(77)
    public record Epoch(int id) implements Message {}

    /** Sets registers, all or none: {@code CONFLICT} if any is not as expected. Answers with their new stamp. */
    @Tag(68)
    public record UpdateRegisters(int shard, List<Registers.Put> puts) implements ToShard<Stamped> {}

    /** Reads registers, with every update that was committed before the request. */
    @Tag(69)
    public record ReadRegisters(int shard, String prefix) implements ToShard<RegistersRead> {}

    @Tag(70)
    public record RegistersRead(List<Registers.Register> registers) implements Message {}

    /** Fences streams whose home is this shard, for one proposal. Answers with the highest stamp of their fences. */
    @Tag(71)
    public record Fence(int shard, int feed, List<Integer> streams, long proposal) implements ToShard<Stamped> {}
}
