package braid.peer;

import braid.catalog.Catalog;
import braid.config.NodeConfig;
import braid.host.Host;
import braid.host.Loop;
import braid.link.Beat;
import braid.link.Dispatcher;

/** What every part of a node is handed. */
public record NodeContext(
        Host host,
        NodeConfig config,
        Dispatcher dispatcher,
        Catalog catalog,
        Peers peers,
        Leaders leaders,
        Beat beat,
        Counters counters) {
    /** Up to this many shards, a writer's message to each district costs less than more stops for every batch. */
    private static final int MOST_SHARDS_IF_SMALL = 192;

    public Loop loop() {
        return host.loop();
    }

    public int self() {
        return config.id();
    }

    /** Returns whether writes pass through entrances and junctions. */
    public boolean isLarge() {
        return catalog.shards() > MOST_SHARDS_IF_SMALL;
    }

    /** Returns how long busy senders batch. */
    public long tickMicros() {
        return Tempo.tickMicros(config.tuning(), catalog.shards(), beat.tickMicros());
    }
}
