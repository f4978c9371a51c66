package braid.group;

import braid.host.Loop;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The coordinators on this node: one for each group that has workers or a request, in the shards that it leads. */
final class Coordinators implements Shards.Observer {
    private final NodeContext context;
    private final Shards shards;
    private final Map<String, Coordinator> byGroup = new TreeMap<>();
    private final Passes passes = new Passes();
    private Loop.@Nullable Timer ticker;

    Coordinators(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
    }

    void start() {
        shards.observe(this);
        context.catalog().onChange(() -> byGroup.values().forEach(Coordinator::onCatalogChanged));
    }

    @Override
    public void onLeadership(Shard shard, boolean leading) {
        for (Coordinator coordinator : List.copyOf(byGroup.values())) {
            if (coordinator.shard.id() == shard.id()) {
                byGroup.remove(coordinator.name);
                coordinator.stop();
            }
        }
        if (leading) {
            // Workers that died with the last coordinator must time out, though nobody asks.
            GroupRegister.allIn(shard).forEach(register -> of(shard, GroupRegister.nameOf(register)));
        }
    }

    /** Returns the coordinator of a group in a shard that this node leads, starting it if need be. */
    Coordinator of(Shard shard, String group) {
        if (ticker == null) {
            ticker = context.loop().every(Sessions.TICK_MILLIS * 1000L, this::tick);
        }
        return byGroup.computeIfAbsent(group, name -> new Coordinator(context, shard, name, passes));
    }

    private void tick() {
        byGroup.values().removeIf(each -> each.isIdle() && !KafkaWatch.hasMembers(each.register.stored()));
        byGroup.values().forEach(Coordinator::tick);
        if (byGroup.isEmpty() && ticker != null) {
            ticker.cancel();
            ticker = null;
        }
    }
}
