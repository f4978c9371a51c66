package braid.simulation;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.client.Admin;
import braid.client.BraidClient;
import braid.client.Change;
import braid.config.NodeConfig;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.link.Futures;
import braid.model.Dates;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.Table;
import braid.node.Node;
import braid.replication.ReplicaStatus;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.simulation.check.ClientHistory;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import braid.testing.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Nodes in a simulated world, with the history of what their clients see. */
public final class SimCluster {
    private static final long PATIENCE_MICROS = 60_000_000;

    /** What a cluster is made with. */
    public record Plan(int nodes, int shards, Policy policy, Tuning tuning, int zones) {
        public Plan(int nodes, int shards, Policy policy, Tuning tuning) {
            this(nodes, shards, policy, tuning, 0);
        }

        public Plan inZones(int count) {
            return new Plan(nodes, shards, policy, tuning, count);
        }

        boolean hasMoves() {
            return tuning.moves().areOn();
        }

        /** The nodes take turns. */
        public String zoneOf(int node) {
            return zones == 0 ? "" : "z" + node % zones;
        }

        /** Returns whether a dead node is replaced soon enough for a run to wait for it. */
        boolean replacesNodes() {
            return policy.replaceAfter().compareTo(Policy.DEFAULT.replaceAfter()) < 0;
        }

        /** Returns whether retention is short enough to remove anything during a run. */
        boolean trims() {
            return policy.retentionBytes() > 0 || policy.retention().compareTo(Policy.DEFAULT.retention()) < 0;
        }
    }

    public final World world;
    public Plan plan;
    public final List<SimNode> nodes = new ArrayList<>();
    Consumer<SimNode> onNodeAdded = node -> {};
    public final ClientHistory history = new ClientHistory();
    final Times times = new Times(nodes);
    /** The operator's client, which no fault touches. */
    public final BraidClient operator;

    public final SimHost operatorHost;

    private final Map<Integer, Feed> feeds = new TreeMap<>();
    private final Map<Integer, Long> prunedThrough = new TreeMap<>();
    private final List<Long> sentAtMillis = new ArrayList<>();
    private final Set<Dates> datings = new HashSet<>(Set.of(Dates.NONE));
    /** By feed and version, the last epoch of the catalog in which a layout was seen. */
    private final Map<List<Number>, Long> layoutEpochs = new HashMap<>();

    final Charges charges;
    private int clients;
    private long lastEpoch;
    private boolean initGiven;
    private long clusterId;

    /** Starts the nodes, and has them founded as a cluster as time passes. */
    public SimCluster(World world, Plan plan) {
        this(world, plan, 0);
    }

    /** The same, with an operator who takes some time to give the command. */
    SimCluster(World world, Plan plan, long initAfterMicros) {
        this.world = world;
        this.plan = plan;
        this.charges = new Charges(world.seed());
        if (plan.policy.retentionBytes() > 0) {
            history.allowTrimsByTable();
        }
        IntStream.range(0, plan.nodes).forEach(id -> addNode());
        this.operatorHost = newHost("operator");
        this.operator = client(operatorHost);
        operatorHost.loop().schedule(initAfterMicros, this::init);
    }

    /** Gives the command until it succeeds, which faults may put off for longer than the client waits. */
    private void init() {
        initGiven = true;
        Futures.whenDone(operatorHost.loop(), operator.admin().initCluster(), founded -> {}, refusal -> {
            check(refusal.isRetryable(), "The founding was refused", refusal);
            init();
        });
    }

    public SimNode addNode() {
        int id = nodes.size();
        String address = SimNode.addressOf(id);
        List<String> founders = IntStream.range(0, Math.min(3, plan.nodes))
                .mapToObj(SimNode::addressOf)
                .toList();
        SimNode node = new SimNode(
                world,
                new NodeConfig(
                        id,
                        address,
                        address,
                        plan.zoneOf(id),
                        founders,
                        plan.nodes,
                        plan.shards,
                        SimNode.httpAddressOf(id),
                        SimNode.kafkaAddressOf(id),
                        plan.policy,
                        plan.tuning),
                this::watchCatalog);
        charges.applyTo(node.host);
        nodes.add(node);
        onNodeAdded.accept(node);
        node.restart();
        return node;
    }

    public SimHost newHost(String role) {
        return charges.applyTo(world.host(role + clients++));
    }

    public BraidClient client(SimHost host) {
        return BraidClient.builder()
                .servers(nodes.stream().map(SimNode::address).toList())
                .loop(host.loop(), host.network())
                .build();
    }

    public Table createTable(String name, int partitions, String delimiter) {
        return createTable(name, partitions, delimiter, Admin.DEFAULT_STREAMS);
    }

    public Table createTable(String name, int partitions, String delimiter, int streams) {
        return remember(world.await(operator.admin().unaligned().createTable(name, partitions, delimiter, streams)))
                .tables()
                .get(0);
    }

    /** Makes a table as releases up to 0.3.0 did, whose partitions begin at one of the shards and wrap around. */
    public Table createWrappedTable(String name, int partitions, String delimiter) {
        Table made = createTable(name, partitions, delimiter, 1);
        Table wrapped = new Table(made.id(), name, partitions, delimiter, made.shards());
        Feed feed = Feed.create(made.id(), feed(made.id()).identity(), name, List.of(wrapped), List.of(), 1);
        BooleanSupplier isKnown = () -> nodes.stream()
                .allMatch(node -> !node.isRunning()
                        || wrapped.equals(node.node().context().catalog().table(made.id())));
        while (!isKnown.getAsBoolean()) {
            leaderOf(Catalog.SHARD).ifPresent(leader -> {
                var unused = leader.node().control().editor().decide(draft -> {
                    var before = leader.node().context().catalog().get(Schema.FEED, made.id());
                    draft.put(Schema.FEED, made.id(), requireNonNull(before).with(feed.withLayouts(List.of())));
                    return true;
                });
            });
            world.runFor(Duration.ofMillis(200));
        }
        feeds.remove(made.id());
        remember(feed);
        return wrapped;
    }

    public Feed createFeed(String name, List<String> tables, List<String> prefixes, int streams) {
        return remember(world.await(operator.admin().unaligned().createFeed(name, tables, prefixes, streams)));
    }

    /** Returns every table and feed whose making was answered. */
    List<Feed> feeds() {
        return feeds.keySet().stream().map(this::feed).toList();
    }

    /** Returns a feed with every layout that it has ever had. */
    public Feed feed(int id) {
        return requireNonNull(feeds.get(id));
    }

    /** Returns the stamp up to which a feed has dropped its layouts. */
    public long prunedThrough(int feed) {
        return prunedThrough.getOrDefault(feed, Stamps.NONE);
    }

    /** Returns the catalog's shard and all others that have replicas, by the newest copy of the catalog on a running node. */
    IntStream shardIds() {
        if (!plan.hasMoves() && !history.hasMoves()) {
            return IntStream.range(Catalog.SHARD, plan.shards);
        }

        return IntStream.concat(
                        IntStream.range(Catalog.SHARD, plan.shards),
                        nodes.stream()
                                .filter(SimNode::isRunning)
                                .map(node -> (CatalogCopy) node.node().context().catalog())
                                .max(Comparator.comparing(CatalogCopy::edition))
                                .stream()
                                .flatMap(catalog -> catalog.holdings().stream())
                                .mapToInt(Schema.Holding::shard))
                .distinct();
    }

    /** Returns any of those from a number on. */
    int pickShard(int lowest) {
        int[] shards = shardIds().filter(shard -> shard >= lowest).toArray();
        return shards[random().nextInt(lowest, lowest + shards.length) - lowest];
    }

    public List<SimNode> replicasOf(int shard) {
        return nodes.stream()
                .filter(node -> node.isRunning() && node.node().shards().get(shard) != null)
                .toList();
    }

    public List<SimNode> votersOf(int shard) {
        return shardOn(leaderOf(shard).orElseThrow(), shard).replica().members().voters().stream()
                .map(nodes::get)
                .toList();
    }

    /** Returns the running node that leads a shard in the highest term. */
    public Optional<SimNode> leaderOf(int shard) {
        return replicasOf(shard).stream()
                .filter(node -> shardOn(node, shard).replica().isLeader())
                .max(Comparator.comparingLong(
                        node -> shardOn(node, shard).replica().term()));
    }

    /** Returns whether every shard, and the catalog, has a leader and a full set of voters that are caught up. */
    public boolean isHealthy() {
        return shardIds()
                .allMatch(shard -> leaderOf(shard)
                        .map(leader ->
                                shardOn(leader, shard).replica().members().voters())
                        .filter(voters -> voters.size() >= Math.min(3, plan.nodes))
                        .filter(voters -> voters.stream().allMatch(voter -> isCaughtUp(nodes.get(voter), shard)))
                        .isPresent());
    }

    Write send(String writer, Table table, String key, @Nullable String filler) {
        sentAtMillis.add(world.nowMicros() / 1000);
        return history.send(writer, table, key, filler);
    }

    /** From now on the checks allow for a shorter retention, which the caller sets. */
    void expectRetention(Duration retention) {
        plan = new Plan(
                plan.nodes, plan.shards, new Policy(retention, 0, plan.policy.replaceAfter()), plan.tuning, plan.zones);
    }

    /** Returns how many of the first writes are older than the retention, whatever any clock says. */
    int trimmableWrites() {
        if (plan.policy.retentionBytes() > 0) {
            return sentAtMillis.size();
        }
        long oldThrough = world.nowMicros() / 1000 - plan.policy.retention().toMillis() + 1;
        return (int) sentAtMillis.stream().takeWhile(sent -> sent <= oldThrough).count();
    }

    /** Returns every way in which a shard or a node has translated stamps into times. There is one until all clocks go back. */
    public Set<Dates> datings() {
        // A node goes by a shift as soon as it hears of it, before any shard or the catalog has it.
        nodes.stream()
                .filter(SimNode::isRunning)
                .forEach(node -> datings.add(node.node().context().catalog().dates()));
        return datings;
    }

    /** Returns the nodes that have not been drained or destroyed. */
    List<SimNode> members() {
        return nodes.stream().filter(node -> !node.leaving).toList();
    }

    /** Returns the write that a delivered change is, having checked it. */
    Write identify(Change change) {
        Position position = change.cursor().position();
        Write write = history.identify(position, change.key(), change.value(), change.headers());
        boolean agrees = change.table().equals(write.table().name())
                && position.equals(new Position(
                        change.stamp(), PartitionIds.of(write.table().id(), change.partition()), change.sequence()));
        check(agrees, "A change disagrees with its cursor", change);
        times.onShown(write, change.stamp(), change.time().toEpochMilli());
        return write;
    }

    /** Waits for a condition that is too costly to test after every event, and returns how long that took. */
    public Duration await(String what, BooleanSupplier condition, Supplier<String> state) {
        long start = world.nowMicros();
        while (!condition.getAsBoolean()) {
            if (world.nowMicros() - start > PATIENCE_MICROS) {
                throw new AssertionError("A minute was not enough for " + what + "\n    " + state.get());
            }
            world.runFor(50_000);
        }
        return Duration.ofMillis((world.nowMicros() - start) / 1000);
    }

    /** Checks the whole history, and that no node has read a partition without news. */
    public void verify() {
        history.verify(this::feed);
        if (history.loss() == null) {
            times.verify();
        }
        for (SimNode node : nodes) {
            check(
                    !node.isRunning() || node.counter("empty_partition_reads_total") == 0,
                    "An idle partition was read",
                    node.name());
        }
    }

    /** Describes every replica, a line each. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder("down: "
                + nodes.stream()
                        .filter(node -> !node.isRunning())
                        .map(SimNode::name)
                        .toList());
        for (int shard : shardIds().toArray()) {
            for (SimNode node : replicasOf(shard)) {
                text.append("\n    ")
                        .append(node.name())
                        .append(' ')
                        .append(describe(
                                requireNonNull(node.node().shards().replicas().status(shard))));
            }
        }
        return text.toString();
    }

    public RandomGenerator random() {
        return world.random();
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random().nextInt(choices.size()));
    }

    public static Shard shardOn(SimNode node, int shard) {
        return requireNonNull(node.node().shards().get(shard));
    }

    private static String describe(ReplicaStatus status) {
        return "shard %d: %s of %d in term %d, %s, %s, voters %s, learners %s, committed %d of %d, waiting for %s"
                .formatted(
                        status.shard(),
                        status.role(),
                        status.leader(),
                        status.term(),
                        status.trusted() ? "trusted" : "untrusted",
                        status.inTouch() ? "in touch" : "out of touch",
                        status.members().voters(),
                        status.members().learners(),
                        status.commitIndex(),
                        status.lastIndex(),
                        status.waitingFor());
    }

    private boolean isCaughtUp(SimNode node, int shard) {
        return replicasOf(shard).contains(node)
                && shardOn(node, shard).replica().isTrusted()
                && shardOn(node, shard).replica().isInTouch()
                && !shardOn(node, shard).isHeld();
    }

    /** Returns what forgets the layouts and shards that are made from now on, for when the catalog goes back to this moment. */
    Runnable markLayouts() {
        Map<Integer, Feed> now = new TreeMap<>(feeds);
        ShardMap shards = history.shards();
        return () -> {
            feeds.putAll(now);
            history.setShards(shards);
        };
    }

    public Feed remember(Feed feed) {
        feeds.putIfAbsent(feed.id(), feed);
        return feed;
    }

    private void watchCatalog(Node node) {
        Catalog catalog = node.context().catalog();
        Runnable look = () -> List.copyOf(feeds.keySet()).stream()
                .map(catalog::feed)
                .filter(Objects::nonNull)
                .forEach(copy -> learn(copy, catalog.epoch()));
        look.run();
        catalog.onChange(look);
        catalog.onShardsMoved(() -> learn(catalog.shardMap()));
        catalog.onChange(() -> datings.add(catalog.dates()));
        node.shards().all().forEach(shard -> datings.add(shard.dates()));
        node.shards().observe(new Shards.Observer() {
            @Override
            public void onRedated(Shard shard) {
                datings.add(shard.dates());
            }

            @Override
            public void onRegisters(Shard shard, List<Registers.Register> changed) {
                if (shard.span().hasEndedInLog()) {
                    history.onEndLogged(shard.id());
                }
            }
        });
        catalog.onChange(() -> checkId(catalog.cluster()));
    }

    private void learn(ShardMap copy) {
        Map<Integer, ShardRange> all = new TreeMap<>();
        history.shards().ranges().forEach(range -> all.put(range.shard(), range));
        copy.ranges().forEach(range -> all.merge(range.shard(), range, (known, seen) -> seen.isOpen() ? known : seen));
        history.setShards(new ShardMap(all.values()));
    }

    private void checkId(long seen) {
        if (seen == 0) {
            return;
        }
        check(initGiven, "A cluster was founded without the command", seen);
        check(clusterId == 0 || clusterId == seen, "A second cluster was founded", seen);
        clusterId = seen;
    }

    /** A recovered catalog that has lost a move's outcome, but not its proposal, makes the move again at a later stamp. */
    private void forgetIfDecidedAnew(Feed known, Layout present, long epoch) {
        Long seenIn = layoutEpochs.put(List.of(known.id(), present.version()), epoch);
        if (known.layouts().stream()
                .anyMatch(lost -> lost.version() == present.version() && lost.since() < present.since())) {
            check(
                    seenIn == null || seenIn < epoch,
                    "A layout that the catalog had kept has got another stamp",
                    present);
            List<Layout> earlier = known.layouts().stream()
                    .filter(layout -> layout.version() < present.version())
                    .toList();
            feeds.put(
                    known.id(),
                    known.withSettled(present.version() - 1, known.homes()).withLayouts(earlier));
        }
    }

    /** Some node's copy has each layout before it is dropped, so none is missed here. */
    private void learn(Feed copy, long epoch) {
        lastEpoch = Math.max(lastEpoch, epoch);
        if (epoch > 0 && epoch == lastEpoch) {
            copy.keptLayouts().forEach(layout -> forgetIfDecidedAnew(feed(copy.id()), layout, epoch));
        }
        Feed known = feed(copy.id());
        if (copy.settled() > known.settled()) {
            List<Layout> layouts = new ArrayList<>(known.layouts());
            copy.layouts().stream()
                    .filter(layout -> layout.version() > known.settled())
                    .forEach(layouts::add);
            feeds.put(copy.id(), known.withSettled(copy.settled(), copy.homes()).withLayouts(layouts));
        }
        long pruned = copy.keptLayouts().get(0).since();
        if (pruned > prunedThrough(copy.id())) {
            prunedThrough.put(copy.id(), pruned);
            history.pruned(copy.id(), pruned, trimmableWrites());
        }
    }
}
