package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class FullDiskTest {
    private final HttpClient http = HttpClient.newHttpClient();
    private String address;

    @Test
    void httpAndTheCommandLineSayThatTheDiskIsFullAndSaveNothing(@TempDir Path folder) throws Exception {
        ClusterPlan plan = ClusterPlan.of(1).withSettings(Map.of("testing.fault.switch", "true"));
        try (LocalCluster cluster = LocalCluster.up(folder, plan)) {
            address = cluster.httpAddress(0);
            Shell shell = new Shell(cluster.address(0));
            shell.run("table", "create", "orders", "--partitions", 1).succeeded();
            shell.run("put", "orders", "key", "before").succeeded();
            String writer =
                    Shell.json(post("/writers", "").body()).get("writer").asText();
            String numbered = "/changes?number=1&writer=" + writer;
            String change = "{\"key\": \"key\", \"value\": \"after\"}";

            cluster.setDiskFull(0, true);
            awaitReadiness(503);
            shell.run("put", "orders", "key", "refused").failedWith(ErrorCode.DISK_FULL, "node 0");
            shell.run("delete", "orders", "key").failedWith(ErrorCode.DISK_FULL, "node 0");
            shell.pipe(change, "put", "orders", "--file", "-").failedWith(ErrorCode.DISK_FULL, "node 0");
            for (String path : new String[] {"/changes", numbered}) {
                HttpResponse<String> refusal = post(path, change);
                assertThat(refusal.statusCode()).as(refusal.body()).isEqualTo(503);
                assertThat(refusal.headers().firstValue("Retry-After")).isPresent();
                assertThat(refusal.body()).contains("DISK_FULL", "node 0");
            }

            cluster.setDiskFull(0, false);
            awaitReadiness(200);
            assertThat(post(numbered, change).statusCode()).isEqualTo(200);
            assertThat(shell.run("tail", "orders", "--until-now", "--json").jsonLines())
                    .extracting(line -> line.get("value").asText())
                    .containsExactly("before", "after");
        }
    }

    private HttpResponse<String> post(String path, String body) throws Exception {
        return send(request("/v1/tables/orders" + path).POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    private void awaitReadiness(int status) throws Exception {
        while (send(request("/ready")).statusCode() != status) {
            Thread.sleep(50);
        }
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("http://" + address + path));
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
