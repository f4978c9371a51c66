package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.ReadProtocol.Subscribe;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An HTTP worker that keeps up with the writers gets each of its streams within a few pages. */
final class StarvedStreamsTest extends Story {
    private final TwoStreamWorker worker = new TwoStreamWorker(this);

    @ParameterizedTest
    @ValueSource(strings = {"", "&limit=2", "&wait=100ms"})
    void aStreamThatIsSlowToOpenGetsItsTurnThoughNoPageIsFull(String options) {
        start(6, 2, 20, 2);
        String read = worker.join("1h") + options;
        List<String> far = cluster.replicasOf(1).stream().map(SimNode::name).toList();
        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, envelope.message() instanceof Subscribe && far.contains(to) ? 350_000 : 0));
        save(keyIn(1));

        List<String> keys = new ArrayList<>();
        for (int page = 0; page < 4; page++) {
            save(keyIn(0));
            pass(4);
            keys.addAll(process(read).findValuesAsText("key"));
        }

        assertThat(keys).contains(keyIn(0), keyIn(1));
    }

    @Test
    void aMoveBetweenIdleStreamsDoesNotStallABacklog() {
        start(3, 3, 30, 3);
        String read = worker.join("1h") + "&limit=2";
        String busy = keyOfStream(2);
        world.await(move(keyOfStream(0), 1));
        pass(7);
        save(20, i -> busy);

        long began = world.nowMicros();
        for (int got = 0; got < 20; ) {
            got += process(read).required("changes").size();
            assertThat(world.nowMicros() - began).isLessThan(1_000_000);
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
        return page.required("commit").findValues("stream").stream().map(JsonNode::asInt).toList();
    }

    private JsonNode process(String read) {
        JsonNode page = worker.call(read, "");
        assertThat(SimHttp.errorIn(worker.commit(page))).isNull();
        return page;
    }
}
