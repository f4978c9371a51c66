package braid.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.BraidException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
    private static final Path SMALL = Path.of("../../workloads/small.json");

    @Test
    void everyWorkloadOfTheProjectIsValid() throws IOException {
        try (Stream<Path> files = Files.walk(SMALL.getParent())) {
            assertThat(files.filter(file -> file.toString().endsWith(".json")))
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(
                                    WorkloadFile.read(file, Overrides.NONE).about())
                            .isNotEmpty());
        }
    }

    @Test
    void overridesScaleRatesAndTimesAndReplaceFields() {
        Workload workload = WorkloadFile.read(SMALL, new Overrides(List.of("seed=9", "warmup_s=1"), 0.5, 2));

        assertThat(workload.seed()).isEqualTo(9);
        assertThat(List.of(workload.warmup(), workload.measure())).containsExactly(1.0, 30.0);
        assertThat(workload.loads().get(0).churn()).isEqualTo(14);
        assertThat(workload.loads().get(2).from()).isEqualTo(12);
        assertThat(workload.teams().get(2).rewind()).isEqualTo(4);
        assertThat(workload.peakRate()).isEqualTo(2000);
    }

    @Test
    void aByteOrderMarkAndWindowsLineEndsChangeNothing() throws IOException {
        String saved = "\uFEFF" + Files.readString(SMALL).replace("\n", "\r\n");

        assertThat(WorkloadFile.parse(saved.getBytes(UTF_8), Overrides.NONE))
                .isEqualTo(WorkloadFile.read(SMALL, Overrides.NONE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            colour=1 | colour is not a field here
            nodes=0 | nodes must be from 1 to 10000, but is 0
            nodes=2.5 | nodes must be a whole number
            seed="x" | seed must be a whole number
            seed={ | The value for seed is not valid JSON
            tables={"orders": 1800} | loads[1].table must be one of the tables [orders]
            tables={"orders": 72, "stock": 600} | loads[0] has churn, so busy must be below
            teams=[{"name": "a", "count": 1}] | teams[0].workers is missing
            teams=[{"name": "a", "count": 1, "workers": 1, "rewind_s": 1}] | needs reconnect_every_s
            events=[{"at_s": 1, "do": "flood"}] | has an event "flood"
            events=[{"at_s": 1, "do": "kill", "nodes": [3]}] | names node 3, but they run from 0 to 2
            events=[{"at_s": 1, "do": "kill", "nodes": [0], "for_s": 1}] | events[0].for_s is not a field here
            events=[{"at_s": 99, "do": "kill", "nodes": [0]}] | events[0].at_s must be from -5 to 15
            """)
    void aFaultIsNamedWithItsPlace(String field, String message) {
        assertThatThrownBy(() -> WorkloadFile.read(SMALL, new Overrides(List.of(field), 1, 1)))
                .isInstanceOf(BraidException.class)
                .hasMessageContaining(message);
    }
}
