package braid.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.BraidClient;
import braid.host.real.Address;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.link.LinkProtocol.Ping;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.GetTicket;
import braid.wire.Message;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Who can keep whom out of a port. */
@Timeout(240)
final class PlacesTest {
    private static final int CONNECTIONS = 32;

    private final List<Socket> sockets = new ArrayList<>();
    private LocalCluster cluster;

    @TempDir
    Path folder;

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        cluster.close();
    }

    @Test
    void clientsAtTheLimitLeaveRoomForTheNodesOwnFrontends() throws IOException {
        start(false);
        Message answer;
        do {
            RawSocket client = RawSocket.greeting(cluster.address(0));
            sockets.add(client.socket);
            client.send(1, new GetTicket());
            do {
                answer = client.next().message();
            } while (answer instanceof Hello || answer instanceof Ping);
        } while (!(answer instanceof Failure));
        assertThat(((Failure) answer).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(sockets).hasSizeLessThanOrEqualTo(CONNECTIONS + 1);

        Socket http = keep(new Socket(), cluster.httpAddress(0));
        send(http, "GET /v1/tables HTTP/1.1\r\nHost: localhost");
        assertThat(statusOf(http)).contains("200");
    }

    @Test
    void strangersMakeWayForThoseWithAToken() throws Exception {
        start(true);
        for (String port : List.of(cluster.address(0), cluster.httpAddress(0), cluster.kafkaAddress(0))) {
            for (int i = 0; i < 400; i++) {
                keep(new Socket(), port);
            }
        }

        Socket http = connectWithTls(cluster.httpAddress(0));
        send(
                http,
                "GET /v1/tables HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                        + cluster.credentials().token());
        assertThat(statusOf(http)).contains("200");

        Socket kafka = connectWithTls(cluster.kafkaAddress(0));
        // The length, then ApiVersions in version 0, a correlation id, and an empty client id.
        kafka.getOutputStream().write(new byte[] {0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, 0, 0});
        assertThat(kafka.getInputStream().read()).isNotNegative();

        try (BraidClient client = BraidClient.builder()
                .servers(cluster.address(0))
                .credentials(cluster.credentials())
                .build()) {
            assertThat(client.await(client.admin().status()).nodes()).hasSize(1);
        }
    }

    @Test
    void aStrangerThatTakesNoAnswersIsClosedInTime() throws Exception {
        start(true);
        Socket stranger = connectAndLetAnswersPileUp();

        // Reading would free the node's answer, so only a write can show that it has hung up. These make no request.
        assertThatThrownBy(() -> {
                    while (true) {
                        stranger.getOutputStream().write('\n');
                        Thread.sleep(500);
                    }
                })
                .isInstanceOf(IOException.class);
    }

    /** A node that is slow with its first answers has too many requests waiting, and hangs up. Then this begins again. */
    private Socket connectAndLetAnswersPileUp() throws Exception {
        while (true) {
            Socket stranger = connectWithTls(cluster.httpAddress(0));
            try {
                for (int i = 0; i < 120; i++) {
                    send(stranger, "GET /v1/openapi.json HTTP/1.1\r\nHost: localhost");
                    Thread.sleep(20);
                }
                return stranger;
            } catch (SocketException hungUp) {
                stranger.close();
            }
        }
    }

    private void start(boolean secure) {
        cluster = LocalCluster.up(
                folder,
                ClusterPlan.of(1).withSecurity(secure).withSettings(Map.of("max.connections", "" + CONNECTIONS)));
    }

    private Socket connectWithTls(String address) throws Exception {
        return keep(
                HttpSecurityTest.contextTrusting(cluster.authority().ca())
                        .getSocketFactory()
                        .createSocket(),
                address);
    }

    private Socket keep(Socket socket, String address) throws IOException {
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.setReceiveBufferSize(4096);
        socket.connect(Address.parse(address).resolve());
        return socket;
    }

    private static void send(Socket socket, String head) throws IOException {
        socket.getOutputStream().write((head + "\r\n\r\n").getBytes(ISO_8859_1));
    }

    private static String statusOf(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1)).readLine();
    }
}
