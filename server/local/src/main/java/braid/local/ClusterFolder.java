package braid.local;

import static java.util.Objects.requireNonNull;

import braid.authority.Authority;
import braid.host.real.FolderLock;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** A cluster's files: a folder for each node, the JVM's options, and perhaps certificates. */
final class ClusterFolder {
    private static final String SECURITY = "local-security";

    final Path path;

    private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();

    ClusterFolder(Path path) throws IOException {
        this.path = path.toRealPath();
        for (int id = 0; new LocalNode(this.path, id).exists(); id++) {
            nodes.add(new LocalNode(this.path, id));
        }
    }

    List<LocalNode> nodes() {
        return List.copyOf(nodes);
    }

    LocalNode node(int id) {
        if (id < 0 || id >= nodes.size()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "There is no node " + id + "; the nodes are 0 to " + (nodes.size() - 1) + ".");
        }
        return nodes.get(id);
    }

    int firstPort() {
        return node(0).configuration().require(Settings.LISTEN).port();
    }

    Path javaOptions() {
        return path.resolve(Launcher.OPTIONS_FILE);
    }

    Authority authority() {
        return new Authority(path.resolve(SECURITY));
    }

    /** Writes the files of a new cluster. */
    void found(ClusterPlan plan) throws IOException {
        if (plan.secured()) {
            authority().provide(List.of(Ports.HOST), List.of("localhost"));
        }
        int port = plan.port() == ClusterPlan.ANY_PORT ? Ports.findFree(plan.nodes()) : plan.port();
        create(plan.nodes(), port, plan.nodes(), plan.settings());
    }

    /** Writes the files of more nodes, and returns those. */
    List<LocalNode> add(int count, IntFunction<Map<String, String>> settings) throws IOException {
        List<LocalNode> added =
                create(count, firstPort(), node(0).configuration().require(Settings.SIZE), settings);
        if (hasOneFounder()) {
            for (LocalNode node : nodes) {
                Map<String, String> own =
                        new LinkedHashMap<>(node.configuration().text());
                own.put(Settings.FOUNDERS.name(), Ports.addressesOf(Settings.foundersOf(nodes.size()), firstPort()));
                node.configure(own);
            }
        }
        return added;
    }

    /** Such a cluster takes no second node. {@link #add} lists more founders, and node 0 must then be restarted. */
    boolean hasOneFounder() {
        return node(0).configuration().require(Settings.FOUNDERS).size() == 1;
    }

    /** Returns node 0's settings but for its id and addresses. */
    Map<String, String> sharedSettings() {
        Map<String, String> settings =
                new LinkedHashMap<>(node(0).configuration().text());
        settings.remove(Settings.ID.name());
        settings.remove(Settings.DATA.name());
        settings.entrySet()
                .removeIf(line -> line.getKey().matches(".*(listen|advertise)")
                        && line.getValue().contains(":"));
        return settings;
    }

    /** Deletes what is the cluster's, and leaves the folder. */
    void clear() {
        nodes.forEach(node -> Folders.delete(node.folder()));
        Stream.of(Launcher.OPTIONS_FILE, FolderLock.FILE, SECURITY)
                .map(path::resolve)
                .forEach(Folders::delete);
    }

    private synchronized List<LocalNode> create(
            int count, int firstPort, int foundingSize, IntFunction<Map<String, String>> more) throws IOException {
        int first = nodes.size();
        Ports.requireFree(firstPort + first * Ports.PER_NODE, count * Ports.PER_NODE);
        String founders = first == 0
                ? Ports.addressesOf(Settings.foundersOf(foundingSize), firstPort)
                : requireNonNull(node(0).configuration().text().get(Settings.FOUNDERS.name()));
        for (int id = first; id < first + count; id++) {
            Map<String, String> settings = new LinkedHashMap<>();
            settings.put(Settings.ID.name(), Integer.toString(id));
            settings.put(Settings.DATA.name(), LocalNode.DATA);
            settings.put(Settings.LISTEN.name(), Ports.addressOf(id, firstPort));
            settings.put(Settings.FOUNDERS.name(), founders);
            settings.put(Settings.SIZE.name(), Integer.toString(foundingSize));
            if (authority().exists()) {
                settings.put(
                        Settings.SECURITY.name(),
                        "../" + path.relativize(authority().host(Ports.HOST).path()));
            }
            settings.putAll(more.apply(id));
            LocalNode node = new LocalNode(path, id);
            node.create(settings);
            nodes.add(node);
        }
        return nodes().subList(first, first + count);
    }
}
