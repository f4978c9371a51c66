package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import braid.catalog.Schema;
import braid.client.BraidClient;
import braid.config.NodeConfig;
import braid.group.GroupRouter;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.node.Node;
import braid.partition.PartitionLogs;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.Span;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.shard.Shard;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Three simulated nodes with one feed, whose writes are numbered. */
final class Rig {
    static final String FEED = "changes";

    private static final List<String> NODES = List.of("db0:1", "db1:1", "db2:1");
    private static final int PARTITIONS = 48;
    private static final int KEYS = 200;

    final World world;
    final BraidClient client;
    final Map<String, List<Integer>> written = new TreeMap<>();
    final List<Long> writtenAt = new ArrayList<>();
    private final Node[] nodes = new Node[NODES.size()];

    Rig(long seed, int streams) {
        world = new World(seed);
        IntStream.range(0, nodes.length).forEach(this::start);
        client = connect(world.host("operator"));
        world.await(client.admin().initCluster());
        world.await(client.admin().awaitReady());
        world.await(client.admin().createTable("orders", PARTITIONS));
        world.await(client.admin().createFeed(FEED, List.of("orders"), streams));
    }

    BraidClient connect(SimHost host) {
        return BraidClient.builder()
                .servers(NODES)
                .loop(host.loop(), host.network())
                .build();
    }

    SimHost host(int node) {
        return world.host("db" + node);
    }

    void start(int node) {
        if (!host(node).isUp()) {
            host(node).restart();
        }
        String address = NODES.get(node);
        try {
            nodes[node] = Node.start(
                    host(node),
                    new NodeConfig(
                            node,
                            address,
                            address,
                            "z" + node,
                            NODES,
                            nodes.length,
                            0,
                            "",
                            "",
                            NodeConfig.Policy.DEFAULT,
                            NodeConfig.Tuning.DEFAULT));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    int coordinatorOf(Team team) {
        return leaderOf(GroupRouter.shardOf(team.name, feed().shards()));
    }

    private int leaderOf(int shard) {
        return IntStream.range(0, nodes.length)
                .filter(node -> host(node).isUp()
                        && nodes[node].shards().get(shard).replica().isLeader())
                .findFirst()
                .orElseThrow();
    }

    Shard leadingShardOf(String group) {
        int shard = GroupRouter.shardOf(group, feed().shards());
        return nodes[leaderOf(shard)].shards().get(shard);
    }

    long entriesInShardOf(Team team) {
        int shard = GroupRouter.shardOf(team.name, feed().shards());
        return nodes[coordinatorOf(team)].shards().replicas().status(shard).lastIndex();
    }

    /** Returns the most log that a replica of a group's shard has after its checkpoint. */
    long heldSinceCheckpoint(String group) {
        int shard = GroupRouter.shardOf(group, feed().shards());
        return Arrays.stream(nodes)
                .mapToLong(node -> node.shards().get(shard).logBytes())
                .max()
                .orElseThrow();
    }

    /** Returns a node's partition logs, by shard. */
    List<PartitionLogs> logsOn(int node) {
        return nodes[node].shards().all().stream()
                .filter(shard -> shard.id() >= 0)
                .sorted(Comparator.comparingInt(Shard::id))
                .map(Shard::logs)
                .toList();
    }

    Feed feed() {
        return world.await(client.describe(FEED));
    }

    /** Writes every key once, and waits until that is saved. */
    void writeRound() {
        IntStream.range(0, KEYS).forEach(i -> writeOne());
        world.await(client.writer().flush());
    }

    /** Writes in the background, one change every two milliseconds. */
    void writeFor(int millis) {
        for (int at = 0; at < millis; at += 2) {
            world.schedule(at * 1000L, this::writeOne);
        }
    }

    void runFor(int millis) {
        world.runFor(millis * 1000L);
    }

    void resize(int streams) {
        world.await(client.admin().resize(FEED, streams));
    }

    /** Moves all of one stream's partitions but the first to another stream. */
    void move(int from, int to) {
        Feed feed = feed();
        List<Span> partitions = IntStream.range(0, PARTITIONS)
                .filter(partition -> feed.layout().streamOf(feed.tables().get(0).slotOf(partition)) == from)
                .skip(1)
                .mapToObj(partition -> new Span(partition, partition))
                .toList();
        world.await(client.admin().reshape(FEED, new Shape.Move("orders", partitions, to)));
    }

    GroupTicket ticket(String group) {
        return world.await(client.call(new GetGroupTicket(group)));
    }

    GroupStatus show(Team team) {
        return world.await(client.groups().show(team.name));
    }

    long lagOf(GroupStatus status) {
        assertThat(status.streams()).allMatch(stream -> stream.lag().problem().isEmpty());
        return status.streams().stream()
                .mapToLong(stream -> stream.lag().changes())
                .sum();
    }

    void assertRefused(ErrorCode code, String words, CompletableFuture<?> call) {
        BraidException refusal = catchThrowableOfType(BraidException.class, () -> world.await(call));
        assertThat(refusal).hasMessageContaining(words);
        assertThat(refusal.code()).isEqualTo(code);
    }

    private void writeOne() {
        int write = writtenAt.size();
        String key = "key" + write % KEYS;
        written.computeIfAbsent(key, unused -> new ArrayList<>()).add(write);
        writtenAt.add(world.nowMicros());
        var unused = client.writer().put("orders", key, "" + write);
    }

    /** Returns whether a feed's next layout is on record, and not in force yet. */
    boolean hasProposal() {
        return Arrays.stream(nodes)
                .anyMatch(node ->
                        !node.context().catalog().all(Schema.PROPOSAL, "").isEmpty());
    }
}
