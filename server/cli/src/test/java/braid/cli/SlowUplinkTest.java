package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.host.Connection;
import braid.host.Network;
import braid.host.real.Address;
import braid.host.real.NettyLoop;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The simulated network delivers a message all at once, so this needs real sockets. */
@Timeout(240)
final class SlowUplinkTest {
    private static final int BYTES_A_MILLISECOND = 250;
    private static final int VALUE_BYTES = 1_000_000;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicLong uploaded = new AtomicLong();

    @AfterEach
    void stop() {
        threads.shutdownNow();
    }

    /** The first copy travels for many times a copy's usual life, and is refused. The second should be saved. */
    @Test
    void aLargeValueIsNotSentAgainAndAgain(@TempDir Path folder) throws IOException {
        try (ServerSocket uplink = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1));
                NettyLoop loop = new NettyLoop("laptop", Throwable::printStackTrace);
                BraidClient client = BraidClient.builder()
                        .servers(cluster.servers())
                        .loop(loop, through(loop.network(), "127.0.0.1:" + uplink.getLocalPort()))
                        .timeout(Duration.ofMinutes(2))
                        .build()) {
            threads.execute(() -> relay(uplink, Address.parse(cluster.address(0))));
            client.admin().createTable("documents", 1).join();

            client.writer().put("documents", "large", "x".repeat(VALUE_BYTES)).join();

            assertThat(uploaded.get()).isBetween((long) VALUE_BYTES, 7L * VALUE_BYTES / 2);
        }
    }

    private static Network through(Network real, String uplink) {
        return new Network() {
            @Override
            public Connection connect(String address, Connection.Listener listener) {
                return real.connect(uplink, listener);
            }

            @Override
            public void listen(String address, Function<Connection, Connection.Listener> acceptor) {
                throw new UnsupportedOperationException();
            }
        };
    }

    private void relay(ServerSocket uplink, Address node) {
        try {
            while (true) {
                Socket near = uplink.accept();
                Socket far = new Socket();
                far.connect(node.resolve());
                threads.execute(() -> copy(near, far, true));
                threads.execute(() -> copy(far, near, false));
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }

    private void copy(Socket from, Socket to, boolean slowly) {
        byte[] packet = new byte[10 * BYTES_A_MILLISECOND];
        try (to) {
            for (int bytes; (bytes = from.getInputStream().read(packet)) > 0; ) {
                if (slowly) {
                    uploaded.addAndGet(bytes);
                    Thread.sleep(bytes / BYTES_A_MILLISECOND);
                }
                to.getOutputStream().write(packet, 0, bytes);
            }
        } catch (IOException | InterruptedException ended) {
            // Closing passes the end on.
        }
    }
}
