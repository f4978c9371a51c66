package braid.simulation;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Twelve nodes in three zones, at the long tick of a busy cluster. Each writer sends each shard as many bytes as at 1,200,000
 * writes a second, so that windows, queues and backlogs matter as they do there.
 */
abstract class PeakStory extends Story {
    enum Role {
        LEADER,
        PROXY,
        RELAY,
        FOLLOWER
    }

    enum Fault {
        KILLED,
        PAUSED,
        STUTTERING,
        SLOW_DISK,
        NARROW_LINK,
        DELAYED,
        /** So much that the links' buffers no longer cover a round trip. */
        DELAYED_AND_FULL,
        ZONE_CUT_OFF,
        ALL_PAUSED,
        ALL_STUTTERING
    }

    private static final int TICK_MICROS = 20_000;
    private static final int WRITERS = 6;
    private static final int WRITES_IN_A_STEP = 6;

    /** About a fifth of what a leader sends, and less of a proxy's or a relay's. */
    private static final long NARROW_BYTES_PER_SECOND = 500_000;

    Stopwatch stopwatch;
    private boolean ailing;

    void startAtPeak() {
        Tuning usual = Tuning.DEFAULT;
        Tuning tuning = new Tuning(
                TICK_MICROS,
                usual.windowBytes(),
                usual.windowsPerFile(),
                usual.pageBytes(),
                usual.ringBytes(),
                usual.historyBytesPerSecond(),
                usual.readersTogether(),
                usual.headStartMicros(),
                usual.catalogBytesBeforePruning());
        start(new Plan(12, 12, Policy.DEFAULT, tuning).inZones(3), 2_000, 8);
        ShortcutsTest.keepReadersAtTheirRelays(network);
        stopwatch = new Stopwatch(this, WRITERS, 2);
        pass(10);
        List<String> fillers =
                Stream.generate(() -> world.noise(1_000).repeat(3)).limit(997).toList();
        stopwatch.setLoad(WRITES_IN_A_STEP, fillers);
        pass(3);
    }

    SimNode nodeWith(Role role) {
        return switch (role) {
            case LEADER -> leaderOf(5);
            case PROXY -> busiestBy("gateway_batches_total");
            case RELAY -> busiestBy("delivered_bytes_total");
            case FOLLOWER ->
                node(leaderOf(5).node().context().catalog().replicasOf(5).get(1));
        };
    }

    void begin(Fault fault, SimNode node) {
        ailing = true;
        switch (fault) {
            case KILLED -> node.host.kill();
            case PAUSED -> node.host.pause();
            case STUTTERING -> stutter(List.of(node), 120_000, 500_000);
            case SLOW_DISK -> node.host.disk().setSyncTime(Duration.ofMillis(800));
            case NARROW_LINK -> network.hinder(node.name(), 0, NARROW_BYTES_PER_SECOND);
            case DELAYED -> network.delay(node.name(), Duration.ofMillis(50));
            case DELAYED_AND_FULL -> {
                network.setBufferBytes(64 << 10);
                begin(Fault.DELAYED, node);
            }
            case ZONE_CUT_OFF ->
                cluster.nodes.stream()
                        .filter(other -> cluster.plan.zoneOf(other.id()).equals(cluster.plan.zoneOf(node.id())))
                        .forEach(other -> network.isolate(other.name()));
            case ALL_PAUSED -> cluster.nodes.forEach(each -> soon(each.host::pause));
            case ALL_STUTTERING -> stutter(cluster.nodes, 160_000, 200_000);
        }
    }

    void heal() {
        ailing = false;
        network.heal();
        for (SimNode node : cluster.nodes) {
            node.host.disk().setSyncTime(Duration.ofMillis(1));
            if (!node.host.isUp()) {
                node.restart();
            } else if (node.host.isPaused()) {
                soon(node.host::resume);
            }
        }
    }

    long elections() {
        return sum(node -> node.isRunning() ? node.counter("elections_total") : 0);
    }

    private SimNode busiestBy(String counter) {
        return cluster.nodes.stream()
                .max(Comparator.comparingLong(node -> node.counter(counter)))
                .orElseThrow();
    }

    /** Nodes that share a hiccup do not stop or go on in the same instant. */
    private void soon(Runnable step) {
        world.schedule(world.random().nextLong(20_000), step);
    }

    private void stutter(List<SimNode> nodes, long pauseMicros, long everyMicros) {
        if (ailing) {
            nodes.forEach(node -> soon(node.host::pause));
            world.schedule(pauseMicros, () -> nodes.forEach(node -> soon(node.host::resume)));
            world.schedule(everyMicros, () -> stutter(nodes, pauseMicros, everyMicros));
        }
    }
}
