package braid.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Topics and records behave as a Kafka user expects, or the user is told. */
class ProducedRecordsTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordComesBackAsItWasProduced(boolean idempotent) throws Exception {
        String topic = "same-" + idempotent;
        create(new NewTopic(topic, 1, (short) 3));
        List<Header> headers = List.of(header("a", null), header("a", ""), header("", "Zoë"), header("z", null));
        List<ProducerRecord<String, String>> sent = List.of(
                new ProducerRecord<>(topic, 0, 1_600_000_000_000L, "key", "value", headers),
                new ProducerRecord<>(topic, 0, 0L, null, "no key"),
                new ProducerRecord<>(topic, 0, Long.MAX_VALUE, "", "empty key"),
                new ProducerRecord<>(topic, 0, 7L, "key", ""),
                new ProducerRecord<>(topic, 0, 6L, "key", null, headers),
                new ProducerRecord<>(topic, 0, 5L, null, null, List.of()),
                new ProducerRecord<>(topic, 0, 4L, "k".repeat(500_000), "long key"),
                new ProducerRecord<>(topic, 0, 3L, "key", "long header", List.of(header("h", "x".repeat(500_000)))));
        send(sent, "enable.idempotence", idempotent);

        List<ConsumerRecord<String, String>> read = cluster.readAll(topic);
        assertThat(read).allMatch(record -> record.timestampType() == TimestampType.CREATE_TIME);
        assertThat(read.stream().map(ProducedRecordsTest::asProduced).toList()).isEqualTo(sent);
    }

    @Test
    void recordKeepsItsTimestamp() throws Exception {
        cluster.createTable("timed", 4);
        send(List.of(new ProducerRecord<>("timed", null, 1_600_000_000_000L, "key", "value")));
        assertThat(cluster.readAll("timed")).map(ConsumerRecord::timestamp).containsExactly(1_600_000_000_000L);
    }

    /** The Java producer refuses such a time, but librdkafka sends it. */
    @Test
    void recordKeepsATimestampFromBefore1970() throws Exception {
        cluster.createTable("born", 1);
        long born = -157_766_400_000L;
        byte[] batch = Batches.bytesOf(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, new byte[1])));
        ByteBuffer.wrap(batch).putLong(Batches.FIRST_TIMESTAMP_AT, born);
        try (Wire producer = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(producer.produce("born", Batches.sealed(batch))).isEqualTo(Errors.NONE);
        }

        assertThat(cluster.readAll("born")).map(ConsumerRecord::timestamp).containsExactly(born);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsWithoutAKeyStayInTheirPartitionAndOrder(boolean idempotent) throws Exception {
        String topic = "keyless-" + idempotent;
        create(new NewTopic(topic, 5, (short) 3));
        List<ProducerRecord<String, String>> sent = IntStream.range(0, 1000)
                .mapToObj(i -> new ProducerRecord<String, String>(topic, i % 5, null, "" + i))
                .toList();
        send(sent, "enable.idempotence", idempotent, "batch.size", 200);
        assertThat(cluster.readAll(topic).stream()
                        .collect(groupingBy(ConsumerRecord::partition, mapping(ConsumerRecord::value, toList()))))
                .isEqualTo(sent.stream()
                        .collect(groupingBy(ProducerRecord::partition, mapping(ProducerRecord::value, toList()))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void topicOfOnePartitionKeepsTheOrderSent(boolean idempotent) throws Exception {
        String topic = "single-" + idempotent;
        create(new NewTopic(topic, 1, (short) 3));
        List<String> keys = IntStream.range(0, 500).mapToObj(i -> "k" + i).toList();
        send(recordsOf(topic, keys), "enable.idempotence", idempotent, "batch.size", 500);
        assertThat(cluster.readAll(topic)).map(ConsumerRecord::key).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7, 16})
    void keyHasTheSamePartitionInHashedTopicsWithAsManyPartitions(int partitions) throws Exception {
        List<String> topics = List.of("a" + partitions, "b" + partitions, "c" + partitions, "d" + partitions);
        cluster.braid.await(cluster.braid.admin().createTable(topics.get(0), 4096, "", partitions));
        cluster.braid.await(cluster.braid.admin().createTable(topics.get(1), 4096, "", partitions));
        cluster.braid.await(cluster.braid.admin().createTable(topics.get(2), 50, "", partitions));
        cluster.braid.await(cluster.braid.admin().createTable(topics.get(3), partitions, "", partitions));
        List<String> keys = IntStream.range(0, 1000).mapToObj(i -> "k" + i).toList();
        List<Map<String, Integer>> places = new ArrayList<>();
        for (String topic : topics) {
            send(recordsOf(topic, keys));
            places.add(cluster.readAll(topic).stream().collect(toMap(ConsumerRecord::key, ConsumerRecord::partition)));
        }
        assertThat(places.stream().distinct().count()).isOne();
        assertThat(places.get(0).values().stream().distinct()).hasSize(partitions);
    }

    /** A megabyte of tiny records is within Kafka's limit, and beyond that of Braid's intake. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void largestBatchesKeepTheirOrderAndAreSplitOnlyIfIdempotent(boolean idempotent) throws Exception {
        String topic = "split-" + idempotent;
        create(new NewTopic(topic, 1, (short) 3));
        long[] times = LongStream.range(0, 200_000)
                .map(i -> 1_700_000_000_000L + i % 7919)
                .toArray();
        try (var producer =
                cluster.producer("enable.idempotence", idempotent, "batch.size", 1_000_000, "linger.ms", 60_000)) {
            for (long time : times) {
                var unused = producer.send(new ProducerRecord<>(topic, 0, time, null, ""));
            }
            producer.flush();
            assertThat(producer.metrics().values())
                    .filteredOn(metric -> metric.metricName().name().equals("batch-split-total"))
                    .isNotEmpty()
                    .allMatch(metric -> ((Double) metric.metricValue() > 0) == idempotent);
        }
        assertThat(Arrays.mismatch(
                        cluster.readAll(topic).stream()
                                .mapToLong(ConsumerRecord::timestamp)
                                .toArray(),
                        times))
                .isEqualTo(-1);
    }

    @Test
    void heartbeatOfDebeziumIsARecordLikeAnyOther() throws Exception {
        String topic = "__debezium-heartbeat.shop";
        try (var consumer = cluster.consumer()) {
            assertThat(consumer.partitionsFor(topic)).isEmpty();
        }
        create(new NewTopic(topic, 1, (short) 3));
        send(recordsOf(topic, List.of("beat")));
        assertThat(cluster.readAll(topic)).map(ConsumerRecord::key).containsExactly("beat");
    }

    @ParameterizedTest
    @CsvSource({
        "plain, cleanup.policy, delete",
        "tuned, segment.bytes, 52428800",
        "daily, retention.ms, 86400000",
        "safe, min.insync.replicas, 2",
        "stamped, message.timestamp.type, CreateTime",
        "endless, retention.ms, -1",
        "brief, retention.ms, 1000",
        "connect-offsets, cleanup.policy, compact"
    })
    void settingThatBraidHonoursIsAccepted(String topic, String name, String value) throws Exception {
        create(new NewTopic(topic, 1, (short) 3).configs(Map.of(name, value)));
        assertThat(cluster.braid.await(cluster.braid.describe(topic)).isTable()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "tidy, cleanup.policy, sweep",
        "negative, retention.ms, -2",
        "wordy, retention.bytes, many",
        "appended, message.timestamp.type, LogAppendTime",
        "strict, min.insync.replicas, 3",
        "misspelt, retention, 1"
    })
    void settingThatBraidWouldNotHonourIsRefusedByName(String topic, String name, String value) {
        assertThatThrownBy(() -> create(new NewTopic(topic, 1, (short) 3).configs(Map.of(name, value))))
                .hasCauseInstanceOf(InvalidConfigurationException.class)
                .hasMessageContaining(name + "=" + value);
    }

    @Test
    void moreCopiesThanBraidKeepsAreRefused() {
        assertThatThrownBy(() -> create(new NewTopic("five", 1, (short) 5)))
                .hasCauseInstanceOf(InvalidReplicationFactorException.class);
    }

    /** Kafka Connect keeps its offsets in a topic that reports no policy, and would lose them to retention. */
    @Test
    void topicSaysThatItIsNotCompacted() throws Exception {
        cluster.createTable("described", 1);
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "described");
        try (var admin = cluster.admin()) {
            var settings = admin.describeConfigs(List.of(topic)).all().get().get(topic);
            assertThat(settings.get("cleanup.policy"))
                    .extracting(ConfigEntry::value)
                    .isEqualTo("delete");
            assertThat(settings.get("retention.ms"))
                    .extracting(ConfigEntry::value)
                    .isEqualTo("86400000");
            assertThat(settings.entries()).allMatch(ConfigEntry::isDefault);
        }
    }

    private void create(NewTopic topic) throws Exception {
        try (var admin = cluster.admin()) {
            admin.createTopics(List.of(topic)).all().get();
        }
    }

    private void send(List<ProducerRecord<String, String>> records, Object... settings) throws Exception {
        try (var producer = cluster.producer(settings)) {
            for (Future<RecordMetadata> sent :
                    records.stream().map(producer::send).toList()) {
                sent.get();
            }
        }
    }

    private static List<ProducerRecord<String, String>> recordsOf(String topic, List<String> keys) {
        return keys.stream().map(key -> new ProducerRecord<>(topic, key, "v")).toList();
    }

    private static ProducerRecord<String, String> asProduced(ConsumerRecord<String, String> record) {
        List<Header> own = Arrays.stream(record.headers().toArray())
                .filter(header -> !header.key().startsWith("braid."))
                .toList();
        return new ProducerRecord<>(
                record.topic(), record.partition(), record.timestamp(), record.key(), record.value(), own);
    }

    private static Header header(String name, String value) {
        return new RecordHeader(name, value == null ? null : value.getBytes(UTF_8));
    }
}
