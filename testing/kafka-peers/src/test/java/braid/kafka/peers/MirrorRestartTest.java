package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.Program;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class MirrorRestartTest extends Mirrors {
    private static final String PROGRESS = "mm2-offsets.kafka.internal";

    /** Some of the keys are in several partitions, as in a topic that has gained partitions. */
    @Test
    void copiesEachRecordOnceThroughKillsAndRetentionAndALaterMirrorFromBraidCarriesTheLargestValue() throws Exception {
        String kafka = startOtherSide("message.max.bytes = 2097152");
        createTopic(kafka, "orders", 4, Map.of("cleanup.policy", "compact", "max.message.bytes", "2000000"));
        createTopic(kafka, "audit", 1, Map.of("retention.ms", "604800000"));
        send(kafka, "audit", 1, 0, 1);
        send(kafka, "orders", 4, 0, 2000);
        List<String> source = read(kafka, "orders", 2000);
        Program mirror = startMirror(kafka, "kafka->braid", "offset.flush.interval.ms = 200");
        for (String topic : List.of("kafka.orders", "kafka.audit", "kafka.checkpoints.internal")) {
            awaitTopic(kafkaServers(), topic);
        }
        assertThat(read(kafkaServers(), "kafka.orders", 2000))
                .map(line -> line.replaceAll("braid\\.[^\\]]*", ""))
                .isEqualTo(source);
        await("its progress", () -> hasProgress("orders", 4, 499) && hasProgress("audit", 1, 0));

        kill(mirror);
        expireEverything();
        nodes.kill(0);
        send(kafka, "orders", 1, 2000, 2001);
        try (Admin admin = adminOf(kafka)) {
            admin.createPartitions(Map.of("audit", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
        }
        try (var producer = producerOf(kafka)) {
            producer.send(new ProducerRecord<>("audit", 1, "added", "")).get();
        }
        mirror = startMirror(kafka, "kafka->braid", "offset.flush.interval.ms = 200");
        await("the next record", () -> isAllUp() && hasProgress("orders", 1, 500) && hasProgress("audit", 2, 0));
        stop(mirror);
        assertThat(countIn("kafka.orders")).isEqualTo(2001);
        assertThat(read(kafkaServers(), "kafka.orders", 4 * 7 + 1))
                .as("each key's last record in each partition, and the new one")
                .hasSize(4 * 7 + 1);
        assertThat(countIn("kafka.audit")).isEqualTo(2);
        assertThat(stateOf(kafkaServers(), "kafka.audit"))
                .as("a topic with a longer retention than the cluster's")
                .hasSize(2);

        braid.await(braid.admin().createTable("documents", 1));
        braid.await(braid.writer().put("documents", "large", "x".repeat(1 << 20)));
        assertThat(Files.readString(MANUAL)).contains(NO_WORKER_ON_BRAID);
        startMirror(kafka, "braid->kafka", NO_WORKER_ON_BRAID);
        awaitTopic(kafka, "braid.documents");
        assertThat(read(kafka, "braid.documents", 1).get(0)).hasSizeGreaterThan(1 << 20);
    }

    /** Releases up to 0.6.1 made its topics so. With these settings they are named just like those of a mirror from Braid. */
    @Test
    void stopsRatherThanCopyAgainOnceAnUncompactedTopicHasLostItsProgress() throws Exception {
        String[] settings = {
            "replication.policy.class = org.apache.kafka.connect.mirror.IdentityReplicationPolicy",
            "offset-syncs.topic.location = target",
            "braid->kafka.emit.heartbeats.enabled = false",
            "emit.checkpoints.enabled = false"
        };
        String kafka = startOtherSide();
        createTopics(1, PROGRESS, "mm2-configs.kafka.internal", "mm2-status.kafka.internal");
        send(kafka, "orders", 1, 0, 1);
        Program mirror = startMirror(kafka, "kafka->braid", settings);
        awaitTopic(kafkaServers(), "orders");
        read(kafkaServers(), "orders", 1);
        stop(mirror);
        assertThat(countIn(PROGRESS)).isPositive();
        expireEverything();

        Program again = startMirror(kafka, "kafka->braid", settings);
        awaitEnd(again);
        assertThat(again.output()).contains("Not authorized to access topics: [" + PROGRESS + "]");
        assertThat(countIn("orders")).isEqualTo(1);
    }

    /** Returns whether it has stored an offset for so many partitions of a topic. */
    private boolean hasProgress(String topic, int partitions, long offset) throws Exception {
        return stateOf(kafkaServers(), PROGRESS).entrySet().stream()
                        .filter(each -> each.getKey().contains('"' + topic + '"')
                                && each.getValue().contains(":" + offset + "}"))
                        .count()
                == partitions;
    }

    private static void send(String servers, String topic, int partitions, int first, int end) {
        try (var producer = producerOf(servers)) {
            for (int i = first; i < end; i++) {
                var unused = producer.send(new ProducerRecord<>(topic, i % partitions, "k" + i % 7, "v" + i));
            }
        }
    }
}
