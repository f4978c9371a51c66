package braid.group;

import braid.model.Token;
import braid.peer.ToShard;
import braid.protocol.GroupProtocol.GroupList;
import braid.protocol.GroupProtocol.ToGroup;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import org.jspecify.annotations.Nullable;

/** How a client's request gets from the node that it asked to the leader of a group's shard. Tags 200 and 201. */
public final class CoordinatorProtocol implements Vocabulary.Protocol {
    /**
     * Answered as the request itself is.
     *
     * @param caller the client's token, as in {@link Permit}
     * @param fromMemory a group is shown without the write which proves that this node still leads
     */
    @Tag(200)
    public record Forward(int shard, @Nullable Token caller, ToGroup request, boolean fromMemory)
            implements ToShard<Message> {}

    @Tag(201)
    public record ListInShard(int shard) implements ToShard<GroupList> {}
}
