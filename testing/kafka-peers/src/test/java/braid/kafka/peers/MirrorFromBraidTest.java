package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.Program;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class MirrorFromBraidTest extends Mirrors {
    @Test
    void copiesEveryRecordToItsPartitionWithItsTimeAndHeaders() throws Exception {
        String kafka = startOtherSide();
        braid.await(braid.admin().createTable("orders", 200, "", 4));
        write(0, 500);

        String workerOnBraid = NO_WORKER_ON_BRAID.replace("false", "true");
        Program mirror = startMirror(kafka, "braid->kafka", workerOnBraid);
        awaitTopic(kafka, "braid.orders");
        assertThat(read(kafka, "braid.orders", 500)).isEqualTo(read(kafkaServers(), "orders", 500));

        write(500, 1000);
        assertThat(read(kafka, "braid.orders", 1000)).isEqualTo(read(kafkaServers(), "orders", 1000));

        awaitTopic(kafkaServers(), "heartbeats");
        assertThat(read(kafkaServers(), "heartbeats", 1)).isNotEmpty();
        assertThat(read(kafkaServers(), "mm2-offset-syncs.kafka.internal", 1)).isNotEmpty();
        assertThat(mirror.output().lines().filter(line -> line.contains("ERROR")))
                .as("errors, but for the ACLs that Braid does not have")
                .allMatch(line -> line.contains("syncing topic ACLs"));

        // Its progress is in the target, so it loses nothing with its topics in Braid, whether it is running or not.
        List<String> copied = new ArrayList<>(read(kafkaServers(), "orders", 1000));
        assertThat(countIn("mm2-configs.kafka.internal")).isPositive();
        expireEverything();
        write(1000, 1100);
        read(kafka, "braid.orders", 1100);
        stop(mirror);
        write(1100, 1200);
        copied.addAll(read(kafkaServers(), "orders", 200));
        long heartbeats = countIn("heartbeats");
        startMirror(kafka, "braid->kafka", workerOnBraid);
        assertThat(read(kafka, "braid.orders", 1200)).containsExactlyInAnyOrderElementsOf(copied);
        await("the worker on Braid", () -> isAllUp() && countIn("heartbeats") > heartbeats);
    }

    @Test
    void failsAtAnExpiredOffsetUntilThatIsDeleted() throws Exception {
        String kafka = startOtherSide();
        braid.await(braid.admin().createTable("orders", 1));
        write(0, 1);
        Program mirror = startMirror(kafka, "braid->kafka");
        awaitTopic(kafka, "braid.orders");
        read(kafka, "braid.orders", 1);
        stop(mirror);
        write(1, 2);
        expireEverything();
        write(2, 3);

        assertThat(failureOf(startMirror(kafka, "braid->kafka"))).contains("Unexpected error code 99", "orders-0");

        String key = "[\"MirrorSourceConnector\",{\"cluster\":\"braid\",\"partition\":0,\"topic\":\"orders\"}]";
        assertThat(Files.readString(MANUAL)).contains(key);
        try (var producer = producerOf(kafka)) {
            producer.send(new ProducerRecord<>("mm2-offsets.braid.internal", key, null))
                    .get();
        }
        startMirror(kafka, "braid->kafka");
        assertThat(read(kafka, "braid.orders", 2).get(1)).contains("k2 v2");
    }
}
