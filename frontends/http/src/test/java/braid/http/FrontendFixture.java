package braid.http;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes for a class of tests, and a table with four streams for each test. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FrontendFixture {
    static final String FRIEND = "http://friend.test";

    Path folder;
    LocalCluster cluster;
    Curl curl;
    String table;
    /** The path to which the table's changes are written, and from which they are read. */
    String changes;

    private int tables;

    Map<String, String> settings() {
        return Map.of("http.origins", FRIEND);
    }

    ClusterPlan plan() {
        return ClusterPlan.of(3).withSettings(settings()).withJavaOptions(javaOptions());
    }

    /** Returns where the tests send their requests. */
    Curl entrance() throws Exception {
        return node(0);
    }

    List<String> javaOptions() {
        return List.of();
    }

    @BeforeAll
    void up(@TempDir Path temporary) throws Exception {
        folder = temporary;
        cluster = LocalCluster.up(folder.resolve("cluster"), plan());
        curl = entrance();
    }

    @AfterAll
    void down() {
        cluster.close();
    }

    @BeforeEach
    void createTable() {
        table = "t" + tables++;
        changes = "/v1/tables/" + table + "/changes";
        curl.post("/v1/tables", "{\"name\": \"" + table + "\", \"partitions\": 100, \"streams\": 4}")
                .ok();
    }

    Curl node(int id) {
        return new Curl(cluster.httpAddress(id));
    }

    /** Returns the value of every change in the table. */
    List<String> saved() {
        return values(curl.get(changes + "?until_now=true&limit=100000").ok());
    }

    /** Returns puts of the numbers in a range, spread over fifty keys. */
    static String lines(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(i -> "{\"key\":\"k" + i % 50 + "\",\"value\":\"" + i + "\"}\n")
                .collect(Collectors.joining());
    }

    static List<String> numbers(int from, int to) {
        return IntStream.range(from, to).mapToObj(Integer::toString).toList();
    }

    static List<String> values(JsonNode page) {
        return StreamSupport.stream(page.get("changes").spliterator(), false)
                .map(change -> change.get("value").asText())
                .toList();
    }
}
