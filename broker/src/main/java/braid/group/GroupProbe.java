package braid.group;

import braid.catalog.Catalog;
import braid.group.CoordinatorProtocol.Forward;
import braid.link.Request;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.ShowGroup;
import braid.protocol.GroupProtocol.StreamStatus;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.Counted;
import braid.wire.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The view that monitoring has of groups. Unlike a client's, it never waits for a shard to find a leader. */
public final class GroupProbe {
    private final Catalog catalog;
    private final LagMeter lagMeter;
    private final LostCheckpoints lostCheckpoints;

    /** Makes the probe of one round, which takes over what still holds from the round before. */
    public GroupProbe(
            NodeContext context, Function<Count, CompletableFuture<Counted>> counter, @Nullable GroupProbe previous) {
        this.catalog = context.catalog();
        this.lagMeter = new LagMeter(context, counter, previous == null ? null : previous.lagMeter);
        this.lostCheckpoints = new LostCheckpoints(context, previous == null ? null : previous.lostCheckpoints);
    }

    /** Returns the groups that a replica has heard of. */
    public static List<String> namesIn(Shard shard) {
        return GroupRegister.allIn(shard).stream().map(GroupRegister::nameOf).toList();
    }

    /** Returns the request that the leader of a group's shard answers with the group, all but its lag. */
    public static Request<Message> show(int shard, String group) {
        return new Forward(shard, null, new ShowGroup(group), true);
    }

    /** Adds the lag to the answer to {@link #show}. */
    public CompletableFuture<GroupStatus> measure(Message shown) {
        return Statuses.measured((GroupStatus) shown, lagMeter, catalog);
    }

    /** Marks the streams whose checkpoints lie in a lost history. Unlike the rest, it waits for shards without a leader. */
    public CompletableFuture<GroupStatus> markLost(GroupStatus measured) {
        return lostCheckpoints.mark(measured);
    }

    public static boolean isMarkedLost(StreamStatus stream) {
        return stream.lag().equals(LostCheckpoints.MARK) || isMarkedStopped(stream);
    }

    public static boolean isMarkedExpired(StreamStatus stream) {
        return stream.lag().equals(LostCheckpoints.EXPIRED);
    }

    public static boolean isMarkedDropped(StreamStatus stream) {
        return stream.lag().equals(Statuses.DROPPED);
    }

    public static boolean isMarkedStopped(StreamStatus stream) {
        return stream.lag().equals(Statuses.STOPPED);
    }
}
