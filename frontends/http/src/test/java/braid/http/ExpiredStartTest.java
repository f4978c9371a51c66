package braid.http;

import static braid.model.ErrorCode.CURSOR_EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ExpiredStartTest extends FrontendFixture {
    @Override
    ClusterPlan plan() {
        return ClusterPlan.of(1).withSettings(Map.of("retention", "1s"));
    }

    @Test
    void statusShowsTheRetention() {
        assertThat(curl.get("/v1/status").ok().at("/settings/retention_millis").asLong())
                .isEqualTo(1000);
    }

    @Test
    void aGroupIsNotMadeAtAStartThatHasExpired() throws InterruptedException {
        String read = changes + "?stream=0&wait=0s&from=";
        while (curl.get(read + "1h").status() == 200) {
            curl.post(changes, lines(0, 50)).ok();
            Thread.sleep(100);
        }
        curl.get(read + "1h&group=late").isRefusal(410, CURSOR_EXPIRED, "");
        assertThat(curl.get("/v1/groups").ok().get("groups")).isEmpty();
        curl.get(read + "latest&group=late").ok();
    }
}
