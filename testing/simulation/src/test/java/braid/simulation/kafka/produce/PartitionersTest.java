package braid.simulation.kafka.produce;

import static braid.simulation.StockHash.CUSTOM;
import static braid.simulation.StockHash.JAVA;
import static braid.simulation.StockHash.LIBRDKAFKA;
import static braid.simulation.StockHash.SARAMA;
import static org.apache.kafka.common.protocol.Errors.INVALID_RECORD;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.model.ErrorCode;
import braid.model.KeyRule;
import braid.model.Partitioner;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.simulation.ExpectedToFail;
import braid.simulation.HandProducer;
import braid.simulation.SimKafkaProducer.Library;
import braid.simulation.SimNode;
import braid.simulation.StockHash;
import braid.simulation.Story;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients' default partitioners differ, and would put a key in two Kafka partitions. */
final class PartitionersTest extends Story {
    private static final int PARTITIONS = 4;
    private static final List<String> KEYS =
            IntStream.range(0, 200).mapToObj(number -> "order-" + number).toList();

    /** No two of the hashes agree on its partition. */
    private static final List<String> CONTESTED = KEYS.stream()
            .filter(key -> List.of(JAVA, LIBRDKAFKA, SARAMA).stream()
                            .map(hash -> hash.partitionOf(key, PARTITIONS))
                            .distinct()
                            .count()
                    == 3)
            .limit(1)
            .toList();

    private String topic = "events";

    @BeforeEach
    void start() {
        start(6, 2, 20, 1);
        world.await(cluster.operator.admin().createPinnedTable(topic, PARTITIONS));
    }

    @Test
    void anotherHashIsRefusedFromItsFirstKey() {
        assertThat(write(0, KEYS, JAVA)).containsOnly(NONE);
        pass(1);

        assertThat(write(1, CONTESTED, LIBRDKAFKA)).containsOnly(INVALID_RECORD);
        assertThat(write(2, KEYS, CUSTOM)).containsOnly(INVALID_RECORD);
        assertThat(partitioner()).isEqualTo(Partitioner.MURMUR2);
    }

    @Test
    void declaringAutoAgainForgetsNoLearntHash() {
        assertThat(write(0, KEYS, JAVA)).containsOnly(NONE);
        declare(Partitioner.AUTO);

        assertThat(write(1, CONTESTED, LIBRDKAFKA)).containsOnly(INVALID_RECORD);
    }

    @Test
    void anotherHashIsRefusedOnEveryNodeAndAfterARestart() {
        assertThat(write(0, KEYS, JAVA)).containsOnly(NONE);
        restartAll();

        for (SimNode node : cluster.nodes) {
            assertThat(write(node.id(), CONTESTED, LIBRDKAFKA)).containsOnly(INVALID_RECORD);
            assertThat(write(node.id(), KEYS, JAVA)).containsOnly(NONE);
        }
    }

    @Test
    void theFirstKeysCountOverAllNodesProducersAndRestarts() {
        for (int key = 0; key < KeyRule.FIRST_KEYS; key++) {
            assertThat(partitioner()).isEqualTo(Partitioner.AUTO);
            assertThat(write(key % 6, KEYS.subList(key, key + 1), SARAMA)).containsOnly(NONE);
            pass(1);
            if (key == 10) {
                restartAll();
            }
        }

        assertThat(partitioner()).isEqualTo(Partitioner.FNV1A);
    }

    @Test
    void partitionsThatAreChosenOnPurposeFromTheStartAreKeptAndTheDoctorNamesTheTable() {
        assertThat(write(1, KEYS, CUSTOM)).containsOnly(NONE);
        assertThat(write(2, KEYS, JAVA)).containsOnly(NONE);
        assertThat(write(3, KEYS, LIBRDKAFKA)).containsOnly(NONE);
        assertThat(ailments()).contains(Ailment.PARTITIONER_UNKNOWN);

        declare(Partitioner.ANY);
        pass(10);

        assertThat(ailments()).doesNotContain(Ailment.PARTITIONER_UNKNOWN);
    }

    @Test
    void aProducerOfFewKeysIsNotLockedOutByALaterOne() {
        assertThat(write(1, KEYS.subList(0, 8), LIBRDKAFKA)).containsOnly(NONE);
        assertThat(write(0, KEYS, JAVA)).containsOnly(NONE);
        restartAll();

        assertThat(write(2, KEYS, LIBRDKAFKA)).containsOnly(NONE);
        assertThat(ailments()).contains(Ailment.PARTITIONER_UNKNOWN);
    }

    @ExpectedToFail
    void aSecondHashAmongATablesFirstKeysSplitsNoKey() {
        assertThat(write(0, CONTESTED, JAVA)).containsOnly(NONE);
        pass(1);

        assertThat(write(1, CONTESTED, LIBRDKAFKA)).as(ExpectedToFail.SYMPTOM).containsOnly(INVALID_RECORD);
    }

    @Test
    void aDeclaredPartitionerHoldsFromTheTablesFirstKeyUntilAnotherIsDeclared() {
        declare(Partitioner.CRC32);
        assertThat(write(0, CONTESTED, JAVA)).containsOnly(INVALID_RECORD);
        assertThat(write(0, KEYS, LIBRDKAFKA)).containsOnly(NONE);

        declare(Partitioner.MURMUR2);

        assertThat(write(0, CONTESTED, LIBRDKAFKA)).containsOnly(INVALID_RECORD);
        assertThat(write(0, KEYS, JAVA)).containsOnly(NONE);
        assertRefused(
                ErrorCode.INVALID_ARGUMENT,
                () -> world.await(cluster.operator.admin().setPartitioner("changes", Partitioner.ANY)));
    }

    /** sarama does not give the numbers of a refused batch to the next one. */
    @Test
    void anIdempotentProducerGoesOnAfterABatchThatDidNotFitThePartitioner() {
        declare(Partitioner.MURMUR2);
        HandProducer producer = new HandProducer(cluster, Library.SARAMA.software, 0);
        String good = CONTESTED.get(0);
        int partition = JAVA.partitionOf(good, PARTITIONS);
        String bad = KEYS.stream()
                .filter(key -> JAVA.partitionOf(key, PARTITIONS) != partition)
                .findFirst()
                .orElseThrow();
        List<Errors> answers = new ArrayList<>();
        for (String key : List.of(good, bad, good, bad, bad, good)) {
            var batch = producer.numbered(0, answers.size(), HandProducer.record(1, key, "value"));
            answers.add(Errors.forCode(world.await(producer.send(HandProducer.to(topic, partition, batch)))
                    .errorCode()));
        }

        assertThat(answers).containsExactly(NONE, INVALID_RECORD, NONE, INVALID_RECORD, INVALID_RECORD, NONE);
        var overtaking = producer.numbered(0, answers.size() + 1, HandProducer.record(1, good, "value"));
        assertThat(world.await(producer.send(HandProducer.to(topic, partition, overtaking)))
                        .errorCode())
                .isEqualTo(Errors.NOT_ENOUGH_REPLICAS.code());
    }

    @Test
    void emptyKeysGoAnywhere() {
        declare(Partitioner.MURMUR2);

        for (int partition = 0; partition < PARTITIONS; partition++) {
            assertThat(world.await(send(producerAt(0), partition, 1, "", "value")))
                    .isEqualTo(NONE);
        }
    }

    /** No node sees both records, so only the declared hash can tell that the late one is misplaced. */
    @Test
    void aKeyOfAHashedTableWithADeclaredPartitionerEndsOnItsLastValue() {
        topic = "hashed";
        world.await(cluster.operator.admin().createTable(topic, 100, "", PARTITIONS, Partitioner.MURMUR2));
        int home = JAVA.partitionOf("key", PARTITIONS);

        assertThat(world.await(send(producerAt(0), home, 2_000, "key", "shipped")))
                .isEqualTo(NONE);
        assertThat(world.await(send(producerAt(1), (home + 1) % PARTITIONS, 1_000, "key", "placed")))
                .isEqualTo(INVALID_RECORD);

        assertThat(read(ReadOptions.feed(topic).untilNow()))
                .map(Change::valueText)
                .containsExactly("shipped");
    }

    @Test
    void withoutTheCatalogOnlyAKeyThatRulesOutAHashWaits() {
        assertThat(write(0, CONTESTED, JAVA)).containsOnly(NONE);
        world.await(cluster.operator.admin().createPinnedTable("untouched", PARTITIONS));
        var table = world.await(cluster.operator.describe(topic)).tables().get(0);
        List<SimNode> down = cluster.replicasOf(-1).subList(0, 2);
        String key = KEYS.stream()
                .filter(each -> !CONTESTED.contains(each))
                .filter(each -> !cluster.replicasOf(table.foundingShardOf(JAVA.partitionOf(each, PARTITIONS)))
                        .containsAll(down))
                .findFirst()
                .orElseThrow();
        int node = cluster.replicasOf(table.foundingShardOf(JAVA.partitionOf(key, PARTITIONS)))
                .get(0)
                .id();
        pass(1);
        down.forEach(each -> each.host.crash());
        pass(3);
        HandProducer producer = producerAt(node);
        producer.client.patiently();

        assertThat(world.await(send(producer, JAVA.partitionOf(key, PARTITIONS), 1, key, "new")))
                .isEqualTo(NONE);
        topic = "untouched";
        var first = send(producer, JAVA.partitionOf(CONTESTED.get(0), PARTITIONS), 1, CONTESTED.get(0), "first");
        pass(12);
        assertThat(first).isNotDone();
        down.forEach(SimNode::restart);

        assertThat(world.await(first)).isEqualTo(NONE);
    }

    private void restartAll() {
        pass(1);
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        pass(2);
    }

    private void declare(Partitioner partitioner) {
        world.await(cluster.operator.admin().setPartitioner(topic, partitioner));
        pass(1);
    }

    private Partitioner partitioner() {
        return world.await(cluster.operator.describe(topic)).partitioner();
    }

    private List<Ailment> ailments() {
        return world.await(cluster.operator.call(new Diagnose())).findings().stream()
                .map(Finding::ailment)
                .toList();
    }

    private HandProducer producerAt(int node) {
        return new HandProducer(cluster, Library.LIBRDKAFKA.software, node);
    }

    /** Returns the answer for each partition that has any of the keys. */
    private List<Errors> write(int node, List<String> keys, StockHash hash) {
        HandProducer producer = producerAt(node);
        return IntStream.range(0, PARTITIONS)
                .boxed()
                .<Errors>mapMulti((partition, answers) -> {
                    SimpleRecord[] records = keys.stream()
                            .filter(key -> hash.partitionOf(key, PARTITIONS) == partition)
                            .map(key -> HandProducer.record(1, key, "value"))
                            .toArray(SimpleRecord[]::new);
                    if (records.length > 0) {
                        answers.accept(world.await(send(producer, partition, records)));
                    }
                })
                .toList();
    }

    private CompletableFuture<Errors> send(
            HandProducer producer, int partition, long timestamp, String key, String value) {
        return send(producer, partition, HandProducer.record(timestamp, key, value));
    }

    private CompletableFuture<Errors> send(HandProducer producer, int partition, SimpleRecord... records) {
        return producer.send(HandProducer.to(topic, partition, HandProducer.plain(records)))
                .thenApply(answer -> Errors.forCode(answer.errorCode()));
    }
}
