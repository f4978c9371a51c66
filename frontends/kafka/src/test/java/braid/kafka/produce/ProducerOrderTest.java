package braid.kafka.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.kafka.ClusterFixture;
import braid.kafka.Programs;
import braid.kafka.StockProducer;
import braid.kafka.StockProducer.Library;
import braid.kafka.TestCluster;
import braid.kafka.Wire;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** With no fault, what a stock producer is told is true, and each of its keys is in the order sent. */
class ProducerOrderTest extends ClusterFixture {
    @Test
    void floodFromAProducerThatIsNotIdempotentIsSavedOnceAndInOrder(@TempDir Path folder) throws Exception {
        int records = 600_000;
        cluster.createTable("flood", 8);
        Path input = folder.resolve("input");
        Files.write(
                input,
                IntStream.range(0, records)
                        .mapToObj(i -> "k" + i % 1000 + ":" + i)
                        .toList(),
                UTF_8);
        Process kcat = new ProcessBuilder(Programs.kcat(
                        "-P",
                        "-b",
                        cluster.servers(),
                        "-tflood",
                        "-K:",
                        "-zlz4",
                        "-Xqueue.buffering.max.messages=1000000"))
                .redirectInput(input.toFile())
                .redirectError(Redirect.INHERIT)
                .start();
        try {
            assertThat(kcat.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
            assertThat(kcat.exitValue()).isZero();
        } finally {
            kcat.destroyForcibly();
        }

        assertThat(StockProducer.valuesInOrder(cluster, "flood").size()).isEqualTo(records);
    }

    @ParameterizedTest
    @CsvSource({"JAVA,true", "JAVA,false", "LIBRDKAFKA,true", "LIBRDKAFKA,false"})
    void keysThatAreSpreadOverPartitionsKeepTheirOrderOrFail(Library library, boolean idempotent) throws Exception {
        String topic = "spread-" + library + idempotent;
        cluster.createTable(topic, 4);
        try (StockProducer producer = library.open(cluster, topic, idempotent)) {
            for (int i = 0; i < 3_000; i++) {
                producer.send("k" + i % 7, i % 4);
            }
            producer.awaitReports();

            assertThat(StockProducer.valuesInOrder(cluster, topic))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(producer.saved);
        }
    }

    /** Two connections of sarama are two producers, and those of kafka-go may be one. */
    @ParameterizedTest
    @CsvSource({"any-program,INVALID_RECORD", "sarama,NONE"})
    void alsoIfOneProducerHasSeveralConnections(String clientId, Errors expected) throws Exception {
        String topic = "pooled-" + clientId;
        cluster.createTable(topic, 4);
        try (Wire one = new Wire(cluster.nodes.kafkaAddress(0));
                Wire other = new Wire(cluster.nodes.kafkaAddress(0))) {
            one.clientId = clientId;
            other.clientId = clientId;

            assertThat(one.produceEach(topic, record("another", 2_000), record("order", 2_000)))
                    .containsOnly(Errors.NONE);
            assertThat(other.produce(topic, record("order", 1_000))).isEqualTo(expected);
        }
    }

    private static MemoryRecords record(String key, long timestamp) {
        return MemoryRecords.withRecords(
                Compression.NONE, new SimpleRecord(timestamp, key.getBytes(UTF_8), new byte[1]));
    }

    @ParameterizedTest
    @CsvSource({"JAVA,true", "JAVA,false", "LIBRDKAFKA,true", "LIBRDKAFKA,false"})
    void anyRuleThatGivesAKeyOnePartitionAtATimeIsTaken(Library library, boolean idempotent) throws Exception {
        String topic = "moving-" + library + idempotent;
        cluster.createTable(topic, 4);
        try (StockProducer producer = library.open(cluster, topic, idempotent)) {
            for (int turn = 0; turn < 4; turn++) {
                for (int i = 0; i < 500; i++) {
                    producer.send("k" + i % 7, (i % 7 + turn) % 4);
                }
                producer.awaitReports();
                Thread.sleep(2); // The next record's timestamp must be later.
            }

            assertThat(producer.failed).isEmpty();
            assertThat(StockProducer.valuesInOrder(cluster, topic)).hasSize(2_000);
        }
    }

    @Test
    void emptyKeyMayGoToAnyPartition() throws Exception {
        cluster.createTable("empty", 4);
        try (StockProducer producer = Library.JAVA.open(cluster, "empty", true)) {
            IntStream.range(0, 100).forEach(i -> producer.send("", i % 4));
            producer.awaitReports();
            assertThat(producer.saved).hasSize(100);
        }
    }

    @ParameterizedTest
    @EnumSource
    void reportNeverNamesAnotherRecordsOffset(Library library) throws Exception {
        String topic = "reported-" + library;
        cluster.createTable(topic, 1);
        try (StockProducer producer = library.open(cluster, topic, true)) {
            IntStream.range(0, 3_000).forEach(i -> producer.send("k" + i, null));
            producer.awaitReports();

            List<ConsumerRecord<String, String>> records = cluster.readAll(topic);
            assertThat(records).hasSize(3_000);
            assertThat(records)
                    .filteredOn(
                            record -> producer.offsets.getOrDefault(Integer.valueOf(record.value()), record.offset())
                                    != record.offset())
                    .map(ConsumerRecord::value)
                    .isEmpty();
        }
    }
}
