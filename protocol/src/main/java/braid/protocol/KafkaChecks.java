package braid.protocol;

import braid.link.LinkProtocol.Failure;
import braid.link.Request;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import org.jspecify.annotations.Nullable;

/** What the Kafka frontend asks before it starts a group or a batch. Tags 220 to 224, and 360. */
public final class KafkaChecks implements Vocabulary.Protocol {
    /** Asks for a time that parts earlier writes from later ones, whatever any clock says. */
    @Tag(220)
    public record DrawLine() implements Request<Line> {}

    /**
     * Writes that were acknowledged before the request have stamps before this millisecond, and none that is sent after
     * the reply.
     *
     * @param silentShards the {@linkplain #bitOf bits} of the shards that did not answer within a second, for which that may be untrue
     */
    @Tag(221)
    public record Line(long millis, long silentShards) implements Message {
        /** Shards that are 64 apart share a bit. */
        public static long bitOf(int shard) {
            return 1L << (shard % Long.SIZE);
        }
    }

    /** Asks whether a stream of a feed's first layout has had changes before a millisecond. It needs no leader. */
    @Tag(222)
    public record PeekHistory(int feed, int stream, long millis) implements Request<History> {}

    /** If there is none, each shard has a replica that knows of none, though that may be behind. */
    @Tag(223)
    public record History(boolean exists) implements Message {}

    /** Asks on behalf of a writer of the table. */
    @Tag(224)
    public record CheckRoom(int table, int shard) implements Request<Room> {}

    /** The refusal that a write would get for full disks, if any. */
    @Tag(360)
    public record Room(@Nullable Failure refusal) implements Message {}
}
