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
    private static final int SMALL_CLUSTER_SHARDS = 48;
    private static final long SMALL_CLUSTER_TICK_MICROS = 10_000;
    private static final long LARGE_CLUSTER_TICK_MICROS = 20_000;

    public Loop loop() {
        return host.loop();
    }

    public int self() {
        return config.id();
    }

    /** Returns how long busy senders batch: longer in a larger cluster, where each tick costs more messages. */
    public long tickMicros() {
        if (config.tuning().tickMicros() > 0) {
            return config.tuning().tickMicros();
        }
        return catalog.shards() <= SMALL_CLUSTER_SHARDS ? SMALL_CLUSTER_TICK_MICROS : LARGE_CLUSTER_TICK_MICROS;
    }
}
