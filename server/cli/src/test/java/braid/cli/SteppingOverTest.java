package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.local.Tools;
import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A team whose consumer fails on one change gets past it, from the command line and over HTTP. */
class SteppingOverTest {
    private static LocalCluster cluster;
    private static Shell shell;

    @BeforeAll
    static void writeOneBadChangeAmongGoodOnes(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, ClusterPlan.of(1));
        shell = new Shell(cluster.servers());
        shell.run("table", "create", "orders", "--partitions", 4, "--streams", 1)
                .succeeded();
        for (String value : List.of("first", "bad", "third", "fourth")) {
            shell.run("put", "orders", "key-" + value, value).succeeded();
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aGroupStepsOverTheChangeAfterItsCheckpoint() {
        shell.run("tail", "orders", "--group", "search", "--join", "--from", "earliest", "--limit", 1)
                .succeeded();
        JsonNode group =
                shell.run("group", "show", "search", "--json").jsonLines().get(0);
        JsonNode bad = shell.run(
                        "tail",
                        "orders",
                        "--from",
                        group.at("/streams/0/cursor").asText(),
                        "--limit",
                        1,
                        "--json")
                .jsonLines()
                .get(0);

        assertThat(shell.run(
                                "group",
                                "seek",
                                "search",
                                "--to",
                                bad.get("cursor").asText(),
                                "--force")
                        .succeeded())
                .containsPattern("all +3 +2");
        assertThat(shell.run("tail", "orders", "--group", "search", "--until-now")
                        .succeeded())
                .contains("third", "fourth")
                .hasLineCount(2);
        shell.run("group", "seek", "search").failedWith(ErrorCode.INVALID_ARGUMENT, "a start or an offset");
    }

    @Test
    void aLibrdkafkaGroupResumesWhereEachInterfaceMovesIt() throws Exception {
        assumeTrue(Tools.has("kcat"));
        assertThat(consume()).containsExactly("first", "bad", "third", "fourth");

        shell.run("group", "seek", "billing", "--stream", 0, "--offset", 2, "--force")
                .succeeded();
        assertThat(consume()).containsExactly("third", "fourth");

        String first = shell.run("tail", "orders", "--stream", 0, "--until-now", "--json")
                .jsonLines()
                .get(0)
                .get("cursor")
                .asText();
        JsonNode moved = Shell.json(seek("{\"to\": \"" + first + "\"}").body());
        assertThat(moved.at("/after/streams/0/offset").asLong()).isEqualTo(1);
        assertThat(seek("{\"to\": \"latest\", \"preview\": true}").body()).contains("\"applied\":false");
        assertThat(seek("{\"stream\": 0, \"offset\": 5}").statusCode()).isEqualTo(400);
        assertThat(consume()).containsExactly("bad", "third", "fourth");
    }

    private static HttpResponse<String> seek(String body) throws IOException, InterruptedException {
        URI uri = URI.create("http://" + cluster.httpAddress(0) + "/v1/groups/billing/seek");
        return HttpClient.newHttpClient()
                .send(
                        HttpRequest.newBuilder(uri)
                                .POST(BodyPublishers.ofString(body))
                                .build(),
                        BodyHandlers.ofString());
    }

    /** Reads to the end as the group {@code billing}, commits, and leaves. */
    private static List<String> consume() throws IOException, InterruptedException {
        Process kcat = new ProcessBuilder(
                        "kcat",
                        "-qe",
                        "-b",
                        cluster.kafkaAddress(0),
                        "-Xauto.offset.reset=earliest",
                        "-G",
                        "billing",
                        "orders")
                .redirectErrorStream(true)
                .start();
        String values = new String(kcat.getInputStream().readAllBytes(), UTF_8);
        assertThat(kcat.waitFor()).as(values).isZero();
        return values.lines().toList();
    }
}
