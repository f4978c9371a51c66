package braid.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaProducer.Library;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients' default partitioners differ, and would put a key of a pinned table in two streams. */
final class PartitionersTest extends Story {
    private static final int PARTITIONS = 4;
    private static final List<String> KEYS =
            IntStream.range(0, 200).mapToObj(number -> "order-" + number).toList();

    @BeforeEach
    void startWithJavasKeys() {
        start(new Plan(3, 2, keeping(Duration.ofMinutes(2)), tuning(1 << 20, 4, 64 << 10, 1 << 20)), 20, 1);
        world.await(cluster.operator.admin().createPinnedTable("events", PARTITIONS));
        assertThat(write(Library.JAVA, 0, KEYS, PartitionersTest::murmur2)).containsOnly(Errors.NONE);
    }

    @Test
    void anotherHashIsRefusedOnEveryNodeAndAfterARestart() {
        restartAll();

        assertThat(write(Library.LIBRDKAFKA, 1, KEYS, PartitionersTest::crc32)).containsOnly(Errors.INVALID_RECORD);
        assertThat(write(Library.LIBRDKAFKA, 2, KEYS, PartitionersTest::murmur2))
                .containsOnly(Errors.NONE);
    }

    @Test
    void partitionsThatAreChosenOnPurposeAreKept() {
        assertThat(write(Library.LIBRDKAFKA, 1, KEYS, key -> key[key.length - 1]))
                .containsOnly(Errors.NONE);
        assertThat(write(Library.LIBRDKAFKA, 1, KEYS.subList(0, 3), PartitionersTest::crc32))
                .as("a few that fit by chance")
                .containsOnly(Errors.NONE);
    }

    @Test
    void anotherHashIsTakenOnlyOnceTheFirstsRecordsHavePassedRetention() {
        pass(100);
        assertThat(write(Library.JAVA, 0, KEYS, PartitionersTest::murmur2)).containsOnly(Errors.NONE);
        pass(100);
        assertThat(write(Library.LIBRDKAFKA, 1, KEYS, PartitionersTest::crc32)).containsOnly(Errors.INVALID_RECORD);
        pass(50);

        assertThat(write(Library.LIBRDKAFKA, 1, KEYS, PartitionersTest::crc32)).containsOnly(Errors.NONE);
    }

    @Test
    void aStandingProducerOfFewKeysIsNotLockedOutByALaterOne() {
        pass(150);
        HandProducer standing = writeFewKeysOften();
        assertThat(write(Library.JAVA, 0, KEYS, PartitionersTest::murmur2)).containsOnly(Errors.NONE);

        assertThat(write(standing, KEYS, PartitionersTest::crc32)).containsOnly(Errors.NONE);
        assertThat(write(Library.LIBRDKAFKA, 2, KEYS, PartitionersTest::crc32))
                .as("after it has moved to another node")
                .containsOnly(Errors.NONE);
    }

    @Test
    void norIfAllNodesRestartInBetween() {
        pass(150);
        HandProducer standing = writeFewKeysOften();
        assertThat(write(Library.JAVA, 0, KEYS, PartitionersTest::murmur2)).containsOnly(Errors.NONE);
        restartAll();
        standing.reconnect(2);

        assertThat(write(Library.LIBRDKAFKA, 2, KEYS, PartitionersTest::crc32)).containsOnly(Errors.INVALID_RECORD);
        assertThat(write(standing, KEYS, PartitionersTest::crc32)).containsOnly(Errors.NONE);
    }

    @Test
    void aProducerIsRefusedThoughItTakesTurnsWithAnotherOfItsName() {
        HandProducer right = new HandProducer(cluster, Library.LIBRDKAFKA.software, 1);
        HandProducer wrong = new HandProducer(cluster, right.client.host, Library.LIBRDKAFKA.software, 1);
        List<Errors> answers = new ArrayList<>();

        for (String key : KEYS.subList(0, 30)) {
            assertThat(write(right, List.of(key), PartitionersTest::murmur2)).containsOnly(Errors.NONE);
            answers.addAll(write(wrong, List.of(key), PartitionersTest::crc32));
        }

        assertThat(answers).contains(Errors.INVALID_RECORD);
    }

    @ExpectedToFail
    void anotherHashIsRefusedFromItsFirstKey() {
        assertThat(write(Library.LIBRDKAFKA, 1, KEYS.subList(0, 11), PartitionersTest::crc32))
                .as(ExpectedToFail.SYMPTOM)
                .contains(Errors.INVALID_RECORD);
    }

    @Test
    void butIsRefusedIfItCameSecond() {
        pass(1);

        assertThat(write(writeFewKeysOften(), KEYS, PartitionersTest::crc32)).containsOnly(Errors.INVALID_RECORD);
    }

    private void restartAll() {
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        pass(2);
    }

    private HandProducer writeFewKeysOften() {
        HandProducer producer = new HandProducer(cluster, Library.LIBRDKAFKA.software, 1);
        for (int round = 0; round < 40; round++) {
            assertThat(write(producer, KEYS.subList(0, 8), PartitionersTest::crc32))
                    .containsOnly(Errors.NONE);
        }
        pass(1);
        return producer;
    }

    private List<Errors> write(Library library, int node, List<String> keys, ToLongFunction<byte[]> hash) {
        return write(new HandProducer(cluster, library.software, node), keys, hash);
    }

    private List<Errors> write(HandProducer producer, List<String> keys, ToLongFunction<byte[]> hash) {
        return IntStream.range(0, PARTITIONS)
                .boxed()
                .<Errors>mapMulti((partition, answers) -> {
                    SimpleRecord[] records = keys.stream()
                            .filter(key -> hash.applyAsLong(key.getBytes(UTF_8)) % PARTITIONS == partition)
                            .map(key -> HandProducer.record(1, key, "value"))
                            .toArray(SimpleRecord[]::new);
                    if (records.length > 0) {
                        var answer = producer.send(HandProducer.to("events", partition, HandProducer.plain(records)));
                        answers.accept(Errors.forCode(world.await(answer).errorCode()));
                    }
                })
                .toList();
    }

    private static long murmur2(byte[] key) {
        return Utils.toPositive(Utils.murmur2(key));
    }

    private static long crc32(byte[] key) {
        CRC32 checksum = new CRC32();
        checksum.update(key);
        return checksum.getValue();
    }
}
