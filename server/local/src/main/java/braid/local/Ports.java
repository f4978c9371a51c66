package braid.local;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import braid.host.real.Address;
import braid.host.real.Sockets;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The loopback ports of a cluster: three for each node, in a row. */
public final class Ports {
    static final String HOST = "127.0.0.1";
    static final int PER_NODE = 3;

    /** Below the range from which systems draw the ports of outgoing connections, which could take a dead node's. */
    private static final int LEAST_DRAWN = 13_000;

    private static final int MOST_DRAWN = 32_767;
    private static final int DRAWS = 100;
    private static final int SPARE_NODES = 16;

    /** A locked byte for each drawn port. Nodes bind theirs only later, and a killed node's lie free meanwhile. */
    private static @Nullable FileChannel reservations;

    private Ports() {}

    static String addressOf(int node, int firstPort) {
        return HOST + ":" + (firstPort + node * PER_NODE);
    }

    /** Returns the addresses of the first nodes, in the form that a client takes. */
    static String addressesOf(int nodes, int firstPort) {
        return IntStream.range(0, nodes)
                .mapToObj(node -> addressOf(node, firstPort))
                .collect(Collectors.joining(","));
    }

    /** Returns a port for a program that runs beside a cluster, and binds it only later. */
    public static int reserveOne() throws IOException {
        return draw(1);
    }

    /**
     * Returns the first of enough free ports for these nodes, and for a few that may be added. No other process of
     * this user draws them while this one lives.
     */
    static int findFree(int nodes) throws IOException {
        return draw((nodes + SPARE_NODES) * PER_NODE);
    }

    private static int draw(int count) throws IOException {
        for (int draw = 1; ; draw++) {
            int first = ThreadLocalRandom.current().nextInt(LEAST_DRAWN, MOST_DRAWN - count);
            try {
                reserve(first, count);
                requireFree(first, count);
                return first;
            } catch (BraidException taken) {
                if (draw == DRAWS) {
                    throw taken;
                }
            }
        }
    }

    private static synchronized void reserve(int first, int count) throws IOException {
        if (reservations == null) {
            String name = "braid-ports-" + System.getProperty("user.name");
            reservations = FileChannel.open(
                    Path.of(System.getProperty("java.io.tmpdir"), name), CREATE, WRITE, NOFOLLOW_LINKS);
        }
        try {
            if (reservations.tryLock(first, count, false) != null) {
                return;
            }
        } catch (OverlappingFileLockException ours) {
            // Another cluster of this process has some of them.
        }
        throw new BraidException(ErrorCode.PORT_IN_USE, "Other local clusters hold the ports. Name some with --port.");
    }

    static void requireFree(int first, int count) {
        if (first < 1 || first > 65_536 - count) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The nodes need " + count + " ports in a row, so the first must be from 1 to " + (65_536 - count)
                            + ", not " + first + ".");
        }
        for (int port = first; port < first + count; port++) {
            Address address = new Address(HOST, port);
            // It does not listen, since a child process that is just starting keeps a copy open for a moment.
            try (Socket probe = new Socket()) {
                probe.setReuseAddress(true);
                probe.bind(address.resolve());
            } catch (IOException e) {
                throw Sockets.cannotListen(address, e);
            }
        }
    }
}
