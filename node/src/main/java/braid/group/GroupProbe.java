package braid.group;

import braid.group.CoordinatorProtocol.Forward;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.ShowGroup;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.Counted;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The view that monitoring has of groups. Unlike a client's, it never waits for a shard to find a leader. */
public final class GroupProbe {
    private final NodeContext context;
    private final LagMeter lagMeter;

    /** Makes the probe of one round, which takes over what still holds from the round before. */
    public GroupProbe(
            NodeContext context, Function<Count, CompletableFuture<Counted>> counter, @Nullable GroupProbe previous) {
        this.context = context;
        this.lagMeter = new LagMeter(context, counter, previous == null ? null : previous.lagMeter);
    }

    /** Returns the groups that a replica has heard of. */
    public static List<String> namesIn(Shard shard) {
        return GroupRegister.allIn(shard).stream().map(GroupRegister::nameOf).toList();
    }

    /** Asks the node that leads a group's shard for the group, and measures its lag. */
    public CompletableFuture<GroupStatus> show(String group, int leader) {
        int shard = Groups.shardOf(group, context.catalog().shards());
        return context.peers()
                .call(leader, new Forward(shard, "", new ShowGroup(group)))
                .thenApply(GroupStatus.class::cast)
                .thenCompose(lagMeter::measure);
    }
}
