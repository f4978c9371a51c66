package braid.http;

import static braid.model.ErrorCode.ALREADY_EXISTS;
import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An operator says over HTTP where Kafka consumers start. */
final class DeclarationsTest extends FrontendFixture {
    @Test
    void aDeclaredGroupLagsByWhatComesAfterItsStart() {
        String group = "/v1/groups/" + table;
        String latest = "{\"feed\": \"" + table + "\", \"start\": \"latest\"}";
        curl.post(changes, lines(0, 10)).ok();

        assertThat(curl.post(group + "/declare", latest).ok().get("kind").asText())
                .isEqualTo("kafka");
        curl.post(changes, lines(10, 13)).ok();

        assertThat(curl.get(group).ok().get("lag_changes").asInt()).isEqualTo(3);
        curl.post(group + "/declare", latest).isRefusal(409, ALREADY_EXISTS, "seek");
        curl.post(group + "/declare", "{\"start\": \"latest\"}").isRefusal(400, INVALID_ARGUMENT, "feed");
    }

    @Test
    void aFeedShowsWhatItsEarliestIsOwed() {
        String feed = "/v1/feeds/" + table;
        assertThat(curl.get(feed).ok().get("earliest").asText()).isEqualTo("young");

        curl.post(feed + "/set", "{\"earliest\": \"whole\"}").ok();

        assertThat(curl.get(feed).ok().get("earliest").asText()).isEqualTo("whole");
        curl.post(feed + "/set", "{\"earliest\": \"all\"}").isRefusal(400, INVALID_ARGUMENT, "kept");
    }
}
