package braid.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import braid.host.real.Address;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.BufferedReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The frontends' limits in docs/security.md. Each refusal comes before the caller has sent all that it announced. */
@Timeout(120)
final class LimitsTest {
    private static final int CONNECTIONS = 16;
    private static final String HEALTH = "GET /health HTTP/1.1\r\nHost: localhost\r\n";

    private final List<Socket> sockets = new ArrayList<>();
    private LocalCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, ClusterPlan.of(1).withSettings(Map.of("max.connections", "" + CONNECTIONS)));
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        cluster.close();
    }

    @Test
    void theHttpFrontendRefusesLongHeadersLargeBodiesAndTooManyConnections() throws IOException {
        assertThat(statusOf(HEALTH + "Padding: " + "x".repeat(32 << 10) + "\r\n"))
                .contains("431");
        assertThat(statusOf("POST /v1/tables/orders/changes HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
                        + ((16 << 20) + 1) + "\r\n"))
                .contains("413");

        List<String> statuses = new ArrayList<>();
        for (int i = 0; i <= CONNECTIONS; i++) {
            statuses.add(statusOf("GET /v1/tables HTTP/1.1\r\nHost: localhost\r\n"));
        }
        assertThat(statuses.subList(0, CONNECTIONS - 2)).allMatch(status -> status.contains("200"));
        assertThat(statuses.get(CONNECTIONS)).contains("429");
    }

    @Test
    void theKafkaFrontendClosesOnALargeFrameAndOnTooManyConnections() throws IOException {
        Socket large = connect(cluster.kafkaAddress(0));
        new DataOutputStream(large.getOutputStream()).writeInt((100 << 20) + 1);
        assertThat(large.getInputStream().read()).isNegative();
        Socket largeForNoWrite = connect(cluster.kafkaAddress(0));
        // A length of 8 MiB and one byte, then the key of Metadata.
        largeForNoWrite.getOutputStream().write(new byte[] {0, (byte) 0x80, 0, 1, 0, 3});
        assertThat(largeForNoWrite.getInputStream().read()).isNegative();

        for (int i = 0; i < CONNECTIONS; i++) {
            Socket socket = connect(cluster.kafkaAddress(0));
            // The length, then ApiVersions in version 0, a correlation id, and an empty client id.
            socket.getOutputStream().write(new byte[] {0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, 0, 0});
            assertThat(socket.getInputStream().read()).isNotNegative();
        }
        assertThat(connect(cluster.kafkaAddress(0)).getInputStream().read()).isNegative();
    }

    private String statusOf(String head) throws IOException {
        Socket socket = connect(cluster.httpAddress(0));
        socket.getOutputStream().write((head + "\r\n").getBytes(ISO_8859_1));
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1)).readLine();
    }

    private Socket connect(String address) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.connect(Address.parse(address).resolve());
        return socket;
    }
}
