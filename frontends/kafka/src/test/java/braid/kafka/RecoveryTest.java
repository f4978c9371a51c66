package braid.kafka;

import static braid.protocol.KafkaProtocol.JUMP_LIMIT;
import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static braid.protocol.KafkaProtocol.SHIFT_STEP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Admin;
import braid.model.BraidException;
import braid.protocol.Numbering;
import braid.server.MovedFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery gives the positions of lost changes to others. No offset may carry a consumer past those. */
class RecoveryTest {
    private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

    @Test
    void offsetAmongLostChangesIsRefusedAndOneBeforeThemMissesNothing(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = new TestCluster(folder, Map.of("cluster.shards", "1"));
                var running = consumerAt(cluster, 0)) {
            cluster.createTable("orders", 1);
            cluster.write("orders", 0, 10);
            assertThat(cluster.readAll("orders")).hasSize(10); // Its entry tells the disks that those are committed.
            cluster.nodes.kill(0);
            cluster.nodes.copyDisk(0);
            cluster.nodes.start(0);
            loseTenChangesThatItHasRead(cluster, running);
            cluster.braid.await(cluster.braid.admin().acceptNewGroups());
            try (var producer = cluster.producer()) { // The shard has lost what it told the old writer.
                for (int i = 0; i < 30; i++) {
                    var unused = producer.send(new ProducerRecord<>("orders", "k", "later"));
                }
            }

            assertThatThrownBy(() -> TestCluster.take(running, 1)).isInstanceOf(TopicAuthorizationException.class);
            try (var stale = consumerAt(cluster, 11);
                    var safe = consumerAt(cluster, 5)) {
                long jump = safe.endOffsets(List.of(PARTITION)).get(PARTITION) - 40;
                assertThat(jump).isBetween(LEAST_JUMP, JUMP_LIMIT);
                assertThat(jump % SHIFT_STEP).isZero();
                assertThat(TestCluster.take(safe, 35))
                        .map(ConsumerRecord::offset)
                        .isEqualTo(LongStream.range(5, 40)
                                .mapToObj(position -> position < 10 ? position : jump + position)
                                .toList());
                assertThat(safe.endOffsets(List.of(PARTITION))).containsEntry(PARTITION, jump + 40);
                try (var resumed = consumerAt(cluster, jump + 35)) {
                    assertThat(TestCluster.take(resumed, 5).get(0).offset()).isEqualTo(jump + 35);
                }
                assertThatThrownBy(() -> TestCluster.take(stale, 1)).isInstanceOf(TopicAuthorizationException.class);
            }
        }
    }

    @Test
    void offsetFromAfterABackupIsRefusedAfterItsRestore(@TempDir Path folder) {
        try (TestCluster cluster = new TestCluster(folder, Map.of("cluster.shards", "2"))) {
            cluster.createTable("orders", 1);
            cluster.write("orders", 0, 10);
            assertThat(cluster.readAll("orders")).hasSize(10);
            restartAll(cluster, cluster.nodes::copyDisk);
            cluster.write("orders", 10, 20);
            restore(cluster);
            try (var producer = cluster.producer()) {
                for (int i = 0; i < 30; i++) {
                    var unused = producer.send(new ProducerRecord<>("orders", "k" + i, "later"));
                }
            }

            try (var stale = consumerAt(cluster, 20);
                    var safe = consumerAt(cluster, 10)) {
                assertThatThrownBy(() -> TestCluster.take(stale, 1)).isInstanceOf(TopicAuthorizationException.class);
                assertThat(safe.poll(Duration.ofSeconds(2)))
                        .as("it may be of a lost group")
                        .isEmpty();
                cluster.braid.await(cluster.braid.admin().acceptNewGroups());
                List<Long> offsets = TestCluster.take(safe, 30).stream()
                        .map(ConsumerRecord::offset)
                        .toList();
                long first = offsets.get(0);
                assertThat(first).isBetween(LEAST_JUMP, JUMP_LIMIT);
                assertThat(first % SHIFT_STEP).isEqualTo(10);
                assertThat(offsets)
                        .isEqualTo(LongStream.range(first, first + 30).boxed().toList());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void everyGroupIsStoppedByARestoreUntilItIsResumed(String protocol, @TempDir Path folder) {
        try (TestCluster cluster = new TestCluster(folder, Map.of("cluster.shards", "2"))) {
            cluster.createTable("orders", 1);
            cluster.write("orders", 0, 10);
            try (var idle = memberOf(cluster, "idle", protocol)) {
                assertThat(TestCluster.take(idle, 10)).hasSize(10);
            }
            try (var busy = memberOf(cluster, "busy", protocol)) {
                assertThat(TestCluster.take(busy, 10)).hasSize(10);
                busy.commitSync();
                restartAll(cluster, cluster.nodes::copyDisk);
                cluster.write("orders", 10, 20);
                assertThat(TestCluster.take(busy, 10)).hasSize(10);
            }
            try (var lost = memberOf(cluster, "lost", protocol)) {
                assertThat(TestCluster.take(lost, 20)).hasSize(20);
            }
            restore(cluster);
            try (var producer = cluster.producer()) {
                var unused = producer.send(new ProducerRecord<>("orders", "k", "later"));
            }

            for (String group : List.of("idle", "busy", "lost")) {
                try (var member = memberOf(cluster, group, protocol)) {
                    assertThatThrownBy(() -> TestCluster.take(member, 1))
                            .hasMessageContaining(Errors.TOPIC_AUTHORIZATION_FAILED.message());
                    assertThatThrownBy(() -> TestCluster.take(member, 1))
                            .hasMessageContaining(Errors.TOPIC_AUTHORIZATION_FAILED.message());
                    cluster.braid.await(cluster.braid.groups().resume(group));
                    int unread = group.equals("lost") ? 11 : 1;
                    assertThat(
                                    protocol.equals("classic")
                                            ? TestCluster.take(member, unread)
                                            : takeAfterErrors(member, unread))
                            .map(ConsumerRecord::value)
                            .hasSize(unread)
                            .endsWith("later");
                }
            }
            cluster.braid.await(cluster.braid.admin().acceptNewGroups(List.of("lost"), List.of()));
            try (var member = memberOf(cluster, "new", protocol)) {
                assertThat(TestCluster.take(member, 11)).hasSize(11);
            }
        }
    }

    @Test
    void laterRecoveryThatGoesFurtherBackEndsTheEraBeforeIt() {
        Numbering twice = new Numbering(2, 0, List.of(10L, 20L), List.of(LEAST_JUMP, 2 * LEAST_JUMP));
        assertThat(twice.positionOf(LEAST_JUMP + 20)).isEqualTo(20);
        assertThat(twice.offsetAt(20)).isEqualTo(LEAST_JUMP + 20);
        assertThat(twice.offsetAfter(20)).isEqualTo(2 * LEAST_JUMP + 20);
        assertThat(twice.positionOf(2 * LEAST_JUMP + 3)).as("in the gap").isEqualTo(20);
        assertThatThrownBy(() -> twice.positionOf(11)).isInstanceOf(BraidException.class);
        assertThatThrownBy(() -> twice.positionOf(LEAST_JUMP + 21)).isInstanceOf(BraidException.class);

        Numbering further = new Numbering(2, 0, List.of(10L, 4L), List.of(LEAST_JUMP, 2 * LEAST_JUMP));
        assertThat(further.offsetAfter(4)).isEqualTo(2 * LEAST_JUMP + 4);
        assertThat(further.offsetAfter(12)).isEqualTo(2 * LEAST_JUMP + 12);
        assertThat(further.positionOf(4)).isEqualTo(4);
        assertThatThrownBy(() -> further.positionOf(5)).isInstanceOf(BraidException.class);
        assertThatThrownBy(() -> further.positionOf(LEAST_JUMP + 10)).isInstanceOf(BraidException.class);
    }

    /** Under the consumer protocol, a poll also throws the errors of heartbeats that were refused before it. */
    private static List<ConsumerRecord<String, String>> takeAfterErrors(
            KafkaConsumer<String, String> member, int atLeast) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        TestCluster.await(atLeast + " records", () -> {
            try {
                member.poll(Duration.ofMillis(100)).forEach(records::add);
            } catch (TopicAuthorizationException earlier) {
                assertThat(records).isEmpty();
            }
            return records.size() >= atLeast;
        });
        return records;
    }

    private static void restore(TestCluster cluster) {
        restartAll(cluster, node -> {
            cluster.nodes.restoreDisk(node);
            cluster.nodes.nameRestore(node, "second");
        });
    }

    /** One node's disk goes back in time, and the other two are emptied. */
    private static void loseTenChangesThatItHasRead(TestCluster cluster, KafkaConsumer<String, String> consumer)
            throws IOException {
        cluster.braid.await(cluster.braid.admin().awaitReady());
        cluster.write("orders", 10, 20);
        assertThat(TestCluster.take(consumer, 20)).hasSize(20);
        List.of(0, 1, 2).forEach(cluster.nodes::kill);
        cluster.nodes.restoreDisk(0);
        MovedFolder.accept(cluster.nodes.dataDir(0)); // It stands for a node that lagged, not a backup.
        cluster.nodes.wipeDisk(1);
        cluster.nodes.wipeDisk(2);
        List.of(0, 1, 2).forEach(cluster.nodes::start);
        Admin admin = cluster.braid.admin();
        cluster.braid.await(admin.previewRecovery(-1).thenCompose(admin::recover));
        cluster.braid.await(admin.previewRecovery(0).thenCompose(admin::recover));
        cluster.braid.await(cluster.braid.admin().awaitReady());
    }

    private static void restartAll(TestCluster cluster, Consumer<Integer> whileStopped) {
        List<Integer> all = List.of(0, 1, 2);
        all.forEach(cluster.nodes::kill);
        all.forEach(whileStopped);
        all.forEach(cluster.nodes::start);
        cluster.braid.await(cluster.braid.admin().awaitReady());
    }

    private static KafkaConsumer<String, String> memberOf(TestCluster cluster, String group, String protocol) {
        var consumer = protocol.equals("classic")
                ? cluster.consumer("group.id", group, "auto.offset.reset", "earliest", "session.timeout.ms", 10_000)
                : cluster.consumer("group.id", group, "auto.offset.reset", "earliest", "group.protocol", protocol);
        consumer.subscribe(List.of("orders"));
        return consumer;
    }

    private static KafkaConsumer<String, String> consumerAt(TestCluster cluster, long offset) {
        var consumer = cluster.consumer();
        consumer.assign(List.of(PARTITION));
        consumer.seek(PARTITION, offset);
        return consumer;
    }
}
