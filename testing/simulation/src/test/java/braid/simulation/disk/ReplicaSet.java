package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.config.NodeConfig;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.link.Futures;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.node.Node;
import braid.partition.PartitionLogs;
import braid.partition.Slice;
import braid.shard.Shard;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Three real nodes that hold one shard, with windows of 4 KiB and four of them to a file. */
public final class ReplicaSet {
    public static final List<Integer> NODES = List.of(0, 1, 2);

    private static final List<String> ADDRESSES = List.of("n0:1", "n1:1", "n2:1");

    public final World world = new World(1);
    public final BraidClient client;
    private final Policy policy;
    private final Node[] nodes = new Node[3];

    public ReplicaSet(Duration retention, long retentionBytes) {
        policy = new Policy(retention, retentionBytes, Duration.ofDays(30));
        NODES.forEach(this::start);
        SimHost host = world.host("client");
        client = BraidClient.builder()
                .servers(ADDRESSES)
                .loop(host.loop(), host.network())
                .build();
        world.await(client.admin().initCluster());
        world.await(client.admin().awaitReady());
        world.await(client.admin().createTable("orders", 20));
    }

    public SimHost host(int node) {
        return world.host("n" + node);
    }

    public void start(int node) {
        if (!host(node).isUp()) {
            host(node).restart();
        }
        String address = ADDRESSES.get(node);
        Tuning tuning = new Tuning(
                0,
                4 << 10,
                4,
                16 << 10,
                1 << 20,
                Tuning.DEFAULT.historyBytesPerSecond(),
                Tuning.DEFAULT.readersTogether(),
                Tuning.DEFAULT.headStartMicros(),
                Tuning.DEFAULT.catalogBytesBeforePruning());
        try {
            nodes[node] = Node.start(
                    host(node),
                    new NodeConfig(node, address, address, "z" + node, ADDRESSES, 3, 1, "", "", policy, tuning));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Shard shard(int node) {
        return nodes[node].shards().get(0);
    }

    public int leader() {
        return NODES.stream()
                .filter(node -> host(node).isUp() && shard(node).replica().isLeader())
                .findFirst()
                .orElseThrow();
    }

    public List<String> files(int node) {
        return host(node).disk().list("history.0.");
    }

    public long counter(int node, String name) {
        return nodes[node].context().counters().read().stream()
                .filter(counter -> counter.name().equals(name))
                .findFirst()
                .orElseThrow()
                .value();
    }

    /** Saves a window's worth of changes this many times. */
    public void write(int windows) {
        for (int i = 0; i < windows; i++) {
            world.await(Futures.all(IntStream.range(0, 4)
                    .mapToObj(key ->
                            client.writer().put("orders", "key" + world.random().nextInt(), world.noise(1_024)))
                    .toList()));
        }
    }

    public void runFor(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    void awaitTrusted(int node) {
        world.runUntil(() -> shard(node) != null
                && shard(node).replica().isTrusted()
                && shard(node).closedStamp() == shard(leader()).closedStamp());
    }

    /** Returns all that one replica retains, from its own disk and memory. */
    List<Run> retained(int node) {
        PartitionLogs logs = shard(node).logs();
        List<Run> runs = new ArrayList<>();
        for (long at = world.await(logs.earliest(PartitionSet.ALL)); at < logs.lastStamp(); ) {
            Slice slice = world.await(logs.read(PartitionSet.ALL, Position.endOf(at), logs.lastStamp(), 1 << 16));
            runs.addAll(Piece.runsOf(slice.pieces()));
            at = slice.through();
        }
        return runs;
    }

    /** Returns the number of changes that the replicas retain, having checked that they agree. */
    public int retainedChanges() {
        List<Run> runs = retained(leader());
        NODES.stream()
                .filter(node -> host(node).isUp())
                .forEach(node -> assertThat(retained(node)).isEqualTo(runs));
        return runs.stream().mapToInt(Run::count).sum();
    }
}
