package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.config.NodeConfig;
import braid.link.Futures;
import braid.link.Request;
import braid.model.Feed;
import braid.node.Node;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.replication.ReplicaStatus;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A simulated cluster under observation, with a table {@code orders} and its feed {@code changes} of four streams. */
final class Ward {
    static final Duration RETENTION = Duration.ofSeconds(200);
    static final int PARTITIONS = 1200;

    final World world = new World(1);
    final BraidClient client;
    private final List<String> addresses;
    private final Map<Integer, Node> nodes = new HashMap<>();

    Ward(int nodes) {
        this(nodes, nodes);
        world.await(client.admin().initCluster());
        world.await(client.admin().awaitReady());
        world.await(client.admin().createTable("orders", PARTITIONS));
        world.await(client.admin().createFeed("changes", List.of("orders"), 4));
    }

    private Ward(int nodes, int started) {
        addresses = IntStream.range(0, nodes).mapToObj(n -> "db" + n + ":1").toList();
        IntStream.range(0, started).forEach(this::start);
        client = connect("operator", addresses);
    }

    /** Returns a new cluster whose last node has not started. */
    static Ward unformed(int nodes) {
        Ward ward = new Ward(nodes, nodes - 1);
        ward.runFor(5);
        return ward;
    }

    Feed feed() {
        return world.await(client.describe("changes"));
    }

    SimHost host(int node) {
        return world.host("db" + node);
    }

    void start(int node) {
        if (!host(node).isUp()) {
            host(node).restart();
        }
        String address = addresses.get(node);
        NodeConfig.Policy policy = new NodeConfig.Policy(RETENTION, 0, Duration.ofMinutes(5));
        try {
            Node started = Node.start(
                    host(node),
                    new NodeConfig(
                            node,
                            address,
                            address,
                            "z" + node % 3,
                            addresses.subList(0, 3),
                            addresses.size(),
                            0,
                            "",
                            "",
                            policy,
                            NodeConfig.Tuning.DEFAULT));
            nodes.put(node, started);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    BraidClient through(int node) {
        return connect("viewer" + node, List.of(addresses.get(node)));
    }

    <R extends Message> R ask(Request<R> request) {
        return world.await(client.call(request));
    }

    <T> T askMonitor(int node, Function<Monitor, CompletableFuture<T>> question) {
        return world.await(CompletableFuture.completedFuture(nodes.get(node).monitor())
                .thenComposeAsync(question, host(node).loop()));
    }

    /** Returns the length of all shards' logs together, without the catalog's, which a status asks to be current. */
    long logEntries() {
        return nodes.values().stream()
                .map(node -> node.shards().replicas())
                .flatMap(replicas -> replicas.shards().stream().map(replicas::status))
                .filter(replica -> replica.shard() != Catalog.SHARD)
                .mapToLong(ReplicaStatus::lastIndex)
                .sum();
    }

    void runFor(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    /** Saves one change for each of "key0", "key1" and so on. */
    void write(int keys) {
        world.await(Futures.all(IntStream.range(0, keys)
                .mapToObj(i -> client.writer().put("orders", "key" + i, "v"))
                .toList()));
    }

    /** Adds a worker that takes some streams, and processes nothing until it is {@link #work}ed. */
    GroupWorker hire(String group, String name, int... streams) {
        GroupOptions options = GroupOptions.of(group, "changes")
                .startingAt(Start.earliest())
                .workerName(name)
                .streams(streams);
        return world.await(connect(name, addresses).joinAsync(options));
    }

    GroupWorker work(GroupWorker worker) {
        Runnable drain = () -> {
            for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                worker.done(batch.cursor());
            }
        };
        worker.onReady(drain);
        drain.run();
        return worker;
    }

    List<Finding> findings() {
        return ask(new Diagnose()).findings();
    }

    List<Finding> findingsThrough(int node) {
        return world.await(through(node).call(new Diagnose())).findings();
    }

    /** Returns the one finding that there must be. */
    Finding only(Ailment ailment) {
        List<Finding> findings = findings();
        assertThat(findings).singleElement().matches(finding -> finding.ailment() == ailment);
        return findings.get(0);
    }

    private BraidClient connect(String machine, List<String> servers) {
        SimHost host = world.host(machine);
        return BraidClient.builder()
                .servers(servers)
                .loop(host.loop(), host.network())
                .build();
    }
}
