package braid.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.CatalogCopy;
import braid.catalog.Fact;
import braid.client.Admin;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig;
import braid.host.Disk;
import braid.link.Futures;
import braid.model.BraidException;
import braid.node.Node;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.FoundingProtocol.Founded;
import braid.shard.loss.Anchor;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import braid.wire.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Real nodes and a real client in a simulated world. Node {@code n} is in zone {@code n % 3}. */
public final class TestCluster {
    static final Duration REPLACE_AFTER = Duration.ofSeconds(20);

    public final World world;
    public final BraidClient client;
    public final Admin admin;

    /** Why a node stopped by itself, if it was with a refusal. */
    public final Map<String, BraidException> refusals = new TreeMap<>();

    private final int size;
    private final Map<Integer, Node> nodes = new TreeMap<>();

    private TestCluster(long seed, int size) {
        this.world = new World(seed);
        this.size = size;
        this.client = connect(IntStream.range(0, size).toArray());
        this.admin = client.admin();
    }

    public static TestCluster unstarted(int size) {
        return new TestCluster(size, size);
    }

    public static TestCluster of(int size) {
        return of(size, size);
    }

    public static TestCluster of(int size, long seed) {
        TestCluster cluster = new TestCluster(seed, size);
        IntStream.range(0, size).forEach(cluster::start);
        cluster.init();
        cluster.awaitReady();
        return cluster;
    }

    public static String address(int node) {
        return "db" + node + ":7400";
    }

    public BraidClient connect(int... through) {
        SimHost host = world.host("client");
        return BraidClient.builder()
                .servers(Arrays.stream(through).mapToObj(TestCluster::address).toList())
                .timeout(Duration.ofSeconds(40))
                .loop(host.loop(), host.network())
                .build();
    }

    public SimHost host(int node) {
        return world.host("db" + node);
    }

    public Node node(int node) {
        return requireNonNull(nodes.get(node));
    }

    public CatalogCopy copy(int node) {
        return (CatalogCopy) node(node).context().catalog();
    }

    public void start(int node) {
        start(config(node, address(node), founders()));
    }

    public void start(NodeConfig config) {
        nodes.put(config.id(), start(host(config.id()), config));
    }

    public Node start(SimHost host, NodeConfig config) {
        if (!host.isUp()) {
            host.restart();
        }
        host.onFailure(cause -> {
            if (cause instanceof BraidException refusal) {
                refusals.put(host.name(), refusal);
            } else {
                world.fail(host.name(), cause);
            }
        });
        try {
            return Node.start(host, config);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public NodeConfig config(int node, String address, List<String> founders) {
        NodeConfig.Policy policy = new NodeConfig.Policy(Duration.ofHours(24), 0, REPLACE_AFTER);
        return new NodeConfig(
                node, address, address, "z" + node % 3, founders, size, 0, "", "", policy, NodeConfig.Tuning.DEFAULT);
    }

    public List<String> founders() {
        return IntStream.range(0, Math.min(3, size))
                .mapToObj(TestCluster::address)
                .toList();
    }

    /** Starts nodes 1 and 2 beside the only one, and restarts that with three founders. Later starts list one again. */
    public void growToThree() {
        IntStream.of(1, 2).forEach(this::start);
        kill(0);
        start(config(
                0,
                address(0),
                IntStream.range(0, 3).mapToObj(TestCluster::address).toList()));
    }

    public void kill(int... which) {
        Arrays.stream(which).forEach(node -> host(node).kill());
    }

    public void wipe(int node) {
        kill(node);
        host(node).disk().wipe();
    }

    /** Does what {@code braid node restore} does, to the folders of nodes that are not running. */
    public void nameRestore(String history, int... which) {
        try {
            for (int node : which) {
                Anchor.nameRestore(host(node).disk(), history);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Puts a copy of the catalog on the disk of a node that is not running. */
    public void plantCopy(int node, List<Fact> facts) {
        host(node).restart();
        try {
            CatalogCopy copy = new CatalogCopy(host(node), config(node, address(node), founders()));
            copy.absorb(facts);
            await(copy.save());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        kill(node);
    }

    /** Gives the nodes, none of which has started, the files of an archive in {@code src/test/releases}. */
    public void loadDisks(String archive) throws IOException {
        try (ZipFile disks = new ZipFile("src/test/releases/" + archive + ".zip")) {
            for (ZipEntry file : Collections.list(disks.entries())) {
                String[] path = file.getName().split("/", 2);
                writeFile(
                        Integer.parseInt(path[0]),
                        path[1],
                        Bytes.of(disks.getInputStream(file).readAllBytes()));
            }
        }
        for (int node = 0; node < size; node++) {
            host(node).disk().syncFolder();
            kill(node);
        }
    }

    public Bytes readFile(int node, String name) {
        try (Disk.File file = host(node).disk().open(name)) {
            byte[] content = new byte[(int) file.size()];
            file.read(0, content, 0, content.length);
            return Bytes.of(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void writeFile(int node, String name, Bytes content) {
        try (Disk.File file = host(node).disk().create(name)) {
            file.truncate(0);
            file.write(0, content);
            file.sync();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public <T> T await(CompletableFuture<T> future) {
        return world.await(future);
    }

    /** Runs until a call is refused, and returns the refusal. */
    public BraidException refusal(CompletableFuture<?> future) {
        world.runUntil(future::isDone);
        assertThat(future).isCompletedExceptionally();
        return (BraidException)
                future.handle((value, error) -> Futures.cause(error)).join();
    }

    /** Founds the cluster, whose nodes must all have been started. */
    public Founded init() {
        return await(admin.initCluster());
    }

    public ClusterStatus awaitReady() {
        return await(admin.awaitReady());
    }

    public ClusterStatus status() {
        return await(admin.status());
    }

    /** Looks at the status a few times a second, for up to two minutes. */
    public ClusterStatus awaitStatus(Predicate<ClusterStatus> wanted) {
        ClusterStatus status = status();
        for (int i = 0; i < 480 && !wanted.test(status); i++) {
            world.runFor(Duration.ofMillis(250));
            status = status();
        }
        assertThat(status).matches(wanted);
        return status;
    }

    /** Returns a list that collects, from now on, the messages of some kinds that are sent. */
    public List<Message> record(Predicate<Message> kinds) {
        List<Message> sent = new ArrayList<>();
        world.network().intercept((from, to, envelope, forward) -> {
            if (kinds.test(envelope.message())) {
                sent.add(envelope.message());
            }
            forward.accept(envelope, 0);
        });
        return sent;
    }

    public void runFor(int millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    /** Saves the keys {@code prefix + 0} and so on. */
    public List<String> write(String table, String prefix, int count) {
        return write(table, IntStream.range(0, count).mapToObj(i -> prefix + i).toList());
    }

    /** Writes keys of 200 bytes that do not compress, and returns them. */
    public List<String> writeNoise(String table, int count) {
        return write(
                table, IntStream.range(0, count).mapToObj(i -> world.noise(200)).toList());
    }

    private List<String> write(String table, List<String> keys) {
        await(Futures.all(
                keys.stream().map(key -> client.writer().put(table, key, "v")).toList()));
        return keys;
    }

    /** Returns the keys of the changes that a reader gets until now. */
    public List<String> read(ReadOptions options) {
        Reader reader = await(client.openReader(options.untilNow()));
        List<String> keys = new ArrayList<>();
        world.runUntil(() -> {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                batch.forEach(change -> keys.add(change.keyText()));
                if (batch.handOff() != null) {
                    reader.pass(batch.stream());
                }
            }
            return reader.isFinished();
        });
        reader.close();
        return keys;
    }

    public List<String> readAll(String feed) {
        return read(ReadOptions.feed(feed).from(Start.earliest()));
    }
}
