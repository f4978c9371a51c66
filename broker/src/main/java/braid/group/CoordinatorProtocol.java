package braid.group;

import braid.link.LinkProtocol.Done;
import braid.link.LinkProtocol.Failure;
import braid.link.Request;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.TableStamps;
import braid.model.Token;
import braid.peer.ToShard;
import braid.protocol.GroupProtocol.GroupList;
import braid.protocol.GroupProtocol.ToGroup;
import braid.shard.ShardProtocol.Stretch;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a client's request gets from the node that it asked to the leader of a group's shard, and what that asks of other shards. Tags 200, 201, 480 to 482, 874 and 2120. */
public final class CoordinatorProtocol implements Vocabulary.Protocol {
    /**
     * Answered as the request itself is.
     *
     * @param caller the client's token, as in {@link GroupAuthorizer}
     * @param fromMemory a group is shown without the write which proves that this node still leads
     */
    @Tag(200)
    public record Forward(int shard, @Nullable Token caller, ToGroup request, boolean fromMemory)
            implements ToShard<Message> {}

    /** Asks any replica, which may be behind. */
    @Tag(874)
    public record PeekGroups(int shard, int recoveries) implements Request<GroupList> {}

    @Tag(201)
    public record ListInShard(int shard, int recoveries) implements ToShard<GroupList> {
        public ListInShard(int shard) {
            this(shard, 0);
        }
    }

    /** Asks for the stamp up to which retention has trimmed a shard. */
    @Tag(480)
    public record ReadTrimmed(int shard) implements ToShard<Trimmed> {}

    /** A shard has kept every change above a stamp. The digest changes also if a table is trimmed below it. */
    @Tag(1251)
    public record Trimmed(long through, int digest) implements Message {
        static final Trimmed NOTHING = of(TableStamps.NONE);

        static Trimmed of(TableStamps trims) {
            return new Trimmed(trims.highest(), trims.hashCode());
        }
    }

    /** Asks which of some readers would get {@code CURSOR_EXPIRED} from a shard. */
    @Tag(481)
    public record FindExpired(int shard, List<Unread> unread) implements ToShard<FoundExpired> {}

    /** What one stream's reader has yet to get from the shard, up to its next hand-off. */
    public record Unread(PartitionSet partitions, Position after, long earliestAt, Stretch stretch) {}

    @Tag(482)
    public record FoundExpired(List<Expired> expired) implements Message {}

    /** The refusal for the reader at this place in the request. */
    public record Expired(int index, Failure failure) {}

    /** Fails with {@code TOO_LARGE} if the groups on a node could not follow a feed to so many streams. */
    @Since(9)
    @Tag(2120)
    public record RequireRoomForStreams(int feed, int streams) implements Request<Done> {}
}
