package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.SeekOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WiderFeedTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(ints = {12, 6})
    void aGroupGoesOnInAWiderFeedFromItsPlace(int streams) {
        String table = "narrow" + streams;
        String wide = "wide" + streams;
        cluster.createTable(table, 4);
        cluster.write(table, 0, 1000);
        cluster.write(table, 1000, 2000);
        Set<String> unread = new HashSet<>();
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        long[] stops = {0, 7, 300, Long.MAX_VALUE};
        for (var record : cluster.readAll(table)) {
            if (record.offset() < stops[record.partition()]) {
                offsets.put(new TopicPartition(table, record.partition()), new OffsetAndMetadata(record.offset() + 1));
            } else {
                unread.add(record.value());
            }
        }
        try (var consumer = cluster.consumer("group.id", table)) {
            consumer.commitSync(offsets);
        }

        cluster.braid.await(cluster.braid.admin().createFeed(wide, List.of(table), streams));
        cluster.braid.await(
                cluster.braid.groups().seek(table, SeekOptions.asIn(table).feed(wide)));

        List<String> seen = new ArrayList<>();
        try (var consumer = cluster.consumer("group.id", table)) {
            consumer.subscribe(List.of(wide));
            TestCluster.await("the unread records", () -> {
                consumer.poll(Duration.ofMillis(50)).forEach(record -> seen.add(record.value()));
                return seen.containsAll(unread);
            });
        }
        if (streams % 4 == 0) {
            assertThat(seen).hasSameSizeAs(unread);
        } else {
            assertThat(seen).hasSizeLessThan(2000);
        }
    }
}
