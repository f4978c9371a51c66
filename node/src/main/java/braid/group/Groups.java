package braid.group;

import braid.merge.Locator;
import braid.peer.NodeContext;
import braid.shard.Shards;

/** Starts the coordinators of the groups whose shards this node leads. */
public final class Groups {
    private Groups() {}

    public static void start(NodeContext context, Shards shards, Locator locator) {}
}
