package braid.bench.cluster;

import braid.bench.load.Keys;
import braid.bench.system.Assignment;
import braid.bench.system.BenchWrite;
import braid.bench.system.Logs;
import braid.bench.system.Processes;
import braid.bench.system.Receiver;
import braid.bench.system.Sender;
import braid.bench.system.ServerTrace;
import braid.bench.system.Target;
import braid.bench.workload.Workload;
import braid.bench.workload.Workload.TeamSet;
import braid.bench.workload.WorkloadEvent;
import braid.client.Admin;
import braid.client.BraidClient;
import braid.client.Saved;
import braid.client.Writer;
import braid.host.real.Address;
import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Header;
import braid.model.View;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.StatsProtocol.GetStats;
import braid.protocol.StatsProtocol.Stats;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A Braid cluster with a workload's tables and feeds. */
public final class BraidTarget implements Target {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    /** Distant servers are sampled seldom, so one lost answer would move many seconds into or out of the span. */
    private static final long DISTANT_RETRY_MICROS = 2_000_000;

    /**
     * How to reach the cluster.
     *
     * @param namePrefix starts the name of every table, feed and group, to keep runs on one cluster apart
     * @param generators how many processes share the workload
     * @param liveThreads threads for the clients of live teams; 0 chooses by the rate
     * @param groups whether teams are groups even if nothing moves
     */
    public record Access(
            String servers, String token, String namePrefix, int generators, int liveThreads, boolean groups) {}

    private final Workload workload;
    private final Access access;
    private final @Nullable LocalNodes local;
    private final ClientLoops loops;
    private final BraidClient client;
    private final Admin admin;
    private final NodeCalls nodeCalls;
    private final PartitionNumbers logs;
    private final Feed mainFeed;
    private final Map<String, Feed> ownFeeds = new ConcurrentHashMap<>();
    private final CompletableFuture<Throwable> bug = new CompletableFuture<>();
    private final Set<Integer> removed = ConcurrentHashMap.newKeySet();
    private volatile boolean hasRemovedNodes;
    private HttpReader.@Nullable Form httpForm;
    private List<Address> httpServers = List.of();

    /** Makes the tables and the main feed. The caller keeps {@code local}, and closes it after this. */
    public BraidTarget(Workload workload, Access access, @Nullable LocalNodes local) {
        this(workload, access, NetworkOptions.DEFAULT, local);
    }

    /** Does the same on a network that may have TLS. */
    public BraidTarget(Workload workload, Access access, NetworkOptions network, @Nullable LocalNodes local) {
        this.workload = workload;
        this.access = access;
        this.local = local;
        loops = new ClientLoops(workload, access.generators, access.liveThreads, network, bug::complete);
        client = connect(loops.control());
        admin = client.admin();
        nodeCalls = new NodeCalls(loops.control(), access.token);
        try {
            if (local != null) {
                client.await(admin.awaitReady());
            }
            logs = new PartitionNumbers(workload.tables().stream()
                    .map(table -> createTable(table).tables().get(0))
                    .toList());
            mainFeed = createFeed(
                    "all-tables",
                    IntStream.range(0, workload.tables().size()).boxed().toList(),
                    workload.streams());
        } catch (RuntimeException e) {
            loops.close();
            throw e;
        }
    }

    /** Makes the teams read over HTTP. To be called before any of them starts. */
    public void readOverHttp(HttpReader.Form form) {
        httpForm = form;
        httpServers = client.await(admin.status()).nodes().stream()
                .map(node -> Address.parse(node.http()))
                .toList();
    }

    @Override
    public String description() {
        return (local == null ? "Braid at " + access.servers : "Braid on this machine")
                + (httpForm == null
                        ? ""
                        : ", read over HTTP as " + httpForm.name().toLowerCase(Locale.ROOT));
    }

    @Override
    public void onFailure(Consumer<Throwable> listener) {
        var unused = bug.thenAccept(listener);
    }

    @Override
    public Logs logs() {
        return logs;
    }

    @Override
    public Sender sender(int number) {
        Writer writer = connect(loops.ofWriter(number)).writer();
        return (write, receipt) -> send(writer, write, receipt);
    }

    @Override
    public void createFeed(TeamSet set) {
        String name = "feed-of-set-" + workload.teams().indexOf(set);
        ownFeeds.computeIfAbsent(
                set.name(),
                key -> createFeed(name, set.feed().tables(), set.feed().streams()));
    }

    @Override
    public Reading read(Assignment assignment, Receiver receiver) {
        NettyLoop loop = loops.of(assignment);
        Feed feed = ownFeeds.getOrDefault(assignment.set().name(), mainFeed);
        if (httpForm != null) {
            return readOverHttp(httpForm, loop, feed, assignment, receiver);
        }
        WorkerClient worker = new WorkerClient(connect(loop), loop, feed, logs, assignment, receiver);
        if (access.groups || (workload.reshuffles() && assignment.set().feed().isMain())) {
            worker.join(groupOf(assignment));
        } else {
            worker.read();
        }
        return worker;
    }

    @Override
    public Optional<Processes> processes() {
        return Optional.ofNullable(local);
    }

    @Override
    public List<String> servers() {
        return local != null
                ? List.of(local.servers().split(",", -1))
                : client.await(admin.status()).nodes().stream()
                        .map(NodeStatus::address)
                        .toList();
    }

    @Override
    public Map<String, Map<String, Long>> counters(List<String> servers) {
        Map<String, CompletableFuture<Stats>> asked = new TreeMap<>();
        long retryMicros = local == null ? DISTANT_RETRY_MICROS : 0;
        servers.forEach(address -> asked.put(address, nodeCalls.call(address, new GetStats(), retryMicros)));
        Map<String, Map<String, Long>> counters = new TreeMap<>();
        asked.forEach((address, reply) -> {
            Stats stats = reply.exceptionally(down -> new Stats(-1, List.of())).join();
            Map<String, Long> values = counters.computeIfAbsent(address, key -> new TreeMap<>());
            stats.counters().forEach(counter -> values.put(counter.name(), counter.value()));
        });
        return counters;
    }

    @Override
    public Map<String, ServerTrace> traces(List<String> servers, int oneIn, LongSupplier clock) {
        var unused = admin.openShards().thenAccept(logs::follow);
        Map<String, ServerTrace> traces = new ConcurrentHashMap<>();
        Futures.all(servers.stream()
                        .map(address -> nodeCalls
                                .over(address, link -> NodeTraces.take(link, oneIn, clock), 0)
                                .thenAccept(trace -> traces.put(address, trace))
                                .exceptionally(downOrOlder -> null))
                        .toList())
                .join();
        return traces;
    }

    @Override
    public void inflict(List<Integer> nodes, WorkloadEvent.Switched fault) {
        var request = owned().orderFor(nodes, fault);
        client.await(Futures.all(nodes.stream()
                .filter(node -> owned().pid(node).isPresent())
                .map(node -> nodeCalls.call(owned().address(node), request, 0))
                .toList()));
    }

    @Override
    public void move(WorkloadEvent.Move move) {
        int percent = (int) Math.max(1, Math.round(100 * move.share()));
        client.await(admin.reshape(mainFeed.name(), new Shape.Share(move.from(), percent, move.to())));
    }

    @Override
    public void setStreams(int streams) {
        client.await(admin.resize(mainFeed.name(), streams));
    }

    @Override
    public void addNodes(int count) throws InterruptedException {
        List<Integer> added = owned().add(count);
        while (!hasSettled(added)) {
            Thread.sleep(200);
        }
    }

    @Override
    public void removeNodes(List<Integer> nodes) {
        hasRemovedNodes = true;
        // The control client may know only nodes that are about to go.
        BraidClient informed = connect(loops.control());
        try {
            List<Integer> left =
                    nodes.stream().filter(node -> !removed.contains(node)).toList();
            informed.await(
                    Futures.all(left.stream().map(informed.admin()::drain).toList()));
            for (int node : left) {
                informed.await(informed.admin().remove(node));
                removed.add(node);
                owned().apply(WorkloadEvent.Step.KILL, node);
            }
        } finally {
            informed.abort();
        }
    }

    @Override
    public void close() {
        client.abort();
        loops.close();
    }

    /** A team's only worker reads the whole feed. Others have a connection for each of their streams, unless a group shares them out. */
    private Reading readOverHttp(
            HttpReader.Form form, NettyLoop loop, Feed feed, Assignment assignment, Receiver receiver) {
        Address server = httpServers.get((assignment.team() + assignment.worker()) % httpServers.size());
        boolean byStream = assignment.set().workers() > 1 && form != HttpReader.Form.WORKERS;
        // The team keeps what is no single stream under the number of its worker.
        IntStream places = byStream
                ? IntStream.range(0, feed.streams()).filter(assignment::includes)
                : IntStream.of(assignment.worker());
        List<HttpReader> readers = places.mapToObj(place -> new HttpReader(
                        loop,
                        form,
                        new HttpReader.Source(
                                server, feed.name(), byStream ? place : View.WHOLE_FEED, groupOf(assignment)),
                        assignment.cursors().get(place),
                        new JsonChanges(place, logs),
                        receiver))
                .toList();
        return () -> readers.forEach(HttpReader::close);
    }

    private String groupOf(Assignment assignment) {
        return access.namePrefix + "team-" + assignment.team();
    }

    private BraidClient connect(NettyLoop loop) {
        return BraidClient.builder()
                .servers(local != null && hasRemovedNodes ? local.runningServers() : access.servers)
                .token(access.token)
                .timeout(PATIENCE)
                .refuseWhenFull()
                .loop(loop, loop.network())
                .build();
    }

    private boolean send(Writer writer, BenchWrite write, Sender.Receipt receipt) {
        int table = write.table();
        Bytes body = Bytes.of(write.body());
        CompletableFuture<Saved> result;
        try {
            result = writer.write(
                    logs.tableName(table),
                    Bytes.of(write.key()),
                    write.isDelete() ? null : body,
                    write.isDelete() ? List.of(new Header(BenchWrite.ID_HEADER, body)) : List.of());
        } catch (BraidException refusal) {
            if (refusal.isRetryable()) {
                return false;
            }
            throw refusal;
        }
        var unused = result.whenComplete((saved, failure) -> {
            if (failure == null) {
                receipt.onSaved(logs.of(table, saved.partition()), saved.sequence());
            } else {
                receipt.onFailed(failure);
            }
        });
        return true;
    }

    private Feed createTable(Workload.Table table) {
        String name = access.namePrefix + table.name();
        return orExisting(
                name, admin.unaligned().createTable(name, table.partitions(), Keys.DELIMITER, Admin.DEFAULT_STREAMS));
    }

    private Feed createFeed(String name, List<Integer> tables, int streams) {
        List<String> names = tables.stream().map(logs::tableName).toList();
        return orExisting(
                access.namePrefix + name, admin.unaligned().createFeed(access.namePrefix + name, names, streams));
    }

    /** Every generator asks for the same tables and feeds, and one is first. */
    private Feed orExisting(String name, CompletableFuture<Feed> creation) {
        try {
            return client.await(creation);
        } catch (BraidException refusal) {
            if (refusal.code() == ErrorCode.ALREADY_EXISTS && access.generators > 1) {
                return client.await(client.describe(name));
            }
            throw refusal;
        }
    }

    /** Returns whether these nodes have joined, and the copying that gives them their part is over. */
    private boolean hasSettled(List<Integer> nodes) {
        var status = client.await(admin.status());
        List<NodeStatus> joined = status.nodes().stream()
                .filter(node -> nodes.contains(node.id()))
                .toList();
        return joined.size() == nodes.size()
                && joined.stream().anyMatch(node -> node.replicas() > 0)
                && status.shards().stream().allMatch(shard -> shard.movingTo().isEmpty());
    }

    private LocalNodes owned() {
        return Optional.ofNullable(local).orElseThrow();
    }
}
