package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BenchOverHttpTest {
    @ParameterizedTest
    @ValueSource(strings = {"gzip", "pages", "workers"})
    void teamsThatReadTheWholeFeedOrItsStreamsPassEveryCheck(String form) throws IOException {
        String teams = """
                teams=[{"name": "whole", "count": 2, "workers": 1}, {"name": "streams", "count": 2, "workers": 2}]""";

        Shell.Result result = new Shell("")
                .run(
                        "bench",
                        "../../workloads/small.json",
                        "--time-scale=0.15",
                        "--rate-scale=0.2",
                        "--set",
                        teams,
                        "--http",
                        form,
                        "--json");

        assertThat(result.exitCode()).as(result.out() + result.err()).isZero();
        JsonNode report = Shell.json(result.out());
        long written = report.at("/writes/acknowledged").asLong();
        assertThat(report.at("/teams/whole/deliveries").asLong()).isPositive().isEqualTo(2 * written);
        assertThat(report.at("/teams/streams/deliveries").asLong()).isEqualTo(2 * written);
    }
}
