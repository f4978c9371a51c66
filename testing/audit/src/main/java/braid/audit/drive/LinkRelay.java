package braid.audit.drive;

import braid.local.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Relays all traffic between the nodes of a local cluster, so that any direction of any link can be held up. Every node
 * is advertised as {@code localhost}, which each node's own hosts file maps to another loopback address. A relay
 * therefore knows its caller by where it listens, and clients still reach the nodes directly.
 */
final class LinkRelay implements Closeable {
    private static final String DIRECT = "127.0.0.1";

    record Direction(int from, int to) {}

    private final List<ServerSocket> listeners = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private volatile Set<Direction> held = Set.of();
    private volatile boolean hasHeldUp;

    private LinkRelay() {}

    /** Founds the cluster anew, behind relays. */
    static LinkRelay between(LocalCluster cluster, Hosts hosts) throws IOException {
        LinkRelay links = new LinkRelay();
        List<Integer> nodes = cluster.running();
        nodes.forEach(cluster::kill);
        for (int from : nodes) {
            String address = String.format(Locale.ROOT, "127.0.%d.%d", 1 + from / 250, 1 + from % 250);
            hosts.setLocalhost(from, address);
            for (int to : nodes) {
                links.listen(
                        new Direction(from, to),
                        address,
                        URI.create("//" + cluster.address(to)).getPort());
            }
            advertiseByName(cluster, from);
            // A node that remembered the direct addresses would dial those first, and keep the connections.
            cluster.wipeDisk(from);
        }
        nodes.parallelStream().forEach(cluster::start);
        cluster.init();
        cluster.awaitReady();
        return links;
    }

    private static void advertiseByName(LocalCluster cluster, int node) throws IOException {
        Path file = cluster.dataDir(node).resolveSibling("braid.conf");
        List<String> lines = new ArrayList<>(Files.readAllLines(file));
        lines.replaceAll(line -> line.startsWith("cluster.founders") ? line.replace(DIRECT, "localhost") : line);
        lines.add("advertise = " + cluster.address(node).replace(DIRECT, "localhost"));
        lines.add("http.advertise = " + cluster.httpAddress(node));
        lines.add("kafka.advertise = " + cluster.kafkaAddress(node));
        Files.write(file, lines);
    }

    /**
     * For a while nothing passes in these directions, not even a close. As with TCP, what was sent arrives afterwards.
     * Returns whether anything had to wait.
     */
    boolean hold(Set<Direction> directions, long millis) {
        hasHeldUp = false;
        held = directions;
        Scene.sleep(millis);
        held = Set.of();
        return hasHeldUp;
    }

    private void listen(Direction link, String address, int port) throws IOException {
        ServerSocket listener = new ServerSocket(port, 0, InetAddress.getAllByName(address)[0]);
        listeners.add(listener);
        threads.execute(() -> {
            try {
                while (true) {
                    Socket caller = listener.accept();
                    threads.execute(() -> relay(link, caller, port));
                }
            } catch (IOException closed) {
                // The run is over.
            }
        });
    }

    private void relay(Direction link, Socket caller, int port) {
        awaitFree(link);
        try (caller;
                Socket callee = new Socket(InetAddress.getLoopbackAddress(), port)) {
            threads.execute(() -> pass(new Direction(link.to, link.from), callee, caller));
            pass(link, caller, callee);
        } catch (IOException refused) {
            // The caller sees its connection close.
        }
    }

    private void pass(Direction direction, Socket source, Socket target) {
        byte[] buffer = new byte[64 << 10];
        try (target) {
            try {
                target.setTcpNoDelay(true);
                InputStream input = source.getInputStream();
                for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
                    awaitFree(direction);
                    target.getOutputStream().write(buffer, 0, length);
                }
            } finally {
                awaitFree(direction);
            }
        } catch (IOException ended) {
            // Closing the target passes the end on.
        }
    }

    private void awaitFree(Direction direction) {
        if (held.contains(direction)) {
            hasHeldUp = true;
            Scene.await(Duration.ofDays(1), () -> !held.contains(direction));
        }
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }
}
