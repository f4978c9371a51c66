package braid.protocol;

import braid.link.LinkProtocol.Done;
import braid.link.LinkProtocol.Failure;
import braid.link.Request;
import braid.model.Partitioner;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the Kafka frontend asks before it starts a group or a batch, or reports an end. Tags 220 to 224, 360, 671, 840, 841, 871 and 872. */
public final class KafkaChecks implements Vocabulary.Protocol {
    /** Asks for a time that parts earlier writes from later ones, whatever any clock says. */
    @Tag(220)
    public record DrawLine() implements Request<StampBarrier> {}

    /**
     * Writes that were acknowledged before the request have stamps before this millisecond, and none that is sent after
     * the reply.
     *
     * @param silentShards the {@linkplain #bitOf bits} of the shards that did not answer within a second, for which that may be untrue
     * @param reached how far the surviving replicas of some of those had come
     */
    @Tag(221)
    public record StampBarrier(long millis, long silentShards, List<Reached> reached) implements Message {
        public static final StampBarrier NONE = new StampBarrier(0, 0, List.of());

        /** Returns a stamp that all of a silent shard's writes after the line are above, or the highest for any other shard. */
        public long stampIfSilent(int shard) {
            return (silentShards & bitOf(shard)) == 0
                    ? Long.MAX_VALUE
                    : reached.stream()
                            .filter(each -> each.shard == shard)
                            .mapToLong(Reached::stamp)
                            .findAny()
                            .orElse(Stamps.NONE);
        }

        /** Shards that are 64 apart share a bit. */
        public static long bitOf(int shard) {
            return 1L << (shard % Long.SIZE);
        }
    }

    /** A stamp that a replica of a shard has closed. */
    public record Reached(int shard, long stamp) {}

    /** Asks what a stream of a feed's first layout has had before and after a line. It needs no leader. */
    @Tag(222)
    public record PeekHistory(int feed, int stream, StampBarrier line) implements Request<History> {}

    /**
     * What the replicas that answer know, though they may be behind.
     *
     * @param exists whether a change is stamped before the line. If not, each shard has a replica that knows of none.
     * @param hasNewer whether a shard that was silent at the line may have had a change since, whatever its stamp
     * @param endOffset a Kafka offset that is not beyond the end
     */
    @Tag(223)
    public record History(boolean exists, boolean hasNewer, long endOffset) implements Message {}

    /** Asks the nodes that may have served a Kafka client what they have sent it of a partition. It needs no leader. */
    @Tag(871)
    public record FindDelivered(int feed, int stream, long client) implements Request<Delivered> {}

    /** The client's fetches have reached one offset, and since the other each has begun where the last ended.
     * Other nodes have heard of {@code witnessed}, which outlives the node that sent it.
     * A client that may skip records by itself also has its {@code readers} listed. */
    @Tag(872)
    public record Delivered(
            long from, long to, long witnessed, @Since(9) List<Reading> readers) implements Message {
        public static final Delivered NONE = new Delivered(0, 0, 0, List.of());
    }

    /** The offsets that one connection was sent without a gap, and the last at which it fetched. */
    public record Reading(long from, long asked, long to, boolean isConnected) {}

    /**
     * Asks one shard for the streams of a feed's first layout that have changed there after a stamp.
     *
     * @param exact whether the leader must first commit a log entry
     * @param through a stamp that it must have closed. It counts only as far as one that the same node has given in an answer.
     */
    @Tag(840)
    public record FindEnds(int feed, int shard, long after, boolean exact, long through) implements Request<Ends> {}

    /** Those streams' changes in the shard up to a closed stamp, and how many forced recoveries the cluster has had. */
    @Tag(841)
    public record Ends(long stamp, List<StreamEnd> changed, long trimmedThrough, int recoveries) implements Message {}

    /** None of the stream's changes lies above {@code lastStamp}. */
    public record StreamEnd(int stream, long changes, long lastStamp) {}

    /**
     * Asks one shard which tables have changed there after a stamp. That costs nothing for the others.
     *
     * @param exact see {@link FindEnds}
     */
    @Tag(1732)
    public record FindChangedTables(int shard, long after, boolean exact) implements Request<ChangedTables> {}

    /** The stamps of those tables' last changes, a closed stamp from which to ask next, and the cluster's forced recoveries. */
    @Tag(1733)
    public record ChangedTables(List<LastChange> changed, long stamp, TableStamps trims, int recoveries)
            implements Message {}

    public record LastChange(int table, long stamp) {}

    /** Asks on behalf of a writer of the table. */
    @Tag(224)
    public record CheckRoom(int table, int shard) implements Request<Room> {}

    /** The refusal that a write would get for full disks, if any. */
    @Tag(360)
    public record Room(@Nullable Failure refusal) implements Message {}

    /** Narrows a pinned table's {@link braid.model.KeyRule} by keys with these checksums, all of which fit these hashes. */
    @Tag(671)
    public record ProposePartitioner(int table, long identity, List<Partitioner> fitting, List<Integer> keys)
            implements Request<Done> {}
}
