package braid.local;

import braid.host.real.Address;
import braid.host.real.Sockets;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** The loopback ports of a cluster: three for each node, in a row. */
final class Ports {
    static final String HOST = "127.0.0.1";
    static final int PER_NODE = 3;

    /** Below the range from which systems draw the ports of outgoing connections, which could take a dead node's. */
    private static final int LEAST_DRAWN = 13_000;

    private static final int MOST_DRAWN = 32_767;
    private static final int DRAWS = 100;
    private static final int SPARE_NODES = 16;

    private Ports() {}

    /** Returns the first of enough free ports for these nodes, and for a few that may be added. */
    static int findFree(int nodes) {
        int count = (nodes + SPARE_NODES) * PER_NODE;
        for (int draw = 1; ; draw++) {
            int first = ThreadLocalRandom.current().nextInt(LEAST_DRAWN, MOST_DRAWN - count);
            try {
                requireFree(first, count);
                return first;
            } catch (BraidException taken) {
                if (draw == DRAWS) {
                    throw taken;
                }
            }
        }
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
            try (ServerSocket probe = new ServerSocket()) {
                probe.setReuseAddress(true);
                probe.bind(address.resolve());
            } catch (IOException e) {
                throw Sockets.cannotListen(address, e);
            }
        }
    }
}
