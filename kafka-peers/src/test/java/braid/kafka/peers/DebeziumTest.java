package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Stock Debezium under stock Kafka Connect, with the files that the manual shows. */
class DebeziumTest extends Peers {
    private static final String TABLE = "shop.public.orders";

    private final ObjectMapper json = new ObjectMapper();
    private final List<String> events = new ArrayList<>();
    private Process connect;

    @Test
    void carriesInsertsUpdatesAndDeletesIntoAFeedThroughAKilledNodeAndItsOwnCrash() throws Exception {
        try (Postgres postgres = new Postgres(folder)) {
            postgres.execute(
                    "create table orders (id int primary key, state text); insert into orders values (1, 'old')");
            startConnect(postgres);
            await(
                    "the table",
                    () -> isConnectUp() && braid.await(braid.admin().list()).size() == 1);
            braid.await(braid.admin().createFeed("changes", List.of(TABLE), 4));
            Reader feed = braid.reader(ReadOptions.feed("changes"));
            readUntil(feed, "1 r old");

            postgres.execute("insert into orders values (2, 'placed'); update orders set state = 'payé' where id = 2");
            postgres.execute("delete from orders where id = 1");
            readUntil(feed, "2 u payé", "1 deleted");
            assertThat(eventsOf(1)).containsExactly("1 r old", "1 d", "1 deleted");
            assertThat(eventsOf(2)).containsExactly("2 c placed", "2 u payé");

            postgres.execute("insert into orders values (3, '0')");
            for (int step = 1; step <= 60; step++) {
                postgres.execute("update orders set state = '" + step + "' where id = 3");
                if (step % 20 == 10) {
                    nodes.kill(step / 20);
                } else if (step % 20 == 0) {
                    readUntil(feed, "3 u " + step);
                    nodes.start(step / 20 - 1);
                    braid.await(braid.admin().awaitReady());
                }
            }
            List<String> once = IntStream.rangeClosed(0, 60)
                    .mapToObj(step -> (step == 0 ? "3 c " : "3 u ") + step)
                    .toList();
            assertThat(eventsOf(3)).isEqualTo(once);

            // A source that crashes replays. Nothing is missing, and each key ends on its latest change.
            connect.destroyForcibly().waitFor();
            postgres.execute("update orders set state = 'last' where id = 3");
            startConnect(postgres);
            readUntil(feed, "3 u last");
            assertThat(eventsOf(3)).startsWith(once.toArray(String[]::new)).endsWith("3 u last");
        }
    }

    @AfterEach
    void stopConnect() throws InterruptedException {
        if (connect != null) {
            connect.destroyForcibly().waitFor();
        }
    }

    private void startConnect(Postgres postgres) throws IOException {
        Path worker = configure(
                "worker.properties",
                "bootstrap.servers=" + kafkaServers(),
                "listeners=http://127.0.0.1:" + freePort(),
                "plugin.discovery=service_load",
                "offset.flush.interval.ms=1000");
        Path connector = configure("debezium.properties", "database.port=" + postgres.port);
        connect = java("org.apache.kafka.connect.cli.ConnectStandalone", worker.toString(), connector.toString())
                .redirectOutput(Redirect.appendTo(folder.resolve("connect.log").toFile()))
                .start();
    }

    /** Copies an example, and adds lines that take the place of its own. */
    private Path configure(String name, String... lines) throws IOException {
        String example = Files.readString(Path.of("../kafka/examples", name));
        assertThat(Files.readString(Path.of("../docs/kafka.md"))).contains(example);
        return Files.writeString(folder.resolve(name), example + String.join("\n", lines));
    }

    private boolean isConnectUp() throws IOException {
        String log = Files.readString(folder.resolve("connect.log"));
        assertThat(connect.isAlive() && !log.contains("Task is being killed"))
                .as(log)
                .isTrue();
        return true;
    }

    private void readUntil(Reader feed, String... wanted) throws Exception {
        await(List.of(wanted).toString(), () -> {
            for (Batch batch = feed.poll(); batch != null; batch = feed.poll()) {
                for (Change change : batch) {
                    events.add(json.readTree(change.keyText()).get("id") + " " + describe(change));
                }
            }
            return isConnectUp() && events.containsAll(List.of(wanted));
        });
    }

    private String describe(Change change) throws IOException {
        if (change.value() == null) {
            return "deleted";
        }
        JsonNode event = json.readTree(change.valueText());
        return (event.get("op").asText() + " "
                        + event.path("after").path("state").asText())
                .strip();
    }

    private List<String> eventsOf(int id) {
        return events.stream().filter(event -> event.startsWith(id + " ")).toList();
    }
}
