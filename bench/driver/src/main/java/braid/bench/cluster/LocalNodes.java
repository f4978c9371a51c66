package braid.bench.cluster;

import braid.bench.system.Processes;
import braid.bench.workload.Workload;
import braid.bench.workload.WorkloadEvent;
import braid.client.BraidClient;
import braid.host.faults.FaultProtocol;
import braid.host.tls.Credentials;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.local.ClusterPlan;
import braid.local.Folders;
import braid.local.LocalCluster;
import braid.local.Program;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.UpgradeProtocol.Upgraded;
import braid.server.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster on this machine that lasts for one run. */
public final class LocalNodes implements Processes, AutoCloseable {
    private final LocalCluster cluster;
    private final Set<Integer> shouldRun = new ConcurrentSkipListSet<>();
    private final Set<Integer> onNextRelease = new ConcurrentSkipListSet<>();
    private boolean ended;
    private volatile boolean keepsLogs;
    private volatile boolean keepsData;

    /**
     * Where and how to start the nodes.
     *
     * @param folder null for a temporary one
     * @param settings lines of every node's configuration
     * @param nextRelease the jar that a roll to the next release starts
     */
    public record Options(
            @Nullable Path folder,
            int port,
            Map<String, String> settings,
            List<String> javaOptions,
            boolean secured,
            @Nullable Path nextRelease) {
        public static final Options DEFAULT = new Options(null, ClusterPlan.ANY_PORT, Map.of(), List.of());

        public Options(@Nullable Path folder, int port, Map<String, String> settings, List<String> javaOptions) {
            this(folder, port, settings, javaOptions, false, null);
        }
    }

    public LocalNodes(Workload workload, Options options) throws IOException {
        Program next = nextRelease(workload, options.nextRelease);
        Map<String, String> settings = new LinkedHashMap<>();
        settings.put(Settings.RETENTION.name(), Math.round(workload.retention() * 1000) + "ms");
        if (workload.has(WorkloadEvent.Switched.class)) {
            settings.put(Settings.FAULT_SWITCH.name(), "true");
        }
        settings.putAll(options.settings);
        Path folder = options.folder != null ? options.folder : Files.createTempDirectory("braid-bench-");
        if (LocalCluster.isIn(folder)) {
            throw new BraidException(
                    ErrorCode.FOLDER_IN_USE, folder + " holds a cluster, and a run needs a new one. Choose another.");
        }
        try {
            cluster = LocalCluster.up(
                    folder,
                    ClusterPlan.of(workload.nodes())
                            .withPort(options.port)
                            .withSettings(settings)
                            .withSecurity(options.secured)
                            .withPrograms(node -> onNextRelease.contains(node) ? next : Program.current())
                            .withJavaOptions(options.javaOptions));
        } catch (RuntimeException e) {
            if (options.folder == null) {
                Folders.delete(folder);
            }
            throw e;
        }
        IntStream.range(0, cluster.size()).forEach(shouldRun::add);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    private static Program nextRelease(Workload workload, @Nullable Path jar) {
        if (workload.events().stream()
                .noneMatch(event -> event.action() instanceof WorkloadEvent.Roll roll && roll.toNext())) {
            return Program.current();
        }
        if (jar == null || !Files.isRegularFile(jar)) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The workload rolls to the next release. Name its braid.jar with --next-release.");
        }
        return new Program(jar.toAbsolutePath().toString(), Map.of());
    }

    public String servers() {
        return cluster.servers();
    }

    /** Returns the addresses of the nodes that no event has stopped or removed, or of all while every one is stopped. */
    String runningServers() {
        String running = shouldRun.stream().map(this::address).collect(Collectors.joining(","));
        return running.isEmpty() ? servers() : running;
    }

    public String httpAddress(int node) {
        return cluster.httpAddress(node);
    }

    public Credentials credentials() {
        return cluster.credentials();
    }

    /** Leaves the nodes' logs behind, and perhaps their data. Returns the folder that has them. */
    public Path keep(boolean data) {
        keepsLogs = true;
        keepsData = data;
        return cluster.folder();
    }

    @Override
    public int count() {
        return cluster.size();
    }

    @Override
    public OptionalLong pid(int node) {
        return cluster.pid(node);
    }

    @Override
    public Optional<String> findCrash() {
        return shouldRun.stream()
                .filter(node -> pid(node).isEmpty() && shouldRun.contains(node))
                .findFirst()
                .map(node -> "Node " + node + " stopped by itself. See " + cluster.log(node) + ".");
    }

    @Override
    public void apply(WorkloadEvent.Step step, int node) {
        switch (step) {
            case KILL -> {
                shouldRun.remove(node);
                cluster.kill(node);
            }
            case RESTART -> {
                cluster.start(node);
                shouldRun.add(node);
            }
            case WIPE_DISK -> cluster.wipeDisk(node);
            case COPY_DISK -> cluster.copyDisk(node);
            case RESTORE_DISK -> cluster.restoreDisk(node);
        }
    }

    @Override
    public void replace(int node, boolean withNext, boolean byKill) {
        cluster.awaitReady();
        shouldRun.remove(node);
        if (byKill) {
            cluster.kill(node);
        } else {
            cluster.stop(node);
        }
        if (withNext) {
            onNextRelease.add(node);
        } else {
            onNextRelease.remove(node);
        }
        apply(WorkloadEvent.Step.RESTART, node);
        cluster.awaitReady();
    }

    @Override
    public void finishUpgrade() {
        try (BraidClient client = BraidClient.builder()
                .servers(runningServers())
                .credentials(credentials())
                .build()) {
            Upgraded change = client.await(client.admin().upgradeCluster());
            if (change.to() == change.from()) {
                throw new IllegalStateException("No node speaks a version above " + change.from() + ".");
            }
        }
    }

    String address(int node) {
        return cluster.address(node);
    }

    /** Returns what tells each of these nodes to begin a fault. */
    Request<Done> orderFor(List<Integer> nodes, WorkloadEvent.Switched fault) {
        long micros = Math.round(fault.seconds() * 1e6);
        if (fault instanceof WorkloadEvent.SlowLink link) {
            return new FaultProtocol.SlowLink(
                    Math.round(link.delayMillis() * 1000),
                    (int) Math.round(link.lossShare() * 1e6),
                    Math.round(link.megabits() * 1e6 / 8),
                    micros);
        } else if (fault instanceof WorkloadEvent.SlowDisk disk) {
            return new FaultProtocol.SlowDisk(
                    Math.round(disk.syncMillis() * 1000), Math.round(disk.mebibytes() * (1 << 20)), micros);
        }
        WorkloadEvent.Cut cut = (WorkloadEvent.Cut) fault;
        List<Integer> side =
                Stream.concat(nodes.stream(), cut.spared().stream()).toList();
        return new FaultProtocol.Cut(
                side,
                side.stream().map(this::address).toList(),
                cut.clients(),
                micros,
                FaultProtocol.Direction.valueOf(cut.direction().name()));
    }

    /** Starts empty nodes, and returns their numbers. */
    synchronized List<Integer> add(int count) {
        List<Integer> added = IntStream.range(count(), count() + count).boxed().toList();
        cluster.add(count);
        shouldRun.addAll(added);
        return added;
    }

    @Override
    public synchronized void close() {
        if (ended) {
            return;
        }
        ended = true;
        cluster.close();
        if (!keepsLogs) {
            cluster.delete();
        } else if (!keepsData) {
            IntStream.range(0, count()).forEach(cluster::wipeDisk);
        }
    }
}
