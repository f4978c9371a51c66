package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.ReadProtocol.Subscribe;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An HTTP worker that keeps up with the writers gets each of its streams within a few pages. */
final class StarvedStreamsTest extends Story {
    private final TwoStreamWorker worker = new TwoStreamWorker(this);

    @ParameterizedTest
    @CsvSource({
        "'', 350, 1", "&limit=2, 350, 1", "&wait=100ms, 350, 1", "'', 350, 3",
        "'', 2500, 1", "&limit=2, 2500, 3", "&wait=100ms, 2500, 3", "&limit=1&until_now=true, 2500, 1"
    })
    void aStreamThatIsSlowToOpenGetsItsTurnOnAnyNode(String options, int delayMillis, int nodesAsked) {
        start(6, 2, 20, 2);
        String read = worker.join("1h") + options;
        delayOpeningsOfShardOne(delayMillis);
        save(keyIn(1));

        List<String> keys = new ArrayList<>();
        for (int page = 0; page < 3 + nodesAsked; page++) {
            save(keyIn(0));
            pass(4);
            keys.addAll(processAt(page % nodesAsked, read).findValuesAsText("key"));
        }

        assertThat(keys).contains(keyIn(0), keyIn(1));
    }

    @Test
    void aStreamThatIsSlowToOpenGetsItsTurnThoughEveryPageIsDueBeforeIt() {
        start(6, 2, 20, 2);
        String read = worker.join("1h") + "&wait=100ms";
        delayOpeningsOfShardOne(1_500);
        save(keyIn(1));

        assertThat(process(read).required("changes")).isEmpty();
        pass(4);

        assertThat(process(read).findValuesAsText("key")).containsExactly(keyIn(1));
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "10, 1", "10, 3"})
    void aQuietStreamIsInEveryPageBesideAHotKeysBacklog(int delayMillis, int nodesAsked) {
        start(6, 2, 20, 2);
        String read = worker.join("1h") + "&limit=100";
        String hot = keyIn(0);
        save(3_000, i -> hot);
        pass(5);
        delayOpeningsOfShardOne(delayMillis);
        for (int page = 0; page < 10; page++) {
            save(keyIn(1));
            pass(1);

            List<String> keys = processAt(page % nodesAsked, read).findValuesAsText("key");

            assertThat(keys).hasSize(100).containsOnlyOnce(keyIn(1));
        }
    }

    @Test
    void aSlowWorkerGetsTheLastOfThousandsOfStreams() {
        start(3, 3, 3_000, 3_000);
        String read = worker.join("1h");
        List<String> keys = new ArrayList<>();
        for (int page = 0; page < 6; page++) {
            String prefix = "page" + page + "-";
            save(50, i -> prefix + i);
            pass(4);
            keys.addAll(processAt(page % 3, read).findValuesAsText("key"));
        }

        assertThat(keys).filteredOn(key -> key.startsWith("page0-")).hasSize(50);
    }

    @Test
    void aStreamWhoseClocksAreAheadIsNotHeldBackUntilTheOthersGetThere() {
        start(6, 2, 20, 2);
        String read = worker.join("1h");
        cluster.replicasOf(1).forEach(node -> node.host.setClockOffset(Duration.ofMinutes(2)));
        for (int round = 0; round < 5; round++) {
            save(keyIn(0));
            save(keyIn(1));
            pass(4);
            long began = world.nowMicros();
            for (int got = 0; got < 2; ) {
                got += process(read).required("changes").size();
                assertThat(world.nowMicros() - began).isLessThan(1_000_000);
            }
        }
    }

    @Test
    void aMoveBetweenIdleStreamsDoesNotStallABacklog() {
        start(3, 3, 30, 3);
        String read = worker.join("1h") + "&limit=2";
        String busy = keyOfStream(2);
        world.await(move(keyOfStream(0), 1));
        pass(7);
        save(20, i -> busy);

        for (int got = 0, pages = 0; got < 20; pages++) {
            long began = world.nowMicros();
            got += process(read).required("changes").size();
            assertThat(world.nowMicros() - began).isLessThan(300_000);
            assertThat(pages).isLessThan(15);
        }
    }

    @Test
    void aPageUntilNowDoesNotHoldItsChangesForAStreamThatWaitsAtAHandOff() {
        start(3, 4, 40, 4);
        String slow = worker.join("1h");
        String read = worker.join("1h");
        int giver = streamsOf(process(slow + "&wait=1s")).get(0);
        List<Integer> own = streamsOf(process(read + "&wait=1s"));
        String key = keyOfStream(own.get(1));
        world.await(move(keyOfStream(giver), own.get(0)));
        process(read + "&wait=1s");
        save(key);

        long began = world.nowMicros();
        JsonNode page = process(read + "&until_now=true");

        assertThat(page.findValuesAsText("key")).containsExactly(key);
        assertThat(page.required("finished").asBoolean()).isFalse();
        assertThat(world.nowMicros() - began).isLessThan(1_000_000);
    }

    private static List<Integer> streamsOf(JsonNode page) {
        return page.required("commit").findValues("stream").stream()
                .map(JsonNode::asInt)
                .toList();
    }

    private void delayOpeningsOfShardOne(int millis) {
        List<String> far = cluster.replicasOf(1).stream().map(SimNode::name).toList();
        network.intercept((from, to, envelope, wire) -> wire.accept(
                envelope, envelope.message() instanceof Subscribe && far.contains(to) ? millis * 1000L : 0));
    }

    private JsonNode process(String read) {
        return processAt(0, read);
    }

    private JsonNode processAt(int node, String read) {
        JsonNode page = worker.callAt(node, read, "");
        assertThat(SimHttp.errorIn(worker.commit(page))).isNull();
        return page;
    }
}
