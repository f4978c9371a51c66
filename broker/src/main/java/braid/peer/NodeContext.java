package braid.peer;

import braid.catalog.Catalog;
import braid.config.NodeConfig;
import braid.host.Host;
import braid.host.Loop;
import braid.link.Dispatcher;
import braid.link.Gather;
import braid.link.TickClock;
import braid.model.Feed;
import braid.model.View;
import java.util.List;
import java.util.stream.Stream;

/** What every part of a node is handed. */
public record NodeContext(
        Host host,
        NodeConfig config,
        Dispatcher dispatcher,
        Catalog catalog,
        Peers peers,
        Leaders leaders,
        ClockJudge clock,
        TickClock beat,
        RoundMeter rounds,
        Counters counters) {
    /** A merger that hears from more shards than this is wide. */
    public static final int MOST_SHARDS_IF_NARROW = 96;

    public Loop loop() {
        return host.loop();
    }

    /** Returns the time as new stamps show it, to be compared with those. */
    public long stampMillis() {
        return clock.millis() + catalog.dates().leadMillis();
    }

    public int self() {
        return config.id();
    }

    /**
     * Returns the shard on whose replicas a view is merged. Wide mergers are spread, or one replica set would have them
     * all.
     */
    public int mergerShard(View view, Feed feed) {
        if (!isWide(view.stream())) {
            return view.homeIn(feed, catalog.shardMap().now());
        }
        List<Integer> shards = List.copyOf(feed.partitionsOf(
                        view.stream(), feed.layout(), catalog.shardMap().now())
                .keySet());
        return shards.get(Math.floorMod(feed.identity(), shards.size()));
    }

    /** Returns which of those replicas merges, with 0 for the leader. A wide merger is too much for a node that leads. */
    public int mergerPlace(int stream) {
        return isWide(stream) ? 1 : 0;
    }

    /**
     * Returns whether this node, as a busy relay, should merge a stream from its own replica. That saves two hops. It does if it leads too, and
     * so syncs in every round anyway, or if one node leads all shards. Other followers hold few of their readers' shards, and may sync in bulk.
     */
    public boolean mayMergeAsARelay(int stream) {
        return !isWide(stream) && (hasLoneLeader() || preferredLeaders().anyMatch(node -> node == self()));
    }

    public boolean hasLoneLeader() {
        return preferredLeaders().distinct().limit(2).count() == 1;
    }

    private Stream<Integer> preferredLeaders() {
        return catalog.shardMap().now().shards().stream()
                .flatMap(shard -> catalog.replicasOf(shard).stream().limit(1));
    }

    /** Returns how long busy senders batch. */
    public long tickMicros() {
        return rounds.tickMicros();
    }

    /** Returns the timing of a stage that works in rounds, at this node's own pace. */
    public Gather newGather(Runnable flush) {
        return new Gather(loop(), rounds::tickMicros, () -> rounds.isFull() ? rounds.paceMicros() : 0, flush);
    }

    /** Returns whether a stream's merger may hear from hundreds of shards. */
    private boolean isWide(int stream) {
        return stream == View.WHOLE_FEED && catalog.shardMap().now().shards().size() > MOST_SHARDS_IF_NARROW;
    }
}
