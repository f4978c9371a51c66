package braid.local;

import braid.authority.Authority;
import braid.client.BraidClient;
import braid.host.real.Address;
import braid.host.real.FolderLock;
import braid.host.tls.Credentials;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.server.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Node processes on loopback, each with a folder under the cluster's. Node {@code n} listens on port {@code P + 3n},
 * for HTTP on the next and for Kafka clients on the one after. Calls for different nodes may come from any threads.
 */
public final class LocalCluster implements AutoCloseable {
    public static final int MAX_NODES = 1000;

    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration READY_ATTEMPT = Duration.ofSeconds(1);
    private static final String SECURITY = "local-security";
    private static final long POLL_NANOS = 10_000_000;

    private final Path folder;
    private final ClusterPlan plan;
    private final Launcher launcher;
    private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
    private final Thread onExit = new Thread(this::killAll);
    private boolean ending;

    private LocalCluster(Path folder, ClusterPlan plan) throws IOException {
        this.folder = folder.toRealPath();
        this.plan = plan;
        this.launcher = new Launcher(this.folder.resolve(Launcher.OPTIONS_FILE), plan.detached());
        for (int id = 0; new LocalNode(this.folder, id).exists(); id++) {
            nodes.add(new LocalNode(this.folder, id));
        }
    }

    /**
     * Starts a new cluster, or again the stopped one in this folder, and returns once it takes writes. A failure
     * leaves no process behind, and of a new cluster no file.
     */
    public static LocalCluster up(Path folder, ClusterPlan plan) {
        if (plan.nodes() < 1 || plan.nodes() > MAX_NODES) {
            throw invalid("A local cluster has 1 to " + MAX_NODES + " nodes, not " + plan.nodes() + ".");
        }
        boolean newFolder = Files.notExists(folder);
        boolean newCluster = !isIn(folder);
        try {
            Files.createDirectories(folder);
            FolderLock lock = FolderLock.acquire(folder);
            try (lock) {
                LocalCluster cluster = new LocalCluster(folder, plan);
                cluster.requireStopped();
                try {
                    cluster.bringUp();
                    return cluster;
                } catch (IOException | RuntimeException failure) {
                    cluster.close();
                    if (newCluster) {
                        cluster.deleteFiles(newFolder);
                    }
                    throw failure;
                }
            }
        } catch (IOException e) {
            throw invalid("Cannot keep a cluster in " + folder + " (" + e + "). Choose another folder.");
        }
    }

    /** Returns the cluster in a folder, running or not. The nodes that it starts outlive this process. */
    public static LocalCluster in(Path folder) {
        if (!isIn(folder)) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "There is no cluster in " + folder + ". Start one with 'braid cluster up', or name its --dir.");
        }
        try {
            return new LocalCluster(folder, ClusterPlan.of(0).detach());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the cluster on this machine that has a running process, and a node at this address. */
    public static Optional<LocalCluster> runningAt(String address) {
        return LocalNode.runningClusters()
                .filter(LocalCluster::isIn)
                .map(LocalCluster::in)
                .filter(cluster -> List.of(cluster.servers().split(",", -1)).contains(address))
                .findAny();
    }

    public static boolean isIn(Path folder) {
        return new LocalNode(folder, 0).exists();
    }

    public Path folder() {
        return folder;
    }

    /** Returns the cluster's certificates and first token, which exist if it is secured. */
    public Authority authority() {
        return new Authority(folder.resolve(SECURITY));
    }

    /** Returns what a client needs to do everything. */
    public Credentials credentials() {
        return authority().exists() ? authority().firstCredentials() : Credentials.NONE;
    }

    public int size() {
        return nodes.size();
    }

    /** Returns every node's address, in the form that a client takes. */
    public String servers() {
        return addresses(size(), port());
    }

    public String address(int node) {
        return node(node).configuration().require(Settings.LISTEN).toString();
    }

    public String httpAddress(int node) {
        return doorAddress(node, Settings.HTTP);
    }

    public String kafkaAddress(int node) {
        return doorAddress(node, Settings.KAFKA);
    }

    /** Returns the node's process id, if it is running. */
    public OptionalLong pid(int node) {
        return node(node).process().stream().mapToLong(ProcessHandle::pid).findAny();
    }

    /** Returns the nodes that have a process. */
    public List<Integer> running() {
        return IntStream.range(0, size())
                .filter(id -> pid(id).isPresent())
                .boxed()
                .toList();
    }

    /** Returns the folder of the node's data. Its identity is elsewhere, so it starts on whatever this holds. */
    public Path dataDir(int node) {
        return node(node).data();
    }

    public Path log(int node) {
        return node(node).log();
    }

    /** Ends a node with SIGKILL, and waits until it is gone. */
    public void kill(int node) {
        LocalNode target = node(node);
        target.kill();
        await("node " + node + " to end", target::hasEnded);
    }

    /** Starts a node unless it is running, and waits until its ports are open. */
    public void start(int node) {
        if (pid(node).isEmpty()) {
            launch(List.of(node(node)));
        }
    }

    public void pause(int node) {
        signal(node, "STOP");
    }

    public void resume(int node) {
        signal(node, "CONT");
    }

    public void wipeDisk(int node) {
        Folders.delete(stopped(node).data());
    }

    /** Sets a copy of a stopped node's data aside, for {@link #restoreDisk}. */
    public void copyDisk(int node) {
        Folders.copy(stopped(node).data(), diskCopy(node));
    }

    public void restoreDisk(int node) {
        if (Files.notExists(diskCopy(node))) {
            throw new BraidException(ErrorCode.NOT_FOUND, "The disk of node " + node + " was never copied.");
        }
        Folders.copy(diskCopy(node), stopped(node).data());
    }

    /** Starts empty nodes with the next numbers, which join the cluster. */
    public void add(int count) {
        if (count < 1 || count > MAX_NODES - size()) {
            throw invalid("From 1 to " + (MAX_NODES - size()) + " nodes can be added, not " + count + ".");
        }
        try {
            launch(create(count, port(), node(0).configuration().require(Settings.SIZE)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits until every node is up and trusted, and every shard has its preferred leader. */
    public void awaitReady() {
        retry(client -> client.await(client.admin().awaitReady()));
    }

    /** A node that was removed starts like any other, and ends when the cluster turns it away. */
    private void awaitMembers() {
        retry(client -> {
            List<Integer> members = client.await(client.admin().status()).nodes().stream()
                    .map(NodeStatus::id)
                    .toList();
            for (int id : running()) {
                if (!members.contains(id)) {
                    LockSupport.parkNanos(POLL_NANOS);
                    throw new BraidException(ErrorCode.UNAVAILABLE, "Node " + id + " has not joined the cluster.");
                }
            }
        });
    }

    private void retry(Consumer<BraidClient> question) {
        try (BraidClient client = BraidClient.builder()
                .servers(servers())
                .credentials(credentials())
                .timeout(READY_ATTEMPT)
                .build()) {
            long deadline = System.nanoTime() + PATIENCE.toNanos();
            while (true) {
                try {
                    question.accept(client);
                    return;
                } catch (BraidException notReady) {
                    nodes.forEach(LocalNode::requireNoCrash);
                    if (notReady.code() == ErrorCode.UNAUTHENTICATED
                            && authority().exists()) {
                        return; // The first token was revoked, so there is no way to ask.
                    }
                    if (!notReady.isRetryable() || System.nanoTime() - deadline > 0) {
                        throw notReady;
                    }
                }
            }
        }
    }

    /** Kills every node. The data stays, since a node needs no warning to keep it. */
    @Override
    public void close() {
        killAll();
        await("the nodes to end", () -> nodes.stream().allMatch(LocalNode::hasEnded));
        stayAtExit();
    }

    /** Kills every node, and deletes the cluster's files, and its folder unless that holds others. */
    public void delete() {
        close();
        deleteFiles(true);
    }

    private void bringUp() throws IOException {
        Runtime.getRuntime().addShutdownHook(onExit);
        boolean isNew = nodes.isEmpty();
        if (isNew) {
            if (plan.secured()) {
                authority().provide(List.of(Ports.HOST), List.of("localhost"));
            }
            create(
                    plan.nodes(),
                    plan.port() == ClusterPlan.ANY_PORT ? Ports.findFree(plan.nodes()) : plan.port(),
                    plan.nodes());
        } else if (plan.nodes() != size() || (plan.port() != ClusterPlan.ANY_PORT && plan.port() != port())) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "%s holds a cluster of %d nodes from port %d. Start it as it is, delete it with 'braid cluster down --delete', or choose another folder."
                            .formatted(folder, size(), port()));
        }
        launcher.writeOptions(plan.nodes(), plan.javaOptions());
        launch(nodes);
        awaitReady();
        if (!isNew) {
            awaitMembers();
        }
        if (plan.detached()) {
            stayAtExit();
        }
    }

    private synchronized List<LocalNode> create(int count, int port, int firstSize) throws IOException {
        int first = size();
        Ports.requireFree(port + first * Ports.PER_NODE, count * Ports.PER_NODE);
        for (int id = first; id < first + count; id++) {
            Map<String, String> settings = new LinkedHashMap<>();
            settings.put(Settings.ID.name(), Integer.toString(id));
            settings.put(Settings.DATA.name(), LocalNode.DATA);
            settings.put(Settings.LISTEN.name(), addressOf(id, port));
            settings.put(Settings.FOUNDERS.name(), addresses(Settings.foundersOf(firstSize), port));
            settings.put(Settings.SIZE.name(), Integer.toString(firstSize));
            if (authority().exists()) {
                Path files = folder.relativize(authority().host(Ports.HOST).path());
                settings.put(Settings.SECURITY.name(), "../" + files);
            }
            settings.putAll(plan.settings().apply(id));
            LocalNode node = new LocalNode(folder, id);
            node.create(settings);
            nodes.add(node);
        }
        return List.copyOf(nodes).subList(first, first + count);
    }

    private void launch(List<LocalNode> some) {
        try {
            for (LocalNode node : some) {
                launchUnlessEnding(node);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        some.forEach(node -> await("the node in " + node.folder() + " to start", node::hasStarted));
    }

    private synchronized void launchUnlessEnding(LocalNode node) throws IOException {
        if (ending) {
            throw new BraidException(ErrorCode.CLOSED, "The cluster has been stopped.");
        }
        node.launch(launcher, plan.programs().apply(nodes.indexOf(node)));
    }

    private synchronized void killAll() {
        ending = true;
        nodes.forEach(LocalNode::kill);
    }

    private void stayAtExit() {
        try {
            Runtime.getRuntime().removeShutdownHook(onExit);
        } catch (IllegalStateException exiting) {
            // The hook is running, and does the same as close.
        }
    }

    private void deleteFiles(boolean withFolder) {
        nodes.forEach(node -> Folders.delete(node.folder()));
        Stream.of(Launcher.OPTIONS_FILE, FolderLock.FILE, SECURITY)
                .map(folder::resolve)
                .forEach(Folders::delete);
        if (withFolder) {
            Folders.deleteIfEmpty(folder);
        }
    }

    private void signal(int node, String name) {
        long pid = pid(node).orElseThrow(() -> conflict("Node " + node + " is not running."));
        try {
            Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start();
            if (kill.onExit().join().exitValue() != 0) {
                throw conflict("Node " + node + " could not be sent SIG" + name + ".");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void requireStopped() {
        if (nodes.stream().anyMatch(node -> node.process().isPresent())) {
            throw new BraidException(
                    ErrorCode.FOLDER_IN_USE,
                    "A cluster is running in " + folder
                            + ". Stop it with 'braid cluster down', or choose another folder.");
        }
    }

    private LocalNode node(int id) {
        if (id < 0 || id >= size()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "There is no node " + id + "; the nodes are 0 to " + (size() - 1) + ".");
        }
        return nodes.get(id);
    }

    private LocalNode stopped(int id) {
        if (pid(id).isPresent()) {
            throw conflict("Node " + id + " is running. Kill it before changing or copying its disk.");
        }
        return node(id);
    }

    private Path diskCopy(int node) {
        return node(node).folder().resolve("data-copy");
    }

    private String doorAddress(int node, Settings.DoorSettings door) {
        return door.listenIn(node(node).configuration()).map(Address::toString).orElse("");
    }

    private int port() {
        return Address.parse(address(0)).port();
    }

    private static String addresses(int count, int port) {
        return IntStream.range(0, count).mapToObj(id -> addressOf(id, port)).collect(Collectors.joining(","));
    }

    private static String addressOf(int node, int port) {
        return Ports.HOST + ":" + (port + node * Ports.PER_NODE);
    }

    private static void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw new BraidException(
                        ErrorCode.TIMED_OUT, "Waited " + PATIENCE.toSeconds() + " s in vain for " + what + ".");
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    private static BraidException invalid(String message) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, message);
    }

    private static BraidException conflict(String message) {
        return new BraidException(ErrorCode.CONFLICT, message);
    }
}
