package braid.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import braid.kafka.ClusterFixture;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeSearchTest extends ClusterFixture {
    /** Timestamps rise by a millisecond a record, less some disorder, from a time before or after the present. */
    @ParameterizedTest
    @CsvSource({"replayed, -864000000, 100000", "live, -2000, 5000", "ahead, 1800000, 100000", "few, 1800000, 3"})
    void searchFindsTheFirstRecordWhoseOwnTimestampIsLateEnough(String topic, long aheadMillis, int count) {
        cluster.braid.await(cluster.braid.admin().createTable(topic, 1, "", 1));
        Random random = new Random(count);
        long base = System.currentTimeMillis() + aheadMillis;
        long[] times = LongStream.range(0, count)
                .map(i -> base + i - random.nextInt(500))
                .toArray();
        try (var producer = cluster.producer()) {
            for (long time : times) {
                var unused = producer.send(new ProducerRecord<>(topic, 0, time, "k", "v"));
            }
        }

        TopicPartition partition = new TopicPartition(topic, 0);
        try (var consumer = cluster.consumer()) {
            for (long time : new long[] {0, times[0], times[count / 3], times[count - 1], base + count}) {
                OffsetAndTimestamp expected = IntStream.range(0, count)
                        .filter(i -> times[i] >= time)
                        .mapToObj(i -> new OffsetAndTimestamp(i, times[i]))
                        .findFirst()
                        .orElse(null);
                assertThat(consumer.offsetsForTimes(Map.of(partition, time))).containsEntry(partition, expected);
            }
        }
    }

    @Test
    void loneRecordWhoseTimestampRunsAheadIsFound() {
        cluster.braid.await(cluster.braid.admin().createTable("lone", 1, "", 1));
        long now = System.currentTimeMillis();
        long ahead = now + 1_800_000;
        try (var producer = cluster.producer()) {
            for (int i = 0; i < 50_000; i++) {
                var unused = producer.send(new ProducerRecord<>("lone", 0, i == 7 ? ahead : now, "k", "v"));
            }
        }

        TopicPartition partition = new TopicPartition("lone", 0);
        try (var consumer = cluster.consumer()) {
            assertThat(consumer.offsetsForTimes(Map.of(partition, ahead - 1)))
                    .containsEntry(partition, new OffsetAndTimestamp(7, ahead));
        }
    }
}
