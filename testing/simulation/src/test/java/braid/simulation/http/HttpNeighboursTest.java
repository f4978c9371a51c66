package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.group.GroupRouter;
import braid.model.Cursor;
import braid.simulation.SimHttp;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HTTP requests and streams beside others that are slow. Node 0 has a budget of 4 MiB, and is in the catalog's replica set. */
final class HttpNeighboursTest extends Story {
    private final String group = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "team" + i)
            .filter(name -> GroupRouter.shardOf(name, 2) == 0)
            .findFirst()
            .orElseThrow();

    @BeforeEach
    void startWithASmallNode() {
        start(6, 2, 20, 2);
        node(0).host.setHeapBytes(16 << 20);
        node(0).restart();
        awaitHealth();
    }

    /** The padding makes it as large as a wide worker's. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40_000})
    void aCommitIsSavedThoughWritesFillTheBudget(int padding) {
        world.await(cluster.operator.groups().checkpoints(group, "changes", Start.earliest()));
        save(keyOfStream(0));
        Cursor done = readToEnd(reader(0)).lastCursor();
        cluster.replicasOf(1).forEach(node -> node.host.pause());
        String flood = ("{\"key\": \"" + keyIn(1) + "\", \"value\": \"v\"}\n").repeat(12_000);
        StringBuilder stuck = ask("POST /v1/tables/orders/changes", flood);
        world.runFor(200_000);
        assertThat(answerTo("POST /v1/tables/orders/changes", flood)).startsWith("HTTP/1.1 429");

        String commit = "{\"feed\": \"changes\", \"cursor\": \"" + done + "\"" + " ".repeat(padding) + "}";

        assertThat(answerTo("POST /v1/groups/" + group + "/checkpoints", commit))
                .startsWith("HTTP/1.1 200");
        assertThat(stuck).isEmpty();
        assertThat(world.await(cluster.operator.groups().checkpoints(group, "changes", null)))
                .first()
                .extracting(Cursor::position)
                .isEqualTo(done.position());
    }

    @Test
    void longListsTakeRoomUntilTheyAreAnswered() {
        String list = "{\"name\": \"x\", \"tables\": [" + "\"a\",".repeat(39_000) + "\"a\"]}";
        List.of(1, 2).forEach(id -> node(id).host.pause());
        List<StringBuilder> oneForEachLoop =
                IntStream.range(0, 2).mapToObj(i -> ask("POST /v1/feeds", list)).toList();
        world.runFor(200_000);

        assertThat(answerTo("POST /v1/feeds", list)).startsWith("HTTP/1.1 429");

        List.of(1, 2).forEach(id -> node(id).host.resume());
        await(() -> oneForEachLoop.stream().noneMatch(StringBuilder::isEmpty));
        awaitHealth();
        assertThat(answerTo("POST /v1/feeds", list)).startsWith("HTTP/1.1 400");
    }

    @Test
    void aWorkersPageWaitsForAStreamThatIsSlowToOpen() {
        String joined = answerTo("POST /v1/groups/" + group + "/workers", "{\"feed\": \"changes\"}");
        String worker = SimHttp.parse(joined.substring(joined.indexOf('{')))
                .required("worker")
                .asText();
        pass(2);
        save(2, this::keyOfStream);
        world.runFor(400_000);
        cluster.replicasOf(1).forEach(node -> network.delay(node.name(), Duration.ofMillis(15)));

        assertThat(answerTo("GET /v1/feeds/changes/changes?group=" + group + "&worker=" + worker, ""))
                .contains("\"" + keyOfStream(0) + "\"", "\"" + keyOfStream(1) + "\"");
    }

    private String answerTo(String request, String body) {
        StringBuilder heard = ask(request, body);
        await(() -> heard.toString().contains("}\n"));
        return heard.toString();
    }

    private StringBuilder ask(String request, String body) {
        return HttpCutTest.ask(cluster, 0, request, body);
    }
}
