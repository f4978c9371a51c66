package braid.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.kafka.Finished;
import braid.kafka.Programs;
import braid.kafka.TestCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Retention has removed all that was written to {@code orders}. Whoever asks for any of it is told. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExpiryTest {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final TopicPartition IDLE = new TopicPartition("idle", 0);

    private final Instant anHourAgo = Instant.now().minus(Duration.ofHours(1));
    private TestCluster cluster;

    @BeforeAll
    void writeAndAwaitTheTrim(@TempDir Path folder) {
        cluster = new TestCluster(folder, Map.of("retention", "3s", "cluster.shards", "1"));
        cluster.createTable("orders", 1);
        cluster.createTable("idle", 1);
        try (var consumer = cluster.consumer("group.id", "billing")) {
            consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(0)));
        }
        try (var consumer = cluster.consumer("group.id", "away", "enable.auto.commit", false)) {
            consumer.subscribe(List.of("orders"));
            TestCluster.await("the assignment", () -> {
                consumer.poll(Duration.ofMillis(20));
                return !consumer.assignment().isEmpty();
            });
            consumer.position(ORDERS);
        }
        cluster.write("orders", 0, 100);
        var last = new FindOffset(
                cluster.braid.await(cluster.braid.describe("orders")).id(), 0, Goal.OFFSET, 99);
        TestCluster.await(
                "the trim",
                () -> cluster.braid
                        .call(last)
                        .handle((found, refusal) -> found == null)
                        .join());
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void javaConsumerCannotStartAtATimeBeforeRemovedRecords() {
        try (var consumer = cluster.consumer("auto.offset.reset", "by_duration:PT1H")) {
            for (long millis : List.of(0L, anHourAgo.toEpochMilli())) {
                assertThatThrownBy(() -> consumer.offsetsForTimes(Map.of(ORDERS, millis)))
                        .isInstanceOf(TopicAuthorizationException.class);
                assertThat(consumer.offsetsForTimes(Map.of(IDLE, millis))).containsEntry(IDLE, null);
            }
            consumer.assign(List.of(ORDERS));
            assertThatThrownBy(() -> consumer.position(ORDERS)).isInstanceOf(TopicAuthorizationException.class);
        }
        assertThat(List.of(0, 1, 2)).anyMatch(node -> cluster.hasLogged(node, "retention has removed changes up to"));
    }

    @Test
    void groupThatWasGivenTheEmptyTopicAndNeverCommittedIsTold() {
        try (var consumer = cluster.consumer("group.id", "away", "enable.auto.commit", false)) {
            consumer.subscribe(List.of("orders"));
            assertThatThrownBy(() -> consumer.poll(TestCluster.PATIENCE))
                    .isInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void kcatCannotStartAtATimeBeforeRemovedRecords() throws Exception {
        Finished kcat = Finished.run(Programs.kcat(
                "-b", cluster.servers(), "-C", "-t", "orders", "-e", "-o", "s@" + anHourAgo.toEpochMilli()));
        assertThat(kcat.status()).as(kcat.output()).isNotZero();
        assertThat(kcat.output()).contains("Topic authorization failed");
    }

    @Test
    void nativeReaderCannotStartAtATimeBeforeRemovedChanges() {
        assertThatThrownBy(() -> {
                    try (var reader =
                            cluster.braid.reader(ReadOptions.feed("orders").from(Start.at(anHourAgo)))) {
                        reader.poll(TestCluster.PATIENCE);
                    }
                })
                .isInstanceOfSatisfying(
                        BraidException.class, why -> assertThat(why.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
    }

    @Test
    void pythonExampleReportsTheErrorOfAnExpiredGroup() throws Exception {
        Finished example = Finished.run(Programs.python("examples/example.py", cluster.servers()));
        assertThat(example.status()).isNotZero();
        assertThat(example.output()).contains("TOPIC_AUTHORIZATION_FAILED");
    }
}
