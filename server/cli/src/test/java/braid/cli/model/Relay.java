package braid.cli.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** The network between the nodes and the database, which can be slow, and can break after a number of bytes. */
final class Relay implements AutoCloseable {
    /** A connection is silent before it ends, so that the node deals with all that it has got. */
    static final int SILENCE_MILLIS = 700;

    private static final long NEVER = Long.MAX_VALUE;

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final AtomicLong bytesLeft = new AtomicLong(NEVER);
    private final int databasePort;

    private volatile String cue = "";

    /** Holds up what the nodes send, such as the commit of a marker. */
    volatile int delayMillis;

    Relay(int databasePort) throws IOException {
        this.databasePort = databasePort;
        threads.execute(this::accept);
    }

    int port() {
        return listener.getLocalPort();
    }

    /** Passes this many more bytes once the database has sent some text, and then ends every connection until it is mended. */
    void breakAfter(String text, long bytes) {
        cue = text;
        bytesLeft.set(bytes);
    }

    boolean isBroken() {
        return bytesLeft.get() < 0;
    }

    void mend() {
        bytesLeft.set(NEVER);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        threads.shutdownNow();
    }

    private void accept() {
        while (!listener.isClosed()) {
            try {
                Socket node = listener.accept();
                threads.execute(() -> link(node));
            } catch (IOException closed) {
                return;
            }
        }
    }

    private void link(Socket node) {
        sockets.add(node);
        try (node;
                Socket database = new Socket(InetAddress.getLoopbackAddress(), databasePort)) {
            threads.execute(() -> carry(database, node, true));
            carry(node, database, false);
        } catch (IOException down) {
            // The node sees its connection end, as it would without a relay.
        } finally {
            sockets.remove(node);
        }
    }

    private void carry(Socket from, Socket to, boolean counts) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            InputStream in = from.getInputStream();
            byte[] bytes = new byte[16 << 10];
            for (int count = in.read(bytes); count > 0; count = in.read(bytes)) {
                Thread.sleep(counts ? 0 : delayMillis);
                int allowed = counts ? allowedOf(bytes, count) : count;
                to.getOutputStream().write(bytes, 0, allowed);
                if (allowed < count) {
                    Thread.sleep(SILENCE_MILLIS);
                    return;
                }
            }
        } catch (IOException | InterruptedException ended) {
            // Both ends are closed.
        }
    }

    private int allowedOf(byte[] bytes, int count) {
        if (!cue.isEmpty() && !new String(bytes, 0, count, ISO_8859_1).contains(cue)) {
            return count;
        }
        cue = "";
        return (int) Math.max(0, Math.min(count, bytesLeft.getAndAdd(-count)));
    }
}
