package braid.server;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.config.NodeConfig;
import braid.host.ComputePool;
import braid.host.Disk;
import braid.host.Host;
import braid.host.Loop;
import braid.host.Network;
import braid.host.Worker;
import braid.host.real.RealHost;
import braid.node.Node;
import braid.wire.Bytes;
import braid.wire.Codec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs writes, reads and moves through a scratch cluster of one node, which is then deleted. A new or restarted node gets its full share of the
 * writes at one moment, and the first run of that code would make them wait for a third of a second or more.
 */
public final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final String ADDRESS = "scratch.invalid:1";
    private static final String TABLE = "scratch";
    private static final int PARTITIONS = 2_000;
    private static final int STREAMS = 4;
    private static final int ROUNDS = 25;
    private static final int WRITES_A_ROUND = 100;
    /** The rounds between two moves fill a window. */
    private static final String VALUE = "value".repeat(100);

    private static final long PATIENCE_SECONDS = 5;

    private record ScratchHost(RealHost real, Network network) implements Host {
        @Override
        public Loop loop() {
            return real.loop();
        }

        @Override
        public Disk disk() {
            return real.disk();
        }

        @Override
        public Worker worker(String name) {
            return real.worker(name);
        }

        @Override
        public ComputePool calculator() {
            return real.calculator();
        }
    }

    private final Host host;
    private final CompletableFuture<Void> failure;

    private WarmUp(Host host, CompletableFuture<Void> failure) {
        this.host = host;
        this.failure = failure;
    }

    /** Lets {@code braid-prepare} learn the classes of a move. */
    public static void main(String[] arguments) {
        runQuietly();
    }

    /** Blocks, and silences the process's log meanwhile, so it must come before the node starts. A failure costs only the warmth. */
    static void runQuietly() {
        PrintStream log = System.err;
        System.setErr(new PrintStream(OutputStream.nullOutputStream()));
        try {
            run(PATIENCE_SECONDS);
        } catch (IOException | RuntimeException e) {
            System.setErr(log);
            LOG.info("The warm-up has ended early: {}", e.toString());
        } finally {
            System.setErr(log);
        }
    }

    /** A follower first compresses a page when it takes over, and loading the library would then hold up all its readers. */
    static void loadCodecs() {
        Thread loader = new Thread(
                () -> Stream.of(Codec.values()).forEach(codec -> codec.compress(Bytes.utf8(VALUE))), "codecs");
        loader.setDaemon(true);
        loader.start();
    }

    static void run(long mostSeconds) throws IOException {
        CompletableFuture<Void> failure = new CompletableFuture<Void>().orTimeout(mostSeconds, TimeUnit.SECONDS);
        Path folder = Files.createTempDirectory("braid-warm-up");
        try (RealHost real = RealHost.start("warm-up", folder, failure::completeExceptionally)) {
            new WarmUp(new ScratchHost(real, new InnerNetwork(real.loop())), failure).exercise();
        } finally {
            failure.cancel(false);
            try (Stream<Path> files = Files.list(folder)) {
                for (Path file : files.toList()) {
                    Files.delete(file);
                }
            }
            Files.delete(folder);
        }
    }

    private void exercise() {
        Node node = onLoop(() -> CompletableFuture.completedFuture(startNode()));
        BraidClient client = onLoop(() -> CompletableFuture.completedFuture(BraidClient.builder()
                .servers(ADDRESS)
                .loop(host.loop(), host.network())
                .build()));
        onLoop(() -> client.admin().initCluster());
        onLoop(() -> client.admin().awaitReady());
        onLoop(() -> client.admin().createTable(TABLE, PARTITIONS, "", STREAMS));
        ReadOptions all =
                ReadOptions.feed(TABLE).streams(IntStream.range(0, STREAMS).toArray());
        onLoop(() -> client.openReader(all).thenAccept(reader -> reader.onReady(() -> drain(reader))));
        write(client);
        for (int shards : new int[] {2, 1}) {
            onLoop(() -> client.admin()
                    .moveShards(node.context().catalog().shardMap().now().shards(), shards, List.of()));
            write(client);
        }
    }

    private Node startNode() {
        try {
            return Node.start(
                    host,
                    new NodeConfig(
                            0,
                            "",
                            ADDRESS,
                            "",
                            List.of(ADDRESS),
                            1,
                            1,
                            "",
                            "",
                            NodeConfig.Policy.DEFAULT,
                            NodeConfig.Tuning.DEFAULT.withMoves(NodeConfig.Moves.ON)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void write(BraidClient client) {
        for (int round = 0; round < ROUNDS; round++) {
            onLoop(() -> CompletableFuture.allOf(IntStream.range(0, WRITES_A_ROUND)
                    .mapToObj(i -> client.writer()
                            .put(TABLE, "key" + host.loop().random().nextInt(), VALUE))
                    .toArray(CompletableFuture<?>[]::new)));
        }
    }

    private static void drain(Reader reader) {
        while (reader.poll() != null) {}
    }

    private <T> T onLoop(Supplier<CompletableFuture<T>> step) {
        CompletableFuture<T> result =
                CompletableFuture.completedFuture(null).thenComposeAsync(now -> step.get(), host.loop());
        CompletableFuture.anyOf(result, failure).join();
        return result.join();
    }
}
