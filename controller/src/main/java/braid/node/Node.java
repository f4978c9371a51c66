package braid.node;

import braid.access.Access;
import braid.access.Security;
import braid.catalog.CatalogCopy;
import braid.compaction.Compaction;
import braid.compaction.ErasedValueFiles;
import braid.config.NodeConfig;
import braid.control.Control;
import braid.erasure.Erasing;
import braid.erasure.ReadBuffers;
import braid.fanout.Subscriptions;
import braid.group.GroupRouter;
import braid.host.Host;
import braid.host.Loop;
import braid.link.Dispatcher;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.link.TickClock;
import braid.link.Versions;
import braid.merge.Locator;
import braid.merge.Mergers;
import braid.monitor.Monitor;
import braid.partition.Storage;
import braid.peer.ClockJudge;
import braid.peer.Counters;
import braid.peer.IncomingSubscriptions;
import braid.peer.IsolationCheck;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.peer.OutgoingSubscriptions;
import braid.peer.Peers;
import braid.peer.RoundMeter;
import braid.protocol.StatsProtocol.GetStats;
import braid.protocol.StatsProtocol.Stats;
import braid.protocol.StatsProtocol.TakeTrace;
import braid.proxy.Proxy;
import braid.proxy.RelayAssigner;
import braid.proxy.Router;
import braid.recovery.forced.Forks;
import braid.shard.DropSweeper;
import braid.shard.Fences;
import braid.shard.ShardProtocol.ReadClosedStamp;
import braid.shard.Shards;
import braid.shard.subscription.PrefixCounts;
import braid.source.Source;
import braid.source.SourceEditor;
import braid.source.SourceRuns;
import braid.source.SourceTables;
import braid.topic.TopicService;
import braid.topic.broker.Deliveries;
import braid.upgrade.ClusterVersion;
import braid.upgrade.LogUpgrader;
import braid.upgrade.Upgrader;
import braid.upkeep.Upkeep;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One node. A change comes in at the {@link Proxy}, is saved by its shard in {@link Shards}, is braided into a stream
 * by one of the {@link Mergers}, and goes out through the {@link Subscriptions}. All of it runs on the host's loop.
 */
public final class Node {
    private final NodeContext context;
    private final Router router;
    private final Shards shards;
    private final Access access;
    private final Control control;
    private final Monitor monitor;
    private final SourceRuns sources;
    private final ClusterVersion version;
    private final IsolationCheck reach;
    private final Deliveries deliveries;
    private final ReadBuffers readBuffers;

    private Node(Host host, NodeConfig config, @Nullable Security security, Versions spoken) throws IOException {
        version = new ClusterVersion(host, spoken);
        Loop loop = host.loop();
        Dispatcher dispatcher = new Dispatcher();
        CatalogCopy catalog = new CatalogCopy(host, config);
        Links links = new Links(
                loop,
                host.network(),
                dispatcher,
                () -> Hello.ofNode(
                                catalog.clusterOfFolder(),
                                config.id(),
                                shards().replicas().incarnation(),
                                Forks.of(catalog),
                                Forks.standingOf(catalog),
                                catalog.historyName(),
                                catalog.branch().formerName(),
                                catalog.endedHistories())
                        .withVersions(spoken, version.current()));
        Peers peers = new Peers(loop, links, catalog, config.id());
        TickClock beat = new TickClock(loop, () -> router().readBeat(shards().all()));
        RoundMeter rounds = new RoundMeter(host, catalog, links, beat, config, version::current);
        context = new NodeContext(
                host,
                config,
                dispatcher,
                catalog,
                peers,
                new Leaders(loop, catalog, peers, config.id()),
                new ClockJudge(loop, catalog, peers, config.id()),
                beat,
                rounds,
                new Counters(host.loop()));

        context.leaders().serve(dispatcher);
        context.clock().serve(dispatcher);
        reach = new IsolationCheck(context, ReadClosedStamp::new);
        router = new Router(context);
        Storage storage = new Storage(host, config.tuning().windowsPerFile(), catalog::dates);
        Upkeep upkeep = new Upkeep(context);
        OutgoingSubscriptions outgoingSubscriptions =
                new OutgoingSubscriptions(dispatcher, context.counters().tenants(), host);
        IncomingSubscriptions incomingSubscriptions = new IncomingSubscriptions(context);
        new Locator(context, client -> Source.isClient(client, catalog));
        shards = new Shards(context, storage, upkeep, outgoingSubscriptions);
        new PrefixCounts(context, shards);
        Proxy proxy = new Proxy(context, router, shards);
        proxy.start();
        deliveries = new Deliveries(context);
        TopicService.start(context, shards, proxy, reach, deliveries);
        Subscriptions subscriptions = new Subscriptions(
                context, outgoingSubscriptions, incomingSubscriptions, new Mergers(context, incomingSubscriptions));
        subscriptions.start();
        RelayAssigner.start(context, router);
        upkeep.start(shards);
        ErasedValueFiles erasedValues = Compaction.start(context, shards);
        DropSweeper.start(context, shards, shard -> Fences.sweep(shard, catalog));
        if (shards.beganOnCopies()) {
            catalog.markFromCopiedFolder();
        }
        access = Access.start(context, security);
        GroupRouter.start(context, shards, access::tokenOf);
        control = Control.start(context, shards, catalog, storage::bytesStored, reach::isCutOff);
        version.follow(catalog, shards, links, context.counters());
        new Upgrader(catalog, peers, control.editor(), control.surveyor(), version).start(dispatcher);
        new LogUpgrader(loop, shards, control.editor(), version).start();
        readBuffers = Erasing.start(context, shards, control.editor(), erasedValues, subscriptions);
        access.manageWith(control.editor());
        sources = new SourceRuns(context);
        new SourceTables(context).serve(control.editor());
        new SourceEditor(context, control.editor(), shards.writerNames, sources).start();
        monitor = Monitor.start(context, shards, catalog, control);

        Counters counters = context.counters();
        counters.add("tick_micros", rounds::tickMicros);
        counters.add(
                "rolled_back",
                () -> counters.rollbackSigns()
                                .isUnexplained(catalog.recoveries().size())
                        ? 1
                        : 0);
        counters.add("links", links::count);
        counters.add("links_to_nodes", links::countToNodes);
        counters.add("partitions_examined_total", storage::partitionsExamined);
        counters.add("partition_reads_total", storage::partitionReads);
        counters.add("empty_partition_reads_total", storage::emptyPartitionReads);
        counters.add("history_read_bytes_total", storage::bytesRead);
        counters.add("history_stored_bytes", storage::bytesStored);
        dispatcher.serve(
                GetStats.class,
                (link, get) -> CompletableFuture.completedFuture(new Stats(config.id(), counters.read())));
        dispatcher.serve(
                TakeTrace.class,
                (link, take) ->
                        CompletableFuture.completedFuture(counters.tracer().take(take)));
        links.listen(config.listen());
    }

    /** Reads the disk and starts to listen. Call it on the host's loop; the node runs until the host stops. */
    public static Node start(Host host, NodeConfig config) throws IOException {
        return start(host, config, null);
    }

    /** Does the same, and with {@code security} asks clients for tokens. The host's network must then have TLS. */
    public static Node start(Host host, NodeConfig config, @Nullable Security security) throws IOException {
        return start(host, config, security, Versions.OF_THIS_RELEASE);
    }

    /** Does the same as a release that speaks other versions, so that a simulation can mix releases. */
    public static Node start(Host host, NodeConfig config, @Nullable Security security, Versions spoken)
            throws IOException {
        return new Node(host, config, security, spoken);
    }

    public NodeContext context() {
        return context;
    }

    public Access access() {
        return access;
    }

    public Control control() {
        return control;
    }

    public SourceRuns sources() {
        return sources;
    }

    /** Any thread may call it. */
    public int clusterVersion() {
        return version.current();
    }

    public Monitor monitor() {
        return monitor;
    }

    public IsolationCheck reach() {
        return reach;
    }

    public Deliveries deliveries() {
        return deliveries;
    }

    public ReadBuffers readBuffers() {
        return readBuffers;
    }

    public Shards shards() {
        return shards;
    }

    private Router router() {
        return router;
    }
}
