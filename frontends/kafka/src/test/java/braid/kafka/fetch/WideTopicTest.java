package braid.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import braid.kafka.TestCluster;
import braid.local.ClusterPlan;
import braid.protocol.StatsProtocol.GetStats;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideTopicTest {
    private static final int PARTITIONS = 100;
    private static final int RECORDS = 2_000;
    private static final List<TopicPartition> ALL = partitionsUpTo(PARTITIONS);

    /** The node's heap has places for 16 partitions that are behind. A merger may outlast its place for a moment. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePartitionsOfAConsumerThatIsBehindTakeTurnsAndAllAreRead(boolean rested, @TempDir Path folder) {
        try (TestCluster cluster = smallNode(folder);
                var consumer = cluster.consumer("fetch.max.bytes", 1 << 20)) {
            cluster.createTable("wide", PARTITIONS);
            consumer.assign(ALL);
            consumer.seekToBeginning(ALL);
            if (rested) {
                TestCluster.await("it to wait on every partition", () -> {
                    assertThat(consumer.poll(Duration.ofMillis(100))).isEmpty();
                    return mergersOf(cluster) >= PARTITIONS;
                });
                TestCluster.await("the node to let go of its partitions", () -> mergersOf(cluster) == 0);
            }
            writeBacklog(cluster);

            Map<Integer, Long> next = new HashMap<>();
            int[] read = {0};
            Runnable poll = () -> consumer.poll(Duration.ofMillis(100)).forEach(record -> {
                assertThat(record.offset() + 1).isEqualTo(next.merge(record.partition(), 1L, Long::sum));
                read[0]++;
            });
            TestCluster.await("the first records", () -> {
                poll.run();
                assertThat(mergersOf(cluster)).isLessThanOrEqualTo(32);
                return read[0] >= 50;
            });
            TestCluster.await("all records", () -> {
                poll.run();
                return read[0] == RECORDS;
            });
        }
    }

    /** The last pages of all partitions, once expanded, are more than the node's heap. */
    @Test
    void partitionsThatHaveCaughtUpKeepNothingOfWhatTheyRead(@TempDir Path folder) {
        int partitions = 300;
        int records = 600;
        try (TestCluster cluster = smallNode(folder);
                var consumer = cluster.consumer()) {
            cluster.createTable("wide", partitions);
            String value = "v".repeat(900_000);
            for (int i = 0; i < records; i++) {
                cluster.braid.await(cluster.braid.writer().put("wide", "k" + i, value));
            }
            consumer.assign(partitionsUpTo(partitions));
            consumer.seekToBeginning(List.of());

            Set<String> keys = new HashSet<>();
            TestCluster.await("all records", () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
                return keys.size() == records;
            });
        }
    }

    private static TestCluster smallNode(Path folder) {
        return new TestCluster(folder, ClusterPlan.of(1).withJavaOptions(List.of("-Xms256m", "-Xmx256m")));
    }

    private static List<TopicPartition> partitionsUpTo(int count) {
        return IntStream.range(0, count)
                .mapToObj(partition -> new TopicPartition("wide", partition))
                .toList();
    }

    private static void writeBacklog(TestCluster cluster) {
        String value = "v".repeat(100_000);
        for (int i = 0; i < RECORDS; i++) {
            var saved = cluster.braid.writer().put("wide", "k" + i, value);
            if (i % 50 == 49) {
                cluster.braid.await(saved);
            }
        }
        cluster.braid.await(cluster.braid.writer().flush());
    }

    private static long mergersOf(TestCluster cluster) {
        return cluster.braid.await(cluster.braid.call(new GetStats())).get("mergers");
    }
}
