package braid.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritingTest extends ClusterFixture {
    @Test
    void keyAlonePlacesAChangeWhicheverPartitionItsProducerChose() throws Exception {
        cluster.createTable("placed", 4);
        int partition = cluster.braid
                .await(cluster.braid.writer().put("placed", "order-17", "native"))
                .partition();
        try (var producer = cluster.producer()) {
            for (int chosen = 0; chosen < 3; chosen++) {
                producer.send(new ProducerRecord<>("placed", chosen, "order-17", "via " + chosen))
                        .get();
            }
            var delete = new ProducerRecord<String, String>("placed", 3, "order-17", null);
            delete.headers().add("by", "Zoë".getBytes(UTF_8));
            producer.send(delete).get();
        }

        List<Change> changes = new ArrayList<>();
        try (Reader reader = cluster.braid.reader(
                ReadOptions.feed("placed").partition(partition).untilNow())) {
            while (!reader.isFinished()) {
                var batch = reader.poll(Duration.ofSeconds(1));
                changes.addAll(batch == null ? List.of() : batch.changes());
            }
        }
        assertThat(changes).map(Change::valueText).containsExactly("native", "via 0", "via 1", "via 2", null);
        assertThat(changes.get(4).headers().get(0).value().text()).isEqualTo("Zoë");
    }

    @ParameterizedTest
    @CsvSource({"none,true,all", "gzip,true,all", "snappy,true,all", "lz4,false,1", "zstd,false,0"})
    void everyKindOfProducerKeepsAKeyInOrder(String compression, boolean idempotent, String acks) {
        String table = "kind-" + compression;
        cluster.createTable(table, 4);
        try (var producer = cluster.producer(
                "compression.type", compression, "enable.idempotence", idempotent, "acks", acks, "batch.size", 200)) {
            IntStream.range(0, 1000).forEach(i -> {
                var unused = producer.send(new ProducerRecord<>(table, "key", "" + i));
            });
        }
        TestCluster.await("all writes", () -> cluster.readAll(table).size() >= 1000);
        assertThat(cluster.readAll(table))
                .map(record -> Integer.valueOf(record.value()))
                .isEqualTo(IntStream.range(0, 1000).boxed().toList());
    }

    @Test
    void burstBeyondEveryBufferIsSlowedAndSavedOnce() {
        cluster.createTable("burst", 1);
        String value = "x".repeat(900_000);
        List<KafkaProducer<String, String>> producers = IntStream.range(0, 20)
                .mapToObj(i -> cluster.producer("client.id", "one-broker"))
                .toList();
        List<Future<RecordMetadata>> sent = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            sent.add(producers.get(i % 20).send(new ProducerRecord<>("burst", "k" + i, value)));
        }
        producers.forEach(KafkaProducer::flush);
        assertThat(sent).allSatisfy(result -> assertThat(result).succeedsWithin(Duration.ZERO));
        assertThat(producers.stream().flatMap(producer -> producer.metrics().values().stream()))
                .filteredOn(metric -> metric.metricName().name().equals("record-retry-total"))
                .isNotEmpty()
                .allMatch(metric -> metric.metricValue().equals(0.0));
        producers.forEach(KafkaProducer::close);
        TopicPartition only = new TopicPartition("burst", 0);
        try (var consumer = cluster.consumer()) {
            assertThat(consumer.endOffsets(List.of(only))).containsEntry(only, 100L);
        }
    }

    @Test
    void batchThatOvertakesAnotherThroughASecondNodeWaitsItsTurn() throws Exception {
        cluster.createTable("overtaken", 1);
        try (Wire slow = new Wire(cluster.nodes.kafkaAddress(0));
                Wire fast = new Wire(cluster.nodes.kafkaAddress(2))) {
            long producer = slow.newProducer();
            assertThat(fast.newProducer()).isNotEqualTo(producer);
            for (int sequence = 0; sequence < 80; sequence += 40) {
                MemoryRecords first = Wire.batch(producer, 0, sequence, "" + sequence);
                MemoryRecords second = Wire.batch(producer, 0, sequence + 20, "" + (sequence + 20));
                assertThat(fast.produce("overtaken", second)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
                assertThat(slow.produce("overtaken", first)).isEqualTo(Errors.NONE);
                assertThat(fast.produce("overtaken", second)).isEqualTo(Errors.NONE);
                assertThat(fast.produce("overtaken", first)).isEqualTo(Errors.NONE);
            }
        }
        assertThat(cluster.readAll("overtaken"))
                .hasSize(80)
                .filteredOn(record -> record.key().equals("k7"))
                .map(ConsumerRecord::value)
                .containsExactly("0", "20", "40", "60");
    }

    @Test
    void retryOfABatchThatManyOthersHavePassedIsToldThatItIsSaved() throws Exception {
        cluster.createTable("passed", 1);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(1))) {
            long producer = wire.newProducer();
            for (int sequence = 0; sequence < 140; sequence += 20) {
                assertThat(wire.produce("passed", Wire.batch(producer, 0, sequence, "a")))
                        .isEqualTo(Errors.NONE);
            }
            assertThat(wire.produce("passed", Wire.batch(producer, 0, 0, "other")))
                    .as("from a client that may give a number to other records")
                    .isEqualTo(Errors.INVALID_RECORD);
            wire.call(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName("apache-kafka-java")
                            .setClientSoftwareVersion("4"),
                    3);
            assertThat(wire.produce("passed", Wire.batch(producer, 0, 20, "a")))
                    .isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
            assertThat(wire.produce("passed", Wire.batch(producer, 0, 40, "b"))).isEqualTo(Errors.INVALID_RECORD);
        }
        assertThat(cluster.readAll("passed")).hasSize(140);
    }

    /** kafkajs takes a failed request's numbers back, and never takes a new epoch. */
    @Test
    void producerThatTakesNumbersBackIsToldOnceAndGoesOn() throws Exception {
        cluster.createTable("rewound", 1);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(1))) {
            long producer = wire.newProducer();
            BiFunction<Integer, String, Errors> send = (sequence, value) -> {
                try {
                    return wire.produce("rewound", Wire.batch(producer, 0, sequence, value));
                } catch (IOException broken) {
                    throw new UncheckedIOException(broken);
                }
            };
            assertThat(send.apply(0, "a")).isEqualTo(Errors.NONE);
            assertThat(send.apply(20, "b")).isEqualTo(Errors.NONE);
            assertThat(send.apply(20, "refused")).isEqualTo(Errors.INVALID_RECORD);
            assertThat(send.apply(0, "b")).as("saved under another number").isEqualTo(Errors.INVALID_RECORD);
            for (String value : List.of("c", "c", "d")) {
                assertThat(send.apply(20, value)).isEqualTo(Errors.NONE);
            }
            for (int sequence = 40; sequence <= 120; sequence += 20) {
                assertThat(send.apply(sequence, "e")).isEqualTo(Errors.NONE);
            }
            assertThat(send.apply(120, "refused")).as("a later failure").isEqualTo(Errors.INVALID_RECORD);
        }
        assertThat(cluster.readAll("rewound"))
                .hasSize(9 * 20)
                .noneMatch(record -> record.value().startsWith("refused"));
    }

    /** kafkajs also takes back the numbers of the partitions in which a failed request was saved. */
    @Test
    void oneRefusalDoesNotSpreadToTheOtherPartitionsOfItsRequest() throws Exception {
        cluster.createTable("wide", 2);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(1))) {
            long producer = wire.newProducer();
            var oversized = MemoryRecords.withIdempotentRecords(
                    Compression.NONE, producer, (short) 0, 0, new SimpleRecord(new byte[(1 << 20) + 1]));

            for (int send = 0; send < 300; send++) {
                assertThat(wire.produceEach("wide", Wire.batch(producer, 0, 0, "beside" + send), oversized))
                        .containsExactly(Errors.NONE, Errors.MESSAGE_TOO_LARGE);
            }

            assertThat(wire.produce("wide", Wire.batch(producer, 0, 0, "next"))).isEqualTo(Errors.NONE);
            assertThat(wire.produce("wide", Wire.batch(producer, 0, 0, "unexplained")))
                    .isEqualTo(Errors.INVALID_RECORD);
        }
        assertThat(cluster.readAll("wide")).hasSize(301 * 20);
    }

    /** While one kafkajs send waits to retry, others take its number. */
    @Test
    void retryWhoseNumberWentToOtherRecordsIsNotSavedAgain() throws Exception {
        cluster.createTable("displaced", 1);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(1))) {
            long producer = wire.newProducer();
            assertThat(wire.produce("displaced", Wire.batch(producer, 0, 0, "unanswered")))
                    .isEqualTo(Errors.NONE);
            assertThat(wire.produce("displaced", Wire.batch(producer, 0, 0, "refused")))
                    .isEqualTo(Errors.INVALID_RECORD);
            for (int sequence = 0; sequence < 200; sequence += 20) {
                assertThat(wire.produce("displaced", Wire.batch(producer, 0, sequence, "other")))
                        .isEqualTo(Errors.NONE);
                assertThat(wire.produce("displaced", Wire.batch(producer, 0, sequence + 20, "unanswered")))
                        .isEqualTo(Errors.INVALID_RECORD);
            }
        }
        assertThat(cluster.readAll("displaced")).hasSize(11 * 20);
    }

    @Test
    void sequenceNumberUsedForOtherRecordsIsRefusedAndANewEpochIsTaken() throws Exception {
        cluster.createTable("reused", 1);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(1))) {
            long producer = wire.newProducer();
            assertThat(wire.produce("reused", Wire.batch(producer, 0, 0, "a"))).isEqualTo(Errors.NONE);
            assertThat(wire.produce("reused", Wire.batch(producer, 0, 0, "b"))).isEqualTo(Errors.INVALID_RECORD);
            assertThat(wire.produce("reused", Wire.batch(producer, 1, 0, "b"))).isEqualTo(Errors.NONE);
            assertThat(wire.produce("reused", Wire.batch(producer, 0, 20, "late")))
                    .isNotEqualTo(Errors.NONE);
        }
        assertThat(cluster.readAll("reused"))
                .hasSize(40)
                .map(ConsumerRecord::value)
                .containsOnly("a", "b");
    }

    @Test
    void refusedRecordsSayWhyAndTheProducerGoesOn() throws Exception {
        cluster.createTable("strict", 1);
        cluster.braid.await(cluster.braid.admin().createFeed("view", List.of("strict"), 1));
        String largest = "x".repeat(1 << 20);
        try (var producer = cluster.producer("max.request.size", 4 << 20)) {
            assertThatThrownBy(producer.send(new ProducerRecord<>("view", "k", "v"))::get)
                    .hasMessageContaining("is a feed");
            assertThatThrownBy(producer.send(new ProducerRecord<>("strict", "k", largest + "x"))::get)
                    .hasCauseInstanceOf(RecordTooLargeException.class);
            producer.send(new ProducerRecord<>("strict", "k", largest)).get();
        }
        assertThat(cluster.readAll("view"))
                .map(record -> record.value().length())
                .containsExactly(1 << 20);
    }

    @Test
    void damagedBatchSavesNothingAndNonsenseEndsOnlyItsOwnConnection() throws Exception {
        cluster.createTable("damaged", 1);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            MemoryRecords batch = Wire.batch(wire.newProducer(), 0, 0, "value");
            batch.buffer().put(batch.sizeInBytes() - 3, (byte) '?');
            assertThat(wire.produce("damaged", batch)).isEqualTo(Errors.INVALID_RECORD);
        }
        for (byte[] nonsense : List.of("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8), new byte[] {0, 0, 0, 3, 9, 9, 9})) {
            try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
                wire.socket.getOutputStream().write(nonsense);
                assertThat(wire.socket.getInputStream().read()).isEqualTo(-1);
            }
        }
        assertThat(cluster.readAll("damaged")).isEmpty();
        assertThat(cluster.nodes.pid(0)).isPresent();
    }

    @Test
    void transactionsAreRefusedAtOnce() {
        try (var producer = cluster.producer("transactional.id", "t")) {
            assertThatThrownBy(producer::initTransactions).hasStackTraceContaining("Braid has no transactions");
        }
    }

    @Test
    void creatingATopicCreatesATableButAskingForOneDoesNot() throws Exception {
        try (var admin = cluster.admin();
                var consumer = cluster.consumer()) {
            List<NewTopic> topic = List.of(new NewTopic("made", 6, (short) 3));
            admin.createTopics(topic).all().get();
            assertThatThrownBy(admin.createTopics(topic).all()::get).hasCauseInstanceOf(TopicExistsException.class);
            assertThat(consumer.partitionsFor("made")).hasSize(6);
            assertThat(consumer.partitionsFor("misspelt")).isEmpty();
            assertThat(admin.listTopics().names().get()).contains("made").doesNotContain("misspelt");
        }
        assertThat(cluster.braid.await(cluster.braid.describe("made")).isTable())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "two words, 1, INVALID_TOPIC_EXCEPTION",
        "-option, 1, INVALID_TOPIC_EXCEPTION",
        "wide, 4097, INVALID_PARTITIONS"
    })
    void validatingATopicRefusesWhatCreatingItWould(String name, int partitions, Errors error) {
        List<NewTopic> topic = List.of(new NewTopic(name, partitions, (short) 3));
        try (var admin = cluster.admin()) {
            for (boolean validateOnly : List.of(true, false)) {
                var options = new CreateTopicsOptions().validateOnly(validateOnly);
                assertThatThrownBy(admin.createTopics(topic, options).all()::get)
                        .hasCauseInstanceOf(error.exception().getClass());
            }
        }
    }

    @Test
    void adminRequestThatNamesTooMuchEndsItsConnection() throws Exception {
        List<String> names = IntStream.range(0, 8193).mapToObj(i -> "n" + i).toList();
        var create = new CreateTopicsRequestData().setValidateOnly(true);
        var configs = new DescribeConfigsRequestData();
        var offsets = new OffsetDeleteRequestData();
        for (String name : names) {
            create.topics().add(new CreateTopicsRequestData.CreatableTopic().setName(name));
            configs.resources().add(new DescribeConfigsRequestData.DescribeConfigsResource().setResourceName(name));
            offsets.topics().add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic().setName(name));
        }
        for (ApiMessage request : List.of(
                create,
                configs,
                offsets,
                new DescribeGroupsRequestData().setGroups(names),
                new DeleteGroupsRequestData().setGroupsNames(names))) {
            try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
                assertThatThrownBy(() -> wire.call(request, request.lowestSupportedVersion()))
                        .isInstanceOf(EOFException.class);
            }
        }
    }
}
