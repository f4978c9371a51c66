package braid.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import braid.bench.system.BenchWrite;
import braid.bench.workload.Overrides;
import braid.bench.workload.Workload;
import braid.bench.workload.WorkloadFile;
import braid.model.Table;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private static final String SKEWED = """
            "rate": 10000, "busy": 20, "partition_zipf": 1, "keys": 50, "key_zipf": 0.6, "delete_share": 0.05""";

    @Test
    void aLoadHasItsRateSkewDeletesAndSizes() {
        List<BenchWrite> writes = draw(SKEWED);
        List<Long> byPartition =
                writes.stream().collect(groupingBy(BenchWrite::partition, counting())).values().stream()
                        .sorted(Comparator.reverseOrder())
                        .toList();
        List<BenchWrite> puts =
                writes.stream().filter(write -> !write.isDelete()).toList();

        assertThat(writes.size()).isCloseTo(50_000, withinPercentage(2));
        assertThat(writes).allMatch(write -> write.due() >= -1_000_000 && write.due() < 4_000_000);
        assertThat(byPartition).hasSize(20);
        assertThat(byPartition.get(0)).isCloseTo(2 * byPartition.get(1), withinPercentage(5));
        assertThat(writes.size() - puts.size()).isCloseTo(2500, withinPercentage(8));
        assertThat(puts.stream().mapToInt(put -> put.body().length).average().orElseThrow())
                .isCloseTo(250, withinPercentage(2));
    }

    @Test
    void keysFallInTheirPartitionsAndBodiesTellWhenTheyWereDue() {
        Table table = new Table(7, "t", 500, Keys.DELIMITER, 12);
        List<BenchWrite> writes = draw(SKEWED);

        assertThat(writes).allSatisfy(write -> {
            assertThat(write.key().length).isBetween(16, 32);
            assertThat(table.partitionOf(Bytes.of(write.key()))).isEqualTo(write.partition());
            assertThat(ValueGenerator.dueOf(write.body(), 0, write.body().length))
                    .isEqualTo(write.due() + 1_000_000);
        });
        assertThat(writes.stream()
                        .map(write -> new String(write.body(), 0, 22, UTF_8))
                        .distinct()
                        .count())
                .isEqualTo(writes.size());
        assertThat(writes.stream()
                        .filter(write -> write.body().length > 200)
                        .map(write -> new String(write.body(), UTF_8))
                        .limit(100))
                .allMatch(text ->
                        text.matches("\\{\"id\":\\d{16},\"sku\":\"SKU-\\d{5}\",\"qty\":[12]?\\d,\"cents\":\\d{3,4},"
                                + "\"state\":\"(placed|picked|packed|shipped)\",\"ref\":\"[0-9a-f]{24}\",\"sku\".*}"));
    }

    @Test
    void churnKeepsFewPartitionsBusyAtOnceButManyOverTime() {
        List<BenchWrite> writes = draw("\"rate\": 10000, \"busy\": 20, \"churn_per_s\": 10, \"keys\": 1");

        assertThat(writes.stream()
                        .filter(write -> write.due() >= 0 && write.due() < 100_000)
                        .map(BenchWrite::partition)
                        .distinct())
                .hasSize(20);
        assertThat(writes.stream().map(BenchWrite::partition).distinct().count())
                .isBetween(60L, 70L);
    }

    @Test
    void aSweepVisitsEveryPartitionInTurn() {
        List<BenchWrite> writes = draw("\"rate\": 200, \"sweep\": true, \"keys\": 1");
        List<Integer> partitions = writes.stream().map(BenchWrite::partition).toList();

        assertThat(writes).hasSize(1000);
        assertThat(writes.get(1).due() - writes.get(0).due()).isEqualTo(5000);
        assertThat(partitions.subList(0, 500)).doesNotHaveDuplicates().isEqualTo(partitions.subList(500, 1000));
    }

    @Test
    void theSeedFixesEveryWrite() {
        assertThat(draw(SKEWED).subList(0, 500))
                .usingRecursiveComparison()
                .isEqualTo(draw(SKEWED).subList(0, 500));
    }

    private static List<BenchWrite> draw(String load) {
        String file = """
                {"seed": 1, "nodes": 1, "streams": 1, "tables": {"t": 500}, "warmup_s": 1, "measure_s": 4, "writers": 5,
                 "loads": [{"table": "t", %s, "value_bytes": {"mean": 250, "sigma": 0.7, "max": 8192}}], "teams": []}
                """.formatted(load);
        Workload workload = WorkloadFile.parse(file.getBytes(UTF_8), Overrides.NONE);
        Schedule schedule = new Schedule(workload);
        List<BenchWrite> all = new ArrayList<>();
        for (int writer = 0; writer < workload.writers(); writer++) {
            for (Schedule.Writes writes = schedule.of(writer); writes.due() != Schedule.NEVER; ) {
                all.add(writes.next());
            }
        }
        all.sort(Comparator.comparingLong(BenchWrite::due));
        return all;
    }
}
