package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import braid.simulation.SimHttp;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An HTTP writer breaks the rule on numbers: it sends other changes under one that it has used. */
final class UsedNumberTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {5, 3})
    void noPartOfTheRefusedWriteIsSaved(int number) {
        start(3, 2, 20, 1);
        TwoStreamWorker http = new TwoStreamWorker(this);
        String id = http.call("POST /v1/tables/orders/writers", "")
                .required("writer")
                .asText();
        String write = "POST /v1/tables/orders/changes?writer=" + id + "&number=";
        assertThat(SimHttp.errorIn(http.call(write + 5, line(0, "first")))).isNull();

        JsonNode refusal = http.call(write + number, line(0, "other") + line(1, "other"));

        assertThat(SimHttp.errorIn(refusal)).isEqualTo(ErrorCode.CONFLICT);
        JsonNode page = http.call("GET /v1/feeds/changes/changes?until_now=true", "");
        assertThat(page.findValuesAsText("value")).containsExactly("first");
    }

    private String line(int shard, String value) {
        return "{\"key\": \"" + keyIn(shard) + "\", \"value\": \"" + value + "\"}\n";
    }
}
