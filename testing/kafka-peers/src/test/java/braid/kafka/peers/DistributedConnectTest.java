package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.Program;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Debezium under several workers of Kafka Connect, which keep their state in Braid. */
class DistributedConnectTest extends Captures {
    private static final String ORDERS = "shop.public.orders";

    /** By the address of their REST interface. */
    private final Map<String, Program> workers = new LinkedHashMap<>();

    private final HttpClient http = HttpClient.newHttpClient();

    @Test
    void copyStaysEqualThroughTheDeathOfNodesAndOfEveryWorkerAfterRetention() throws Exception {
        postgres.execute("create table orders (id int primary key, state text)");
        prepare();
        startWorker();
        startWorker();
        Properties settings = new Properties();
        settings.load(new StringReader(Files.readString(Path.of(connector(
                "debezium.properties",
                "topic.creation.groups=kept",
                "topic.creation.kept.include=" + ORDERS,
                "topic.creation.kept.cleanup.policy=compact")))));
        await(
                "the connector",
                () -> ask("PUT", "config", json.writeValueAsString(settings)).has("name"));
        awaitTheSlot();
        postgres.execute("insert into orders select n, 'old' from generate_series(1, 100) n");
        awaitTable(ORDERS);
        changeAndCompare(1);

        nodes.kill(0);
        await("the task's worker", () -> workers.containsKey(workerOfTheTask()));
        workers.remove(workerOfTheTask()).kill();
        connect = workers.values().iterator().next();
        changeAndCompare(2);

        nodes.start(0);
        connect.kill();
        workers.clear();
        Map<String, String> positions = stateOf(kafkaServers(), "connect-offsets");
        expireEverything();
        braid.await(braid.admin().awaitReady());
        nodes.kill(1);
        assertThat(stateOf(kafkaServers(), "connect-offsets")).isNotEmpty().isEqualTo(positions);
        startWorker();
        changeAndCompare(3);
    }

    /** Each comparison is that of a new team, which reads the topic from its beginning. */
    private void changeAndCompare(int round) throws Exception {
        postgres.execute("""
                update orders set state = 'round %1$d' where id %% 7 = %1$d; delete from orders where id %% 11 = %1$d;
                insert into orders values (1000 + %1$d, 'new')""".formatted(round));
        Set<String> source = Set.copyOf(postgres.query("select row_to_json(orders) from orders"));
        await("a copy that equals the source", () -> {
            connect.requireUp();
            Set<String> copy = new HashSet<>();
            for (String event : stateOf(kafkaServers(), ORDERS).values()) {
                copy.add(json.readTree(event).get("after").toString());
            }
            return copy.equals(source)
                    && !stateOf(kafkaServers(), "connect-offsets").isEmpty();
        });
    }

    private void startWorker() throws IOException {
        int port = freePort();
        String settings = Files.readString(worker(port, OFTEN))
                .replace(
                        "offset.storage.file.filename=connect.offsets",
                        Files.readString(EXAMPLES.resolve("distributed.properties")));
        startWorker("ConnectDistributed", Files.writeString(folder.resolve(port + ".properties"), settings));
        workers.put("127.0.0.1:" + port, connect);
    }

    private String workerOfTheTask() throws Exception {
        return ask("GET", "tasks/0/status", "").path("worker_id").asText();
    }

    private JsonNode ask(String method, String path, String body) throws Exception {
        connect.requireUp();
        var request = HttpRequest.newBuilder(
                        URI.create("http://" + workers.keySet().iterator().next() + "/connectors/shop/" + path))
                .timeout(PATIENCE)
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        try {
            return json.readTree(http.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body());
        } catch (IOException stillStarting) {
            return json.missingNode();
        }
    }
}
