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
    private static final long SMALL_CLUSTER_TICK_MICROS = 5_000;
    private static final long LARGE_CLUSTER_TICK_MICROS = 20_000;

    public Loop loop() {
        return host.loop();
    }

    public int self() {
        return config.id();
    }

    /** Returns how long busy senders batch: longer with more shards or more clients, when a tick costs more messages. */
    public long tickMicros() {
        if (config.tuning().tickMicros() > 0) {
            return config.tuning().tickMicros();
        }
        int shards = catalog.shards();
        long bySize = shards <= 12
                ? SMALL_CLUSTER_TICK_MICROS
                : shards <= 48 ? LARGE_CLUSTER_TICK_MICROS / 2 : LARGE_CLUSTER_TICK_MICROS;
        return Math.max(bySize, beat.tickMicros());
    }
}
