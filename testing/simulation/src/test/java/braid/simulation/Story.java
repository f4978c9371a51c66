package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.link.Versions;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.model.View;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.Span;
import braid.simulation.SimCluster.Plan;
import braid.simulation.check.Write;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.testing.SimNetwork;
import braid.testing.World;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/**
 * What scenario tests are told with: a cluster with the table {@code orders} and the feed {@code changes} over it.
 * Whatever a test asserts itself, all that its clients saw is held to every promise at its end.
 */
public abstract class Story {
    public static final Tuning SMALL = tuning(4_096, 4, 1_024, 64 << 10);

    public final World world = new World(1);
    public final SimNetwork network = world.network();
    public SimCluster cluster;
    public Table orders;
    public Feed changes;
    public SimWriter writer;
    private SimHost readerHost;
    private BraidClient readerClient;
    private boolean loadOn;

    /** What the nodes speak when they first start. */
    public Versions firstRelease = Versions.OF_THIS_RELEASE;

    /** Restarts the nodes with this release one at a time, and then raises the cluster's version. */
    public void upgradeToThisRelease() {
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            node.release = Versions.OF_THIS_RELEASE;
            node.restart();
            awaitHealth();
        }
        world.await(cluster.operator.admin().upgradeCluster());
        pass(2);
    }

    public void start(int nodes, int shards, int partitions, int streams) {
        start(new Plan(nodes, shards, Policy.DEFAULT, SMALL), partitions, streams);
    }

    public void start(Plan plan, int partitions, int streams) {
        cluster = new SimCluster(world, plan);
        cluster.nodes.forEach(node -> node.release = firstRelease);
        orders = cluster.createTable("orders", partitions, "");
        changes = cluster.createFeed("changes", List.of("orders"), List.of(), streams);
        awaitHealth();
        writer = new SimWriter(cluster);
        readerHost = cluster.newHost("reader");
        readerClient = cluster.client(readerHost);
    }

    @AfterEach
    void everyPromiseWasKept() {
        cluster.verify();
    }

    public static Tuning tuning(int windowBytes, int windowsPerFile, int pageBytes, long ringBytes) {
        return Simulation.tuning(
                windowBytes,
                windowsPerFile,
                pageBytes,
                ringBytes,
                Tuning.DEFAULT.headStartMicros(),
                Tuning.DEFAULT.catalogBytesBeforePruning());
    }

    public static Policy keeping(Duration retention) {
        return new Policy(retention, 0, Policy.DEFAULT.replaceAfter());
    }

    public static void assertRefused(ErrorCode code, Runnable attempt) {
        assertThatThrownBy(attempt::run)
                .isInstanceOfSatisfying(
                        BraidException.class, why -> assertThat(why.code()).isEqualTo(code));
    }

    public Write save(String key) {
        return save(1, i -> key).get(0);
    }

    /** Sends writes all at once, and waits until they are acknowledged. */
    public List<Write> save(int count, IntFunction<String> keys) {
        List<Write> writes = IntStream.range(0, count)
                .mapToObj(i -> writer.write(orders, keys.apply(i), "value"))
                .toList();
        world.runUntil(writer::isDone);
        return writes;
    }

    /** Sends a write every 10 ms, until {@link #stopLoad()}. */
    public void startLoad(IntFunction<String> keys) {
        loadOn = true;
        keepWriting(keys, 0);
    }

    public void stopLoad() {
        loadOn = false;
        world.runUntil(writer::isDone);
    }

    public String keyIn(int shard) {
        return keyWhosePartition(partition -> orders.foundingShardOf(partition) == shard);
    }

    /** Returns a key of a stream in the feed's first layout. */
    public String keyOfStream(int stream) {
        return keyWhosePartition(partition -> changes.streamOf(PartitionIds.of(orders.id(), partition), 0) == stream);
    }

    /** Moves a key's partition to a stream. */
    public CompletableFuture<Reshaped> move(String key, int stream) {
        int partition = orders.partitionOf(Bytes.utf8(key));
        return cluster.operator
                .admin()
                .reshape(changes.name(), new Shape.Move("", List.of(new Span(partition, partition)), stream));
    }

    protected String keyWhosePartition(IntPredicate fits) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "key" + i)
                .filter(key -> fits.test(orders.partitionOf(Bytes.utf8(key))))
                .findFirst()
                .orElseThrow();
    }

    /** Returns an unopened reader of these streams of {@code changes}, or with none of the whole feed. */
    public SimReader reader(int... streams) {
        List<Integer> choice = streams.length == 0
                ? List.of(View.WHOLE_FEED)
                : Arrays.stream(streams).boxed().toList();
        return new SimReader(cluster, readerHost, readerClient, changes, choice);
    }

    /** Returns an unopened reader of every stream, with a client of its own. */
    public SimReader team() {
        SimHost host = cluster.newHost("team");
        return new SimReader(
                cluster,
                host,
                cluster.client(host),
                changes,
                IntStream.range(0, changes.streams()).boxed().toList());
    }

    public SimReader readToEnd(SimReader unopened) {
        unopened.untilNow().open();
        world.runUntil(unopened::isClosed);
        return unopened;
    }

    /** Reads to the end outside the checked history. */
    public List<Change> read(ReadOptions options) {
        List<Change> changes = new ArrayList<>();
        try (Reader reader = world.await(cluster.operator.openReader(options))) {
            await(() -> {
                for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                    changes.addAll(batch.changes());
                }
                return reader.isFinished();
            });
        }
        return changes;
    }

    public void awaitCaughtUp(SimReader... readers) {
        await(() -> Arrays.stream(readers).allMatch(SimReader::isCaughtUp));
    }

    public void awaitHealth() {
        await(cluster::isHealthy);
    }

    public Duration await(BooleanSupplier condition) {
        return cluster.await("the story to go on", condition, cluster::toString);
    }

    public void pass(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    public SimNode node(int id) {
        return cluster.nodes.get(id);
    }

    public SimNode leaderOf(int shard) {
        await(() -> cluster.leaderOf(shard).isPresent());
        return cluster.leaderOf(shard).orElseThrow();
    }

    public SimNode followerOf(int shard) {
        SimNode leader = leaderOf(shard);
        return cluster.replicasOf(shard).stream()
                .filter(node -> node != leader)
                .findFirst()
                .orElseThrow();
    }

    public List<SimDisk.Image> backUp() {
        cluster.nodes.forEach(node -> node.host.kill());
        List<SimDisk.Image> copies =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        return copies;
    }

    public void restore(List<SimDisk.Image> copies, Duration clockOffset) {
        cluster.nodes.forEach(node -> node.host.kill());
        List<SimDisk.Image> named = Restorer.named(world, copies);
        for (SimNode node : cluster.nodes) {
            node.host.disk().copyIn(named.get(node.id()));
            node.setClockOffset(clockOffset);
            node.restart();
        }
        awaitHealth();
    }

    /** Cuts a node off from the other nodes, but not from clients. */
    public void cutFromPeers(SimNode node) {
        cluster.nodes.forEach(other -> network.cut(node.name(), other.name()));
    }

    /** Loses every change of the catalog on its way to these nodes, and any messages of other types that are named. */
    public void keepCatalogFrom(List<SimNode> nodes, String... otherTypes) {
        List<String> names = nodes.stream().map(SimNode::name).toList();
        network.intercept((from, to, envelope, wire) -> {
            String type = envelope.message().getClass().getSimpleName(); // The classes are not public.
            if (!(names.contains(to)
                    && (type.equals("Delta")
                            || type.equals("Proclaim")
                            || List.of(otherTypes).contains(type)))) {
                wire.accept(envelope, 0);
            }
        });
    }

    public long sum(ToLongFunction<SimNode> figure) {
        return cluster.nodes.stream().mapToLong(figure).sum();
    }

    private void keepWriting(IntFunction<String> keys, int number) {
        if (loadOn) {
            writer.write(orders, keys.apply(number), "value");
            world.schedule(10_000, () -> keepWriting(keys, number + 1));
        }
    }
}
