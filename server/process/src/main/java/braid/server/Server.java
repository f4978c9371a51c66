package braid.server;

import braid.config.NodeConfig;
import braid.host.faults.FaultSwitch;
import braid.host.real.Address;
import braid.host.real.MemoryBudget;
import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import braid.host.real.RealHost;
import braid.host.real.SocketLimit;
import braid.host.real.Watchdog;
import braid.link.Futures;
import braid.model.BraidException;
import braid.node.Node;
import braid.peer.Tenants;
import braid.protocol.Use.Resource;
import braid.shard.loss.Anchor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node with its frontends. It may be killed at any moment. */
public final class Server implements AutoCloseable {
    /** Is in the line that is logged once all ports are open. */
    public static final String STARTED = "has started";
    /** Ties the process to the one that holds its standard input. */
    public static final String UNTIL_INPUT_ENDS = "--until-input-ends";

    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final long SWEEP_MICROS = 1_000_000;
    private static final Duration LONGEST_TASK = Duration.ofMinutes(1);

    private final MemoryBudget budget = MemoryBudget.ofHeap();
    private final SocketLimit sockets = SocketLimit.ofProcess();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final List<FrontendPort> frontends = new ArrayList<>();
    private final List<NettyLoop> loops = new CopyOnWriteArrayList<>();
    private final Watchdog watchdog = new Watchdog(LONGEST_TASK);
    private final Configuration file;
    private final NodeConfig config;
    private final Protection protection;
    private final Path data;
    private final RealHost host;
    private final SourceClients sourceClients;

    private Server(Configuration file) {
        this.file = file;
        this.config = Settings.nodeConfig(file);
        this.protection = Protection.of(file);
        NetworkOptions network = NetworkOptions.DEFAULT
                .withMaxConnections(Settings.maxConnectionsIn(file))
                .withBudget(budget)
                .withSockets(sockets)
                .withSpareCores();
        this.data = file.resolve(file.require(Settings.DATA));
        this.host = RealHost.start("node", data, protection.secure(network), failure::completeExceptionally);
        this.sourceClients = new SourceClients(FrontendContext.nodeAddressIn(file), this::newLoopForSources);
    }

    /** Runs the node of a configuration file, as a local cluster does; users have {@code braid node run}. */
    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        Address.lookUpAfresh();
        if (List.of(arguments).contains(UNTIL_INPUT_ENDS)) {
            new Thread(Server::haltAtEndOfInput, "parent-watch").start();
        }
        try {
            start(Configuration.read(Path.of(arguments[0]))).awaitFailure();
        } catch (RuntimeException | Error e) {
            if (Futures.cause(e) instanceof BraidException refusal) {
                System.err.println("error " + refusal.code() + ": " + refusal.getMessage());
            } else {
                LOG.error("The node has stopped", Futures.cause(e));
            }
        }
        Runtime.getRuntime().halt(1);
    }

    /** Returns once the node has read its disk and all ports are open. */
    public static Server start(Configuration file) {
        Server server = new Server(file);
        try {
            List<Frontend> wanted = Frontend.allIn(file);
            wanted.forEach(Frontend::rehearse);
            boolean joins = server.config.tuning().moves().areOn() && server.isNewcomer();
            if (joins || GracefulShutdown.hasEndedLastRunOn(server.data)) {
                WarmUp.runQuietly();
            }
            Node node = server.startNode();
            WarmUp.loadCodecs();
            server.watch(server.host.loop());
            wanted.forEach(frontend -> server.open(frontend, node));
            server.runSources(node);
        } catch (RuntimeException e) {
            server.close();
            throw e;
        }
        LOG.info("Node {} {} at {}", server.config.id(), STARTED, server.config.advertise());
        return server;
    }

    /** Waits for a bug or a failed disk, and throws it in a {@link CompletionException}. The process must then end. */
    public void awaitFailure() {
        failure.join();
    }

    @Override
    public void close() {
        failure.cancel(false);
        watchdog.close();
        try (host;
                sourceClients) {
            frontends.forEach(FrontendPort::close);
        }
    }

    /** Returns whether the node is about to join a running cluster. One that has crashed may have shards that wait for it. */
    private boolean isNewcomer() {
        try {
            return config.id() >= config.clusterSize()
                    && host.disk().list("catalog").isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Node startNode() {
        CompletableFuture<Node> started = new CompletableFuture<>();
        host.loop().execute(() -> {
            try {
                if (file.get(Settings.SNAPSHOTS).orElse(false)) {
                    Anchor.markRestored(host.disk());
                }
                boolean switched = file.get(Settings.FAULT_SWITCH).orElse(false);
                Node node = Node.start(switched ? FaultSwitch.fit(host) : host, config, protection.security());
                ProcessCounters.addTo(node.context().counters(), host.loop(), loops);
                protection.watchCertificates(node);
                Tenants tenants = node.context().counters().tenants();
                long placesOfAPort =
                        sockets.places() / (1 + Frontend.allIn(file).size());
                tenants.limitConnections((int) Math.min(Settings.maxConnectionsIn(file), placesOfAPort));
                tenants.watch(Resource.MEMORY, budget::byToken);
                host.loop().every(SWEEP_MICROS, budget::sweep);
                GracefulShutdown.arrange(node, host, data, failure);
                started.complete(node);
            } catch (IOException e) {
                host.loop().fail(e);
            }
        });
        CompletableFuture.anyOf(started, failure).join();
        return started.join();
    }

    private void open(Frontend frontend, Node node) {
        var shared = new FrontendContext.Shared(node, file, protection.frontendsToken(), budget);
        var port = new FrontendPort(frontend, shared, protection, host.loop().places(), failure::completeExceptionally);
        frontends.add(port);
        port.loops().forEach(this::watch);
    }

    private void runSources(Node node) {
        ServiceLoader.load(ConnectorProvider.class, Server.class.getClassLoader())
                .findFirst()
                .map(provider -> provider.open(
                        new ConnectorProvider.Context(config.id(), sourceClients::open, node::clusterVersion, host)))
                .ifPresent(connector -> host.loop().execute(() -> node.sources().runWith(connector)));
    }

    private NettyLoop newLoopForSources() {
        NettyLoop loop =
                new NettyLoop("sources", protection.ofOwnClients(host.loop().places()), failure::completeExceptionally);
        watch(loop);
        return loop;
    }

    private void watch(NettyLoop loop) {
        loops.add(loop);
        watchdog.watch(loop);
    }

    private static void haltAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            LOG.warn("Standard input has failed", e);
        }
        Runtime.getRuntime().halt(0);
    }
}
