package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.protocol.StatsProtocol.GetStats;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WideTopicTest {
    private static final int PARTITIONS = 100;
    private static final int RECORDS = 2_000;

    /** The node's heap has places for 16 partitions that are behind. A merger may outlast its place for a moment. */
    @Test
    void thePartitionsOfAConsumerThatIsBehindTakeTurnsAndAllAreRead(@TempDir Path folder) {
        try (TestCluster cluster =
                        new TestCluster(folder, ClusterPlan.of(1).withJavaOptions(List.of("-Xms256m", "-Xmx256m")));
                var consumer = cluster.consumer("fetch.max.bytes", 1 << 20)) {
            cluster.createTable("wide", PARTITIONS);
            String value = "v".repeat(100_000);
            for (int i = 0; i < RECORDS; i++) {
                var saved = cluster.braid.writer().put("wide", "k" + i, value);
                if (i % 50 == 49) {
                    cluster.braid.await(saved);
                }
            }
            cluster.braid.await(cluster.braid.writer().flush());
            List<TopicPartition> partitions = IntStream.range(0, PARTITIONS)
                    .mapToObj(partition -> new TopicPartition("wide", partition))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);

            Map<Integer, Long> next = new HashMap<>();
            int[] read = {0};
            Runnable poll = () -> consumer.poll(Duration.ofMillis(100)).forEach(record -> {
                assertThat(record.offset() + 1).isEqualTo(next.merge(record.partition(), 1L, Long::sum));
                read[0]++;
            });
            TestCluster.await("the first records", () -> {
                poll.run();
                return read[0] >= 50;
            });
            assertThat(cluster.braid.await(cluster.braid.call(new GetStats())).get("mergers"))
                    .isLessThanOrEqualTo(32);
            TestCluster.await("all records", () -> {
                poll.run();
                return read[0] == RECORDS;
            });
        }
    }
}
