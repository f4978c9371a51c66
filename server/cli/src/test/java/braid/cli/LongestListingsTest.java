package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.Start;
import braid.group.GroupRouter;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.MonitorProtocol.Diagnose;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes with the least heap are taken to several documented limits together, asked for all, and restarted. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
final class LongestListingsTest {
    private static final int AT_ONCE = 64;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private LocalCluster cluster;
    private BraidClient client;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, ClusterPlan.of(3).withJavaOptions(List.of("-Xms224m", "-Xmx2g")));
        client = BraidClient.builder().servers(cluster.servers()).build();
    }

    @AfterEach
    void stop() {
        client.abort();
        cluster.close();
    }

    @Test
    void aWideFeedAFullCatalogAndAShardFullOfGroupsAreListedAndSurviveARestart() throws Exception {
        List<String> tables = IntStream.range(0, 1000)
                .mapToObj("customer_%04d_orders"::formatted)
                .toList();
        tables.forEach(name -> client.await(client.admin().createTable(name, 5000, "/", 1)));
        restartWithLeastHeap(); // It would not have admitted so many partitions.
        client.await(client.admin().createFeed("all", tables, 4096));
        List<String> prefixes =
                IntStream.range(0, 30).mapToObj(i -> i + "/" + "語".repeat(5000)).toList();
        assertThat(madeUntilFull(
                        IntStream.range(0, 20).mapToObj(i -> "wide" + i).iterator(),
                        1,
                        name -> client.admin().createFeed(name, tables.subList(0, 1), prefixes, 1)))
                .isBetween(7, 9);
        int shards = client.await(client.describe("all")).shards();
        Iterator<String> names = IntStream.iterate(1_000_000, i -> i + 1)
                .mapToObj(i -> "語".repeat(248) + i)
                .filter(name -> GroupRouter.shardOf(name, shards) == 0)
                .iterator();
        int groups = madeUntilFull(
                names, AT_ONCE, name -> client.groups().checkpoints(name, tables.get(0), Start.earliest()));
        assertThat(groups).isBetween(6000, 8000);

        assertThat(bytesOf(0, "/v1/feeds/all")).isGreaterThan(100_000_000);
        askForAll();
        IntStream.range(0, 3).forEach(cluster::kill);
        IntStream.range(0, 3).parallel().forEach(cluster::start);
        cluster.awaitReady();
        askForAll();

        List<GroupSummary> listed = client.await(client.groups().list());
        assertThat(listed.size()).isEqualTo(groups);
        client.await(client.groups().seek(listed.get(0).name(), Start.latest()));
        client.await(client.groups().drop(listed.get(0).name()));
        for (int node = 0; node < 3; node++) {
            assertThat(Files.readString(cluster.log(node))).doesNotContain("bug in Braid");
        }
    }

    private void restartWithLeastHeap() throws IOException {
        Files.writeString(cluster.folder().resolve("node.options"), "-Xmx256m\n", StandardOpenOption.APPEND);
        IntStream.range(0, 3).forEach(cluster::kill);
        IntStream.range(0, 3).parallel().forEach(cluster::start);
        cluster.awaitReady();
    }

    /** Returns how many were made before one got {@code TOO_LARGE}. */
    private int madeUntilFull(Iterator<String> names, int atOnce, Function<String, CompletableFuture<?>> make) {
        int made = 0;
        for (int tried = 0; made == tried; tried += atOnce) {
            for (CompletableFuture<?> each :
                    Stream.generate(names::next).limit(atOnce).map(make).toList()) {
                try {
                    client.await(each);
                    made++;
                } catch (BraidException refusal) {
                    assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(ErrorCode.TOO_LARGE);
                }
            }
        }
        return made;
    }

    private void askForAll() throws Exception {
        for (int node = 0; node < 3; node++) {
            for (String path : List.of(
                    "/v1/tables",
                    "/v1/feeds",
                    "/v1/feeds/wide0",
                    "/v1/groups",
                    "/v1/status",
                    "/v1/overview",
                    "/metrics")) {
                assertThat(bytesOf(node, path)).isPositive();
            }
        }
        client.await(client.call(new Diagnose()));
    }

    private long bytesOf(int node, String path) throws Exception {
        HttpRequest get = HttpRequest.newBuilder(URI.create("http://" + cluster.httpAddress(node) + path))
                .build();
        HttpResponse<InputStream> answer = http.send(get, HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream body = answer.body()) {
            assertThat(answer.statusCode()).as(path).isEqualTo(200);
            return body.transferTo(OutputStream.nullOutputStream());
        }
    }
}
