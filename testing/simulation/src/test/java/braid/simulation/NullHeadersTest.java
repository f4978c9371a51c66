package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.model.Header;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A header's null value stays apart from an empty one, in every interface. */
final class NullHeadersTest extends Story {
    private static final List<Header> HEADERS = List.of(new Header("none", null), new Header("empty", Bytes.EMPTY));

    @Test
    void aHeadersNullValueIsNotReadAsAnEmptyOne() {
        start(3, 2, 20, 1);
        TwoStreamWorker http = new TwoStreamWorker(this);
        String record = """
                {"key": "k", "value": "v", "timestamp": 1, "headers": [["none", null], ["empty", ""]]}""";
        assertThat(SimHttp.errorIn(http.call("POST /v1/tables/orders/changes", record)))
                .isNull();

        assertThat(read(ReadOptions.feed("orders").untilNow()))
                .extracting(Change::headers)
                .containsExactly(HEADERS);
    }

    @Test
    void aNullValueSurvivesACopyFromTheLibraryThroughJson() {
        start(3, 2, 20, 1);
        TwoStreamWorker http = new TwoStreamWorker(this);
        world.await(cluster.operator.writer().put("orders", Bytes.utf8("k"), Bytes.utf8("v"), HEADERS));

        JsonNode change = http.call("GET /v1/feeds/orders/changes?until_now=true", "")
                .required("changes")
                .required(0);
        assertThat(change.required("headers")).hasToString("{\"none\":null,\"empty\":\"\"}");
        assertThat(SimHttp.errorIn(http.call("POST /v1/tables/orders/changes", change.toString())))
                .isNull();

        assertThat(read(ReadOptions.feed("orders").untilNow()))
                .extracting(Change::headers)
                .containsExactly(HEADERS, HEADERS);
    }
}
