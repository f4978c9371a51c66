package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.Feed;
import braid.protocol.MonitorProtocol.Diagnose;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Nodes with the least heap for a class of tests. After each test they must all be up, and serve every protocol. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SmallHeapFixture {
    static final String TABLE = "orders";

    private static final String HEALTHY = "healthy";

    private final List<RawSocket> sockets = new ArrayList<>();
    private HttpClient http;
    private String token;
    LocalCluster cluster;
    BraidClient client;
    Feed table;

    @BeforeAll
    void start(@TempDir Path folder) throws GeneralSecurityException, IOException {
        // The nodes get socket threads, as on a large machine, whatever this one has.
        List<String> options = List.of("-Xms224m", "-Xmx256m", "-XX:ActiveProcessorCount=6");
        cluster = LocalCluster.up(
                folder, ClusterPlan.of(3).withJavaOptions(options).withSecurity(isSecured()));
        http = HttpClient.newBuilder()
                .sslContext(
                        isSecured()
                                ? HttpSecurityTest.contextTrusting(
                                        cluster.authority().ca())
                                : SSLContext.getDefault())
                .build();
        token = cluster.credentials().token();
        client = BraidClient.builder()
                .servers(cluster.address(0))
                .credentials(cluster.credentials())
                .build();
        table = client.await(client.admin().createTable(TABLE, 100, "/", 4));
        client.await(client.admin().createTable(HEALTHY, 100, "", 1));
    }

    /** So that one failure does not hide the others. */
    @BeforeEach
    void restartDeadNodes() {
        IntStream.range(0, cluster.size())
                .filter(node -> !cluster.running().contains(node))
                .forEach(cluster::start);
        cluster.awaitReady();
    }

    @AfterEach
    void stillServes() throws Exception {
        try {
            assertAllUp();
            assertServesEveryProtocol();
            assertNoInternalErrors();
        } catch (IOException hungUp) {
            throw new IOException("The log of node 0 says:\n" + Files.readString(cluster.log(0)), hungUp);
        } finally {
            closeKept();
        }
    }

    @AfterAll
    void stop() {
        client.abort();
        cluster.close();
    }

    boolean isSecured() {
        return false;
    }

    RawSocket greet(int node) throws IOException {
        return connect(cluster.address(node)).greet(token);
    }

    RawSocket kafka(int node) throws IOException {
        RawSocket raw = connect(cluster.kafkaAddress(node));
        return isSecured() ? raw.logIn(token) : raw;
    }

    HttpResponse<String> get(int node, String path) throws IOException, InterruptedException {
        return http.send(request(node, path).build(), HttpResponse.BodyHandlers.ofString());
    }

    /** Calls each listing and status request of each protocol on each node. */
    void listEverything() throws IOException, InterruptedException {
        client.await(client.call(new Diagnose()));
        for (int node = 0; node < cluster.size(); node++) {
            for (String path : List.of(
                    "/v1/status",
                    "/v1/tables",
                    "/v1/feeds",
                    "/v1/groups",
                    "/v1/writers",
                    "/v1/sources",
                    "/v1/overview",
                    "/metrics")) {
                HttpResponse<String> answer = get(node, path);
                while (answer.statusCode() == 429 || answer.statusCode() == 503) {
                    Thread.sleep(100);
                    answer = get(node, path);
                }
                assertThat(answer.statusCode()).as(answer::body).isEqualTo(200);
            }
            try (RawSocket raw = kafka(node)) {
                raw.callKafka(new ListGroupsRequestData(), 4);
                raw.callKafka(new MetadataRequestData().setTopics(null), 9);
            }
        }
    }

    /** Checks the nodes first, since a start clears their counts. */
    void restartAll() throws IOException, InterruptedException {
        assertAllUp();
        assertNoInternalErrors();
        IntStream.range(0, cluster.size()).forEach(cluster::kill);
        restartDeadNodes();
    }

    /** Runs jobs side by side. A node that has ended is reported before what that did to them. */
    <T> List<T> allAtOnce(List<Callable<T>> jobs) throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            List<Future<T>> outcomes = threads.invokeAll(jobs);
            assertAllUp();
            List<T> results = new ArrayList<>();
            for (Future<T> outcome : outcomes) {
                results.add(outcome.get());
            }
            return results;
        } finally {
            threads.shutdownNow();
        }
    }

    /** Keeps a connection open until the test has ended, and the node has served others beside it. */
    RawSocket keep(RawSocket socket) {
        sockets.add(socket);
        return socket;
    }

    void closeKept() throws IOException {
        for (RawSocket socket : sockets) {
            socket.close();
        }
        sockets.clear();
    }

    static ProduceRequestData produceOf(String topic, Compression codec, byte[] value) {
        var records = MemoryRecords.withRecords(codec, new SimpleRecord("k".getBytes(UTF_8), value));
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
        return request;
    }

    static short errorOf(Object produced) {
        return ((ProduceResponseData) produced)
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .get(0)
                .errorCode();
    }

    RawSocket connect(String address) throws IOException {
        return new RawSocket(isSecured() ? http.sslContext().getSocketFactory().createSocket() : new Socket(), address);
    }

    private HttpRequest.Builder request(int node, String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create((isSecured() ? "https://" : "http://") + cluster.httpAddress(node) + path))
                .version(HttpClient.Version.HTTP_1_1);
        return isSecured() ? request.header("Authorization", "Bearer " + token) : request;
    }

    void assertAllUp() throws IOException {
        for (int node = 0; node < cluster.size(); node++) {
            assertThat(cluster.running())
                    .as(Files.readString(cluster.log(node)))
                    .contains(node);
        }
    }

    private void assertNoInternalErrors() throws IOException, InterruptedException {
        for (int node = 0; node < cluster.size(); node++) {
            assertThat(get(node, "/metrics")
                            .body()
                            .lines()
                            .filter(line -> line.startsWith("braid_internal_errors_total")))
                    .as(Files.readString(cluster.log(node)))
                    .singleElement()
                    .asString()
                    .endsWith(" 0.0");
        }
    }

    /** Writes a large value through each port of node 0, and reads all three back. */
    private void assertServesEveryProtocol() throws IOException, InterruptedException {
        String value = "v".repeat(500_000);
        try (Reader reader = client.reader(
                        ReadOptions.feed(HEALTHY).from(Start.latest()).via(cluster.address(0)));
                RawSocket kafka = kafka(0)) {
            client.await(client.writer().put(HEALTHY, "k", value));
            assertThat(errorOf(kafka.callKafka(produceOf(HEALTHY, Compression.NONE, value.getBytes(UTF_8)), 9)))
                    .isZero();
            HttpRequest post = request(0, "/v1/tables/" + HEALTHY + "/changes")
                    .POST(HttpRequest.BodyPublishers.ofString("{\"key\": \"k\", \"value\": \"" + value + "\"}"))
                    .build();
            HttpResponse<String> answer = http.send(post, HttpResponse.BodyHandlers.ofString());
            assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
            for (int changes = 0; changes < 3; ) {
                var batch = reader.poll(Duration.ofSeconds(60));
                assertThat(batch).isNotNull();
                changes += batch.page().changes();
            }
        }
    }
}
