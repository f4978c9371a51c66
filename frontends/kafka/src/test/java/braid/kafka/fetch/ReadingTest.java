package braid.kafka.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Saved;
import braid.kafka.ClusterFixture;
import braid.kafka.TestCluster;
import braid.kafka.Wire;
import braid.model.Header;
import braid.model.Stamps;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.wire.Bytes;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadingTest extends ClusterFixture {
    @Test
    void recordHasTheChangeItsTimeAndItsPlace() {
        cluster.createTable("stock", 1);
        List<Header> headers = List.of(new Header("by", Bytes.utf8("Zoë")));
        Saved put = cluster.braid.await(
                cluster.braid.writer().put("stock", Bytes.utf8("tea"), Bytes.utf8("green"), headers));
        cluster.braid.await(cluster.braid.writer().delete("stock", "tea"));

        var records = cluster.readAll("stock");
        assertThat(records).map(ConsumerRecord::value).containsExactly("green", null);
        assertThat(records.get(0).key()).isEqualTo("tea");
        assertThat(records.get(0).timestamp()).isEqualTo(Stamps.toMillis(put.stamp()));
        assertThat(records.get(0).headers())
                .map(header -> header.key() + "=" + new String(header.value(), UTF_8))
                .containsExactly(
                        "by=Zoë", "braid.table=stock", "braid.partition=" + put.partition(), "braid.sequence=1");
    }

    @Test
    void offsetNamesTheSameChangeOnEveryNodeAlsoAfterAResize() throws Exception {
        cluster.createTable("many", 4);
        cluster.braid.await(cluster.braid.admin().createFeed("dense", List.of("many"), 1));
        for (int step = 0; step < 40; step++) {
            cluster.write("many", step * 1500, (step + 1) * 1500);
            if (step == 20) {
                cluster.braid.await(cluster.braid.admin().resize("dense", 5));
            }
        }
        var all = cluster.readAll("dense");
        assertThat(all)
                .map(ConsumerRecord::offset)
                .isEqualTo(LongStream.range(0, 60_000).boxed().toList());

        Random random = new Random(1);
        for (int node = 0; node < 3; node++) {
            try (Wire wire = new Wire(cluster.nodes.kafkaAddress(node))) {
                // Going back makes the frontend search for each.
                for (int offset = 59_999; offset >= 0; offset -= 1 + random.nextInt(8000)) {
                    var answer = wire.fetch("dense", offset, 1);
                    assertThat(answer.highWatermark()).isEqualTo(60_000);
                    List<Long> offsets = new ArrayList<>();
                    for (var record : ((MemoryRecords) answer.records()).records()) {
                        offsets.add(record.offset());
                        assertThat(Utils.utf8(record.value()))
                                .isEqualTo(all.get((int) record.offset()).value());
                    }
                    assertThat(offsets).contains((long) offset);
                }
            }
        }
    }

    @Test
    void consumerStartsAtTheEndOrAtATime() {
        cluster.createTable("timed", 1);
        TopicPartition partition = new TopicPartition("timed", 0);
        cluster.write("timed", 0, 100);
        long after = cluster.readAll("timed").get(99).timestamp() + 1;
        try (var consumer = cluster.consumer()) {
            assertThat(consumer.offsetsForTimes(Map.of(partition, after)).get(partition))
                    .isNull();
            consumer.assign(List.of(partition));
            assertThat(consumer.position(partition)).isEqualTo(100);
            TestCluster.await("the time", () -> System.currentTimeMillis() > after);
            cluster.write("timed", 100, 110);
            assertThat(TestCluster.take(consumer, 10)).hasSize(10).allMatch(record -> record.offset() >= 100);
            var records = cluster.readAll("timed");
            assertThat(consumer.offsetsForTimes(Map.of(partition, after)).get(partition))
                    .isEqualTo(new OffsetAndTimestamp(100, records.get(100).timestamp()));
            assertThat(consumer.offsetsForTimes(Map.of(partition, 1L)).get(partition))
                    .isEqualTo(new OffsetAndTimestamp(0, records.get(0).timestamp()));
        }
    }

    @Test
    void offsetBeyondTheEndIsAnErrorAndNotAWait() {
        cluster.createTable("short", 1);
        cluster.write("short", 0, 10);
        try (var consumer = cluster.consumer()) {
            consumer.assign(List.of(new TopicPartition("short", 0)));
            consumer.seek(new TopicPartition("short", 0), 11);
            assertThatThrownBy(() -> TestCluster.take(consumer, 1)).isInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void runningConsumerDoesNotCarryItsOffsetIntoANewFeedOfTheSameName() throws Exception {
        cluster.createTable("source", 1);
        cluster.write("source", 0, 10);
        cluster.braid.await(cluster.braid.admin().createFeed("twice", List.of("source"), 1));
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(wire.fetch("twice", 5, 1).errorCode()).isZero();
            cluster.braid.await(cluster.braid.admin().dropFeed("twice"));
            cluster.braid.await(cluster.braid.admin().createFeed("twice", List.of("source"), 1));
            short error = Errors.UNKNOWN_TOPIC_OR_PARTITION.code();
            while (error == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
                error = wire.fetch("twice", 10, 1).errorCode();
            }
            assertThat(Errors.forCode(error)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
            cluster.write("source", 10, 20);
            assertThat(Errors.forCode(wire.fetch("twice", 10, 1).errorCode()))
                    .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
            assertThat(wire.fetch("twice", 0, 1).records().sizeInBytes()).isPositive();
        }
    }

    @Test
    void moreReadersOfHistoryThanFlowsAllGetTheirTurn() throws Exception {
        cluster.createTable("crowded", 1);
        cluster.write("crowded", 0, 1000);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            for (int offset = 999; offset > 900; offset--) {
                var records = (MemoryRecords) wire.fetch("crowded", offset, 1).records();
                assertThat(records.batches().iterator().next().baseOffset()).isEqualTo(offset);
            }
        }
    }

    @Test
    void crowdThatIsBehindGetsEveryRecordFromWhereEachBegan() throws Exception {
        cluster.createTable("convoy", 1);
        cluster.write("convoy", 0, 150_000);
        List<Callable<Long>> crowd = IntStream.range(0, 70)
                .<Callable<Long>>mapToObj(place -> () -> readOn("convoy", 149_000 - place * 2_100L, 150_000))
                .toList();
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            for (Future<Long> reached : threads.invokeAll(crowd)) {
                assertThat(reached.get()).isEqualTo(150_000);
            }
        } finally {
            threads.shutdown();
        }
    }

    @Test
    void patientConsumerGetsLiveRecordsThoughItsFetchNeverFills() {
        cluster.createTable("patient", 1);
        try (var consumer = cluster.consumer("fetch.min.bytes", 8_000_000, "fetch.max.wait.ms", 30)) {
            consumer.assign(List.of(new TopicPartition("patient", 0)));
            consumer.seek(new TopicPartition("patient", 0), 0);
            for (long first = 0; first < 200; first += 20) {
                cluster.write("patient", 0, 20);
                assertThat(TestCluster.take(consumer, 20))
                        .map(ConsumerRecord::offset)
                        .isEqualTo(LongStream.range(first, first + 20).boxed().toList());
            }
        }
    }

    @Test
    void expiredOffsetIsAnErrorOnWhichADefaultConsumerDoesNotReset(@TempDir Path own) throws Exception {
        TopicPartition partition = new TopicPartition("brief", 0);
        try (TestCluster brief = new TestCluster(own, Map.of("retention", "3s"));
                var consumer = brief.consumer()) {
            brief.createTable("brief", 1);
            brief.write("brief", 0, 100);
            var find = new FindOffset(
                    brief.braid.await(brief.braid.describe("brief")).id(), 0, Goal.OFFSET, 99);
            TestCluster.await(
                    "the trim",
                    () -> brief.braid
                            .call(find)
                            .handle((found, refusal) -> found == null)
                            .join());
            assertThat(consumer.beginningOffsets(List.of(partition))).containsEntry(partition, 100L);
            consumer.assign(List.of(partition));
            consumer.seek(partition, 40);
            assertThatThrownBy(() -> TestCluster.take(consumer, 1)).isInstanceOf(TopicAuthorizationException.class);
            assertThat(consumer.position(partition)).isEqualTo(40);
            int leader = consumer.partitionsFor("brief").get(0).leader().id();
            assertThat(Files.readString(brief.nodes.log(leader))).contains("Offset 40 has passed retention");

            keepEverythingFromNowOn(brief);
            brief.write("brief", 100, 101);
            consumer.seekToBeginning(List.of(partition));
            assertThat(TestCluster.take(consumer, 1).get(0).offset()).isEqualTo(100);
        }
    }

    @Test
    void requestThatNamesTooManyPartitionsEndsItsConnection() throws Exception {
        var topic = new FetchRequestData.FetchTopic()
                .setTopic("any")
                .setPartitions(IntStream.rangeClosed(0, 8192)
                        .mapToObj(number -> new FetchRequestData.FetchPartition().setPartition(number))
                        .toList());
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(1))) {
            assertThatThrownBy(() -> wire.call(new FetchRequestData().setTopics(List.of(topic)), 12))
                    .isInstanceOf(EOFException.class);
        }
    }

    @Test
    void nodeThatReachesNoOtherSendsItsConsumersAway() throws Exception {
        cluster.createTable("alone", 1);
        cluster.write("alone", 0, 1);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            wire.fetch("alone", 0, 1);
            cluster.nodes.pause(1);
            cluster.nodes.pause(2);
            assertThatThrownBy(() -> wire.fetch("alone", 1, 1)).isInstanceOf(EOFException.class);
        } finally {
            cluster.nodes.resume(1);
            cluster.nodes.resume(2);
            cluster.braid.await(cluster.braid.admin().awaitReady());
        }
    }

    /** Fetches from one offset up to another, and checks that no batch leaves a gap. */
    private long readOn(String topic, long from, long end) throws IOException {
        long next = from;
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(1))) {
            while (next < end) {
                for (var batch :
                        ((MemoryRecords) wire.fetch(topic, next, 200_000).records()).batches()) {
                    assertThat(next).isBetween(batch.baseOffset(), batch.lastOffset());
                    next = batch.nextOffset();
                }
            }
        }
        return next;
    }

    private void keepEverythingFromNowOn(TestCluster brief) throws IOException {
        for (int node = 0; node < 3; node++) {
            brief.nodes.kill(node);
            Path file = brief.nodes.log(node).resolveSibling("braid.conf");
            Files.writeString(file, Files.readString(file).replaceFirst("retention *= *3s", "retention = 1d"));
        }
        List.of(0, 1, 2).forEach(brief.nodes::start);
    }
}
