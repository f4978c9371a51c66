package braid.local;

import braid.authority.Authority;
import braid.client.BraidClient;
import braid.host.faults.FaultProtocol.FillDisk;
import braid.host.real.Address;
import braid.host.real.FolderLock;
import braid.host.tls.Credentials;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.FrontendSettings;
import braid.server.RestoredFolder;
import braid.server.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Node processes on loopback, each with a folder under the cluster's. Node {@code n} listens on port {@code P + 3n},
 * for HTTP on the next and for Kafka clients on the one after. Calls for different nodes may come from any threads.
 */
public final class LocalCluster implements AutoCloseable {
    public static final int MAX_NODES = 1000;

    /** Long enough to be turned away. A node that is started into a broken cluster may have nobody to ask. */
    private static final Duration ADMISSION = Duration.ofSeconds(3);

    private final ClusterFolder folder;
    private final ClusterPlan plan;
    private final Launcher launcher;
    private final Thread onExit = new Thread(this::killAll);
    private boolean ending;

    private LocalCluster(ClusterFolder folder, ClusterPlan plan) {
        this.folder = folder;
        this.plan = plan;
        this.launcher = new Launcher(folder.javaOptions(), plan.detached());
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
                LocalCluster cluster = new LocalCluster(new ClusterFolder(folder), plan);
                cluster.requireStopped();
                try {
                    cluster.bringUp();
                    return cluster;
                } catch (IOException | RuntimeException failure) {
                    cluster.close();
                    if (newCluster) {
                        cluster.folder.clear();
                    }
                    if (newFolder) {
                        Folders.deleteIfEmpty(folder);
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
            ClusterFolder files = new ClusterFolder(folder);
            return new LocalCluster(
                    files,
                    ClusterPlan.of(0).withSettings(id -> files.sharedSettings()).detach());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the cluster on this machine that has a running process, and a node at this address. */
    public static Optional<LocalCluster> runningAt(String address) {
        return LocalNode.runningClusters()
                .flatMap(folder -> withNodeAt(folder, address).stream())
                .findAny();
    }

    /** Any cluster on the machine is looked at, also somebody else's whose files are wrong, closed or being deleted. */
    private static Optional<LocalCluster> withNodeAt(Path folder, String address) {
        try {
            return Optional.of(in(folder))
                    .filter(cluster -> List.of(cluster.servers().split(",", -1)).contains(address));
        } catch (BraidException | UncheckedIOException unreadable) {
            return Optional.empty();
        }
    }

    public static boolean isIn(Path folder) {
        return new LocalNode(folder, 0).exists();
    }

    public Path folder() {
        return folder.path;
    }

    /** Returns the cluster's certificates and first token, which exist if it is secured. */
    public Authority authority() {
        return folder.authority();
    }

    /** Returns what a client needs to do everything. */
    public Credentials credentials() {
        return authority().exists() ? authority().firstCredentials() : Credentials.NONE;
    }

    public int size() {
        return folder.nodes().size();
    }

    /** Returns every node's address, in the form that a client takes. */
    public String servers() {
        return Ports.addressesOf(size(), folder.firstPort());
    }

    public String address(int node) {
        return node(node).configuration().require(Settings.LISTEN).toString();
    }

    public String httpAddress(int node) {
        return frontendAddress(node, Settings.HTTP);
    }

    public String kafkaAddress(int node) {
        return frontendAddress(node, Settings.KAFKA);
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
        node(node).kill();
        node(node).awaitEnd();
    }

    /** Ends a node with SIGTERM, and waits until it is gone. */
    public void stop(int node) {
        node(node).signal("TERM");
        node(node).awaitEnd();
    }

    /** Starts a node unless it is running, and waits until its ports are open. */
    public void start(int node) {
        if (pid(node).isEmpty()) {
            launch(List.of(node(node)));
        }
    }

    public void pause(int node) {
        node(node).signal("STOP");
    }

    public void resume(int node) {
        node(node).signal("CONT");
    }

    public void wipeDisk(int node) {
        node(node).wipeDisk();
    }

    /** Makes a node take its disk for full, or no longer. It must run with {@code testing.fault.switch}. */
    public void setDiskFull(int node, boolean full) {
        try (BraidClient client = BraidClient.connect(address(node))) {
            client.await(client.call(new FillDisk(full)));
        }
    }

    /** Sets a copy of a stopped node's data aside, for {@link #restoreDisk}. */
    public void copyDisk(int node) {
        node(node).copyDisk();
    }

    public void restoreDisk(int node) {
        node(node).restoreDisk();
    }

    /** Names the history that a stopped node's restored data begins, as {@code braid node restore} does. */
    public void nameRestore(int node, String history) {
        try {
            RestoredFolder.name(dataDir(node), history, Instant.now(), false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts empty nodes with the next numbers, which join the cluster. A node that was alone is restarted for that. */
    public void add(int count) {
        if (count < 1 || count > MAX_NODES - size()) {
            throw invalid("From 1 to " + (MAX_NODES - size()) + " nodes can be added, not " + count + ".");
        }
        try {
            boolean needsRestart = folder.hasOneFounder() && pid(0).isPresent();
            launch(folder.add(count, plan.settings()));
            if (needsRestart) {
                kill(0);
                start(0);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Founds the cluster, as {@link #up} does for a new one. It is needed again only after every disk was wiped. */
    public void init() {
        rollCall(LocalNode.PATIENCE).init();
    }

    /** Waits until every node is up and trusted, and every shard has its preferred leader. */
    public void awaitReady() {
        rollCall(LocalNode.PATIENCE).awaitReady();
    }

    /** Waits until nodes that were just started are members, or have ended because they were removed. */
    public void awaitMembers(List<Integer> started) {
        rollCall(LocalNode.PATIENCE).awaitMembers(started);
    }

    /** Returns whether the cluster refuses a node that was just started, as far as a short wait shows. */
    public boolean turnsAway(int node) {
        try {
            rollCall(ADMISSION).awaitMembers(List.of(node));
        } catch (BraidException unanswered) {
            if (!unanswered.isRetryable()) {
                throw unanswered;
            }
        }
        return pid(node).isEmpty();
    }

    /** Kills every node. The data stays, since a node needs no warning to keep it. */
    @Override
    public void close() {
        killAll();
        folder.nodes().forEach(LocalNode::awaitEnd);
        stayAtExit();
    }

    /** Kills every node, and deletes the cluster's files, and its folder unless that holds others. */
    public void delete() {
        close();
        folder.clear();
        Folders.deleteIfEmpty(folder.path);
    }

    private void requireStopped() {
        if (!running().isEmpty()) {
            throw new BraidException(
                    ErrorCode.FOLDER_IN_USE,
                    "A cluster is running in %s. Stop it with 'braid cluster down', or choose another folder."
                            .formatted(folder.path));
        }
    }

    private void bringUp() throws IOException {
        Runtime.getRuntime().addShutdownHook(onExit);
        boolean isNew = size() == 0;
        if (isNew) {
            folder.found(plan);
        } else if (plan.nodes() != size()
                || (plan.port() != ClusterPlan.ANY_PORT && plan.port() != folder.firstPort())) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "%s holds a cluster of %d nodes from port %d. Start it as it is, delete it with 'braid cluster down --delete', or choose another folder."
                            .formatted(folder.path, size(), folder.firstPort()));
        }
        launcher.writeOptions(plan.nodes(), plan.javaOptions());
        boolean hasData = folder.nodes().stream().anyMatch(LocalNode::hasJoined);
        launch(folder.nodes());
        if (!hasData) {
            init();
        }
        awaitReady();
        if (!isNew) {
            awaitMembers(running());
        }
        if (plan.detached()) {
            stayAtExit();
        }
    }

    private void launch(List<LocalNode> nodes) {
        nodes.forEach(this::launchUnlessEnding);
        nodes.forEach(LocalNode::awaitStart);
    }

    private synchronized void launchUnlessEnding(LocalNode node) {
        if (ending) {
            throw new BraidException(ErrorCode.CLOSED, "The cluster has been stopped.");
        }
        try {
            node.launch(launcher, plan.programs().apply(node.id));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void killAll() {
        ending = true;
        folder.nodes().forEach(LocalNode::kill);
    }

    private void stayAtExit() {
        try {
            Runtime.getRuntime().removeShutdownHook(onExit);
        } catch (IllegalStateException exiting) {
            // The hook is running, and does the same as close.
        }
    }

    private StartupWait rollCall(Duration patience) {
        return new StartupWait(this, folder.nodes(), patience);
    }

    private LocalNode node(int id) {
        return folder.node(id);
    }

    private String frontendAddress(int node, FrontendSettings frontend) {
        return frontend.listenIn(node(node).configuration())
                .map(Address::toString)
                .orElse("");
    }

    private static BraidException invalid(String message) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
