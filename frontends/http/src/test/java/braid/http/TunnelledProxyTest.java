package braid.http;

import braid.host.real.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AfterAll;

/** The same, with a tunnel between nginx and the node. Like most, it passes a reset on as an orderly close. */
@SuppressWarnings("NullAway.Init") // Set before all tests.
final class TunnelledProxyTest extends ProxyTest {
    private ServerSocket tunnel;

    @Override
    Nginx startProxy() throws Exception {
        tunnel = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Address node = Address.parse(cluster.httpAddress(0));
        inBackground(() -> {
            try {
                while (true) {
                    Socket near = tunnel.accept();
                    inBackground(() -> join(near, node));
                }
            } catch (IOException closed) {
                // The tests are over.
            }
        });
        return Nginx.before("http://127.0.0.1:" + tunnel.getLocalPort(), folder);
    }

    @AfterAll
    void closeTunnel() throws IOException {
        if (tunnel != null) {
            tunnel.close();
        }
    }

    private static void inBackground(Runnable task) {
        Thread thread = new Thread(task, "tunnel");
        thread.setDaemon(true);
        thread.start();
    }

    private static void join(Socket near, Address node) {
        try (near;
                Socket far = new Socket()) {
            far.connect(node.resolve());
            inBackground(() -> copy(near, far));
            copy(far, near);
        } catch (IOException down) {
            // nginx sees its connection end.
        }
    }

    private static void copy(Socket from, Socket to) {
        try (to) {
            from.getInputStream().transferTo(to.getOutputStream());
        } catch (IOException reset) {
            // The other side is closed as if nothing had gone wrong.
        }
    }
}
