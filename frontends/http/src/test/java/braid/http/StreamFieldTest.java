package braid.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The field {@code stream} of a change is right or absent. */
class StreamFieldTest extends FrontendFixture {
    @Test
    void aWholeFeedNeverNamesTheStreamThatAChangeWouldHaveHadBeforeAMove() {
        List<JsonNode> followed;
        try (Stream<String> lines = curl.stream(changes + "?from=earliest&format=lines")) {
            curl.post(changes, lines(0, 50)).ok();
            curl.post("/v1/feeds/" + table + "/resize", "{\"streams\": 1}").ok();
            curl.post(changes, lines(50, 100)).ok();
            followed = lines.filter(line -> !line.isBlank())
                    .limit(100)
                    .map(Curl::json)
                    .toList();
        }
        Map<JsonNode, Integer> carriers = new HashMap<>();
        for (int stream = 0; stream < 4; stream++) {
            for (JsonNode change : untilNow("&stream=" + stream)) {
                assertThat(change.get("stream").asInt()).isEqualTo(stream);
                carriers.put(change.get("value"), stream);
            }
        }
        followed.forEach(change -> carriers.putIfAbsent(change.get("value"), 0));

        assertThat(followed)
                .noneMatch(change ->
                        change.has("stream") && change.get("stream").asInt() != carriers.get(change.get("value")));
        assertThat(untilNow(""))
                .hasSize(100)
                .allMatch(change -> change.get("stream").asInt() == carriers.get(change.get("value")));
    }

    private JsonNode untilNow(String choice) {
        return curl.get(changes + "?until_now=true" + choice).ok().get("changes");
    }
}
