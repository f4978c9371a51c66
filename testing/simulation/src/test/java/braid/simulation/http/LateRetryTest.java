package braid.simulation.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimHttp;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An HTTP writer repeats a wide request after other writers have crowded out its receipt. */
final class LateRetryTest extends Story {
    @Test
    void aRetryWhoseChangesHaveExpiredIsToldThatItWasAlreadySaved() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(60)), SMALL), 20, 1);
        world.await(cluster.operator.admin().createTable("wide", 20_000, "", 1));
        TwoStreamWorker http = new TwoStreamWorker(this);
        String body = IntStream.range(0, 10_000)
                .mapToObj(i -> "{\"key\": \"" + i + "\", \"value\": \"v\"}\n")
                .collect(joining());
        String write = firstWriteOfANewWriter(http);
        JsonNode first = http.call(write, body);
        for (int others = 0; others < 140; others++) {
            assertThat(SimHttp.errorIn(http.call(firstWriteOfANewWriter(http), body)))
                    .isNull();
        }
        pass(120);

        JsonNode again = http.call(write, body);

        assertThat(SimHttp.errorIn(again)).isNull();
        assertThat(read(ReadOptions.feed("wide").untilNow()).size()).isZero();
        assertThat(first.has("already_saved")).isFalse();
        assertThat(again.required("already_saved").asBoolean()).isTrue();
        assertThat(again.has("changes")).isFalse();
        assertThat(again.required("saved")).isEqualTo(first.required("saved"));
        assertThat(again.required("writer")).isEqualTo(first.required("writer"));
    }

    private static String firstWriteOfANewWriter(TwoStreamWorker http) {
        return "POST /v1/tables/wide/changes?number=1&writer="
                + http.call("POST /v1/tables/wide/writers", "")
                        .required("writer")
                        .asText();
    }
}
