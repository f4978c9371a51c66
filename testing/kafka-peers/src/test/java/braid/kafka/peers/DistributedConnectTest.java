package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Debezium under several workers of Kafka Connect, which keep their state in Braid. */
class DistributedConnectTest extends DebeziumFixture {
    private static final String STOCK = "shop.public.stock";

    /** By the address of their REST interface. */
    private final Map<String, Program> workers = new LinkedHashMap<>();

    private final HttpClient http = HttpClient.newHttpClient();

    @Test
    void copyStaysEqualThroughTheDeathOfANodeAndOfEveryWorkerAfterRetention() throws Exception {
        postgres.execute("""
                create table orders (id int primary key, state text);
                insert into orders select n, 'old' from generate_series(1, 100) n;
                create table stock (id int primary key); insert into stock select generate_series(1, 50)""");
        startWorker();
        startWorker();
        configure(
                "debezium.properties",
                "database.port=" + postgres.port,
                "topic.creation.groups=kept",
                "topic.creation.kept.include=" + STOCK,
                "topic.creation.kept.cleanup.policy=compact");
        await("the workers", () -> ask("GET", "/connectors").isArray());
        await(
                "the connector",
                () -> start(new ProcessBuilder("sh", example("add-connector.sh").toString(), anyWorker()))
                                .awaitExit()
                        == 0);
        awaitTable(ORDERS);
        awaitTable("shop.notifications");
        Program replica = startReplica();
        changeAndAwait(replica, 1);

        nodes.kill(0);
        await("the task's worker", () -> workers.containsKey(workerOfTheTask()));
        workers.remove(workerOfTheTask()).kill();
        connect = workers.values().iterator().next();
        String lsn = postgres.query("select pg_current_wal_lsn()").get(0);
        changeAndAwait(replica, 2);
        awaitStoredPosition(lsn);

        nodes.start(0);
        connect.kill();
        workers.clear();
        expireEverything();
        braid.await(braid.admin().awaitReady());
        nodes.kill(1);
        startWorker();
        changeAndAwait(replica, 3);

        assertThat(stateOf(kafkaServers(), ORDERS).values())
                .as("what came after the retention")
                .isNotEmpty()
                .noneMatch(event -> event.contains("\"op\":\"r\""));
        Set<String> stock = Set.copyOf(postgres.query("select row_to_json(stock) from stock"));
        await(
                "all the stock for a late team",
                () -> stateOf(kafkaServers(), STOCK).keySet().equals(stock));

        // The manual's way to a new snapshot.
        replica.process().destroy();
        ask("PUT", "/connectors/shop/stop");
        await(
                "the slot's release",
                () -> postgres.query("select 1 from pg_replication_slots where active")
                        .isEmpty());
        await(
                "the position's end",
                () -> ask("DELETE", "/connectors/shop/offsets").toString().contains("reset successfully"));
        postgres.query("select pg_drop_replication_slot('debezium')");
        ask("PUT", "/connectors/shop/resume");
        int rows = postgres.query("select id from orders").size();
        await(
                "the new snapshot",
                () -> stateOf(kafkaServers(), ORDERS).values().stream()
                                .filter(event -> event.contains("\"op\":\"r\""))
                                .count()
                        == rows);
    }

    private void changeAndAwait(Program replica, int round) throws Exception {
        postgres.execute("""
                update orders set state = 'round %1$d' where id %% 7 = %1$d; delete from orders where id %% 11 = %1$d;
                insert into orders values (1000 + %1$d, 'new'); delete from stock where id %% 5 = %1$d""".formatted(round));
        awaitEqualRows(replica);
    }

    private void startWorker() throws IOException {
        String address = "127.0.0.1:" + freePort();
        Path settings = configure(
                "worker.properties",
                "bootstrap.servers=" + kafkaServers(),
                "listeners=http://" + address,
                "plugin.discovery=service_load",
                "offset.flush.interval.ms=" + OFTEN.toMillis());
        String distributed = Files.readString(settings)
                .replace(
                        "offset.storage.file.filename=connect.offsets",
                        Files.readString(example("distributed.properties")));
        Path own = Files.writeString(folder.resolve(address + ".properties"), distributed);
        connect = start(java("org.apache.kafka.connect.cli.ConnectDistributed", own.toString()));
        workers.put(address, connect);
    }

    private String anyWorker() {
        return "http://" + workers.keySet().iterator().next();
    }

    private String workerOfTheTask() throws Exception {
        return ask("GET", "/connectors/shop/tasks/0/status").path("worker_id").asText();
    }

    private JsonNode ask(String method, String path) throws Exception {
        connect.requireUp();
        var request = HttpRequest.newBuilder(URI.create(anyWorker() + path))
                .timeout(PATIENCE)
                .method(method, HttpRequest.BodyPublishers.noBody());
        try {
            return json.readTree(http.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body());
        } catch (IOException stillStarting) {
            return json.missingNode();
        }
    }
}
