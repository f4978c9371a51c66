package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.host.real.Address;
import braid.host.tls.Credentials;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Position;
import braid.model.Right;
import braid.model.View;
import braid.protocol.MonitorProtocol.Diagnose;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One token takes all that it can of a small node, and another is still served. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class NeighboursTest {
    private static final int CONNECTIONS = 50;
    private static final int SUBSCRIPTIONS = 8192;
    private static final String FOLLOW = "GET /v1/tables/orders/changes?from=earliest&format=lines HTTP/1.1\r\n";

    private final List<AutoCloseable> open = new ArrayList<>();
    private LocalCluster cluster;
    private BraidClient admin;
    private SSLContext tls;
    private Feed orders;
    private String greedy;
    private String healthy;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException, GeneralSecurityException {
        cluster = LocalCluster.up(
                folder,
                ClusterPlan.of(1)
                        .withSecurity(true)
                        .withSettings(Map.of("max.connections", "" + CONNECTIONS))
                        .withJavaOptions(List.of("-Xms224m", "-Xmx256m")));
        admin = connect(cluster.credentials().token());
        orders = admin.await(admin.admin().createTable("orders", SUBSCRIPTIONS));
        greedy = admin.await(admin.tokens().create("greedy", "a", List.of(new Right(Right.Level.ADMIN, "orders"))));
        healthy = admin.await(admin.tokens().create("healthy", "b", List.of(new Right(Right.Level.ADMIN, "orders"))));
        tls = HttpSecurityTest.contextTrusting(cluster.authority().ca());
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : open) {
            each.close();
        }
        cluster.close();
    }

    @Test
    void oneTokenCannotTakeAllOfTheHttpReaders() throws IOException {
        List<String> answers = new ArrayList<>();
        for (int i = 0; i <= CONNECTIONS * 4 / 5; i++) {
            answers.add(linesOf(request(FOLLOW, greedy)).readLine());
        }
        assertThat(answers.remove(answers.size() - 1)).contains("429");
        assertThat(answers).containsOnly("HTTP/1.1 200 OK");
        assertThat(admin.await(admin.call(new Diagnose())).findings()).anySatisfy(finding -> {
            assertThat(finding.subject()).isEqualTo("token greedy");
            assertThat(finding.cause()).containsPattern("has 4\\d connections");
        });

        assertHealthyWritesAndReadsOverHttp();
    }

    @Test
    void stalledUploadsDoNotKeepOutASmallWrite() throws IOException {
        for (int i = 0; i < 8; i++) {
            Socket upload = request("POST /v1/tables/orders/changes HTTP/1.1\r\nContent-Length: 16000000\r\n", greedy);
            try {
                upload.getOutputStream().write(new byte[15_000_000]);
            } catch (IOException closedByTheNode) {
                // As the node's memory fills, it closes some.
            }
        }

        assertHealthyWritesAndReadsOverHttp();
    }

    @Test
    void oneTokenCannotTakeAllOfTheSubscriptions() {
        List<Cursor> everyPartition = IntStream.range(0, SUBSCRIPTIONS)
                .mapToObj(partition -> new Cursor(orders.identity(), View.partition(partition), Position.START, 0))
                .toList();
        Reader flood = connect(greedy).reader(ReadOptions.feed("orders").from(Start.after(everyPartition)));
        while (flood.obstacle() == null) {
            var unused = flood.poll(Duration.ofMillis(100));
        }
        assertThat(flood.obstacle().code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(flood.obstacle()).hasMessageContaining("Token 'greedy' has 6554 subscriptions");

        BraidClient other = connect(healthy);
        other.await(other.writer().put("orders", "order-1", "placed"));
        Reader reader = other.reader(ReadOptions.feed("orders").untilNow());
        List<String> values = new ArrayList<>();
        while (!reader.isFinished()) {
            var batch = reader.poll(Duration.ofMillis(100));
            if (batch != null) {
                batch.forEach(change -> values.add(change.valueText()));
            }
        }
        assertThat(values).containsExactly("placed");
    }

    private void assertHealthyWritesAndReadsOverHttp() throws IOException {
        BufferedReader events = linesOf(request(FOLLOW, healthy));
        String change = "{\"key\": \"order-1\", \"value\": \"placed\"}";
        Socket write = request(
                "POST /v1/tables/orders/changes HTTP/1.1\r\nContent-Length: " + change.length() + "\r\n", healthy);
        write.getOutputStream().write(change.getBytes(UTF_8));

        assertThat(linesOf(write).readLine()).contains("200");
        assertThat(events.lines().filter(line -> line.contains("order-1")).findFirst())
                .isPresent();
    }

    private Socket request(String head, String token) throws IOException {
        Address node = Address.parse(cluster.httpAddress(0));
        Socket socket = tls.getSocketFactory().createSocket(node.host(), node.port());
        open.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream()
                .write((head + "Host: localhost\r\nAuthorization: Bearer " + token + "\r\n\r\n").getBytes(UTF_8));
        return socket;
    }

    private static BufferedReader linesOf(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    private BraidClient connect(String token) {
        BraidClient client = BraidClient.builder()
                .servers(cluster.servers())
                .credentials(Credentials.of(cluster.authority().ca(), token))
                .build();
        open.add(client::abort);
        return client;
    }
}
