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
    public Loop loop() {
        return host.loop();
    }

    public int self() {
        return config.id();
    }

    /** Returns how long busy senders batch. */
    public long tickMicros() {
        return Tempo.tickMicros(config.tuning(), catalog.shards(), beat.tickMicros());
    }
}
