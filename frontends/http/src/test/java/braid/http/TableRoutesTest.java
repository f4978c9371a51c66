package braid.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import org.junit.jupiter.api.Test;

/** A table's own retention, and its drop. */
final class TableRoutesTest extends FrontendFixture {
    @Test
    void aKeyIsErasedOnlyByForce() throws Exception {
        String path = "/v1/tables/" + table + "/erase";
        curl.post(changes, "{\"key\": \"ada\", \"value\": \"Turin\"}").ok();
        curl.post(path, "{\"force\": true}").isRefusal(400, ErrorCode.INVALID_ARGUMENT, "key_base64");
        curl.post(path, "{\"key_base64\": \"?\"}").isRefusal(400, ErrorCode.INVALID_ARGUMENT, "base64");

        assertThat(curl.post(path, "{\"key\": \"ada\"}").ok().get("state").asText())
                .isEqualTo("none");
        assertThat(curl.get(changes + "?until_now=true").ok().toString()).contains("Turin");
        assertThat(curl.post(path, "{\"key_base64\": \"YWRh\", \"force\": true}")
                        .ok()
                        .get("state")
                        .asText())
                .isEqualTo("erasing");
        assertThat(curl.post(path, "{\"key\": \"ada\"}").ok().get("state").asText())
                .startsWith("eras");
    }

    @Test
    void keepingLessAndDroppingArePreviewedUntilTheyAreForced() {
        String path = "/v1/tables/" + table;
        curl.post(changes, lines(0, 20)).ok();
        assertThat(curl.post(path + "/set", "{\"retention\": \"30d\"}")
                        .ok()
                        .get("retention")
                        .asText())
                .isEqualTo("30d");
        var preview = curl.post(path + "/set", "{\"retention_size\": \"1GiB\"}").ok();
        assertThat(preview.get("applied").asBoolean()).isFalse();
        assertThat(preview.get("retention_size").asText()).isEqualTo("none");
        curl.post(path + "/set", "{\"retention\": \"soon\"}").isRefusal(400, ErrorCode.INVALID_ARGUMENT, "soon");

        assertThat(curl.post(path + "/drop", "{}").ok().at("/removes/changes").asInt())
                .isEqualTo(20);
        curl.post(path + "/drop", "{\"force\": true}").ok();
        curl.post(changes, lines(0, 1)).isRefusal(404, ErrorCode.NOT_FOUND, table);

        curl.post("/v1/tables", "{\"name\": \"" + table + "\", \"partitions\": 3, \"retention\": \"1h\"}");
        curl.post(changes, lines(0, 2)).ok();
        assertThat(curl.get(path).ok().get("retention").asText()).isEqualTo("1h");
        assertThat(values(curl.get("/v1/feeds/" + table + "/changes?until_now=true")
                        .ok()))
                .hasSize(2);
    }
}
