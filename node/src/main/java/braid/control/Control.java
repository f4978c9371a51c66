package braid.control;

import braid.catalog.CatalogCopy;
import braid.peer.NodeContext;
import braid.shard.Shards;

/** Starts the catalog's services on a node. */
public final class Control {
    private Control() {}

    public static void start(NodeContext context, Shards shards, CatalogCopy catalog) {}
}
