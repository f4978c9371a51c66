package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.nio.file.Files;
import java.time.Duration;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class MirrorIntoBraidTest extends Mirrors {
    @Test
    void withTheManualsLoginItSavesItsTokenNowhere() throws Exception {
        String kafka = startOtherSide();
        try (var producer = producerOf(kafka)) {
            producer.send(new ProducerRecord<>("orders", "key", "copied")).get();
        }
        try (LocalCluster secured = LocalCluster.up(
                        folder.resolve("secured"), ClusterPlan.of(1).withSecurity(true));
                BraidClient admin = BraidClient.builder()
                        .servers(secured.servers())
                        .credentials(secured.credentials())
                        .timeout(PATIENCE)
                        .build()) {
            String token = Files.readString(secured.authority().firstToken()).strip();
            Files.writeString(folder.resolve("mirror.secrets"), "token=" + token);
            startMirror(
                    kafka,
                    "kafka->braid",
                    settingsInManual(2),
                    "braid.bootstrap.servers = " + secured.kafkaAddress(0),
                    "braid.security.protocol = SASL_SSL",
                    "braid.sasl.mechanism = PLAIN",
                    "braid.ssl.truststore.type = PEM",
                    "braid.ssl.truststore.location = " + secured.authority().ca());
            await("the copy", () -> isAllUp() && valuesIn(admin, "kafka.orders").contains("copied"));

            assertThat(valuesIn(admin, "mm2-configs.kafka.internal"))
                    .contains("PlainLoginModule")
                    .doesNotContain(token);
            assertThat(valuesIn(admin, "mm2-status.kafka.internal")).doesNotContain(token);
            assertThat(read(kafka, "mm2-configs.braid.internal", 3).toString())
                    .contains("PlainLoginModule")
                    .doesNotContain(token);
        }
    }

    @Test
    void failsAtAPartitionThatTheTableCannotGain() throws Exception {
        String kafka = startOtherSide("num.partitions = 2");
        braid.await(braid.admin().createTable("kafka.orders", 1));
        try (var producer = producerOf(kafka)) {
            producer.send(new ProducerRecord<>("orders", 1, "key", "value")).get();
        }
        String limit = "braid.producer.max.block.ms = ";
        assertThat(Files.readString(MANUAL)).contains(limit);

        assertThat(failureOf(startMirror(kafka, "kafka->braid", limit + 10_000)))
                .contains("Partition 1 of topic kafka.orders with partition count 1");
    }

    private static String valuesIn(BraidClient client, String table) {
        StringBuilder values = new StringBuilder();
        if (client.describe(table).handle((feed, missing) -> feed != null).join()) {
            try (Reader reader =
                    client.reader(ReadOptions.feed(table).from(Start.earliest()).untilNow())) {
                while (!reader.isFinished()) {
                    Batch batch = reader.poll(Duration.ofSeconds(1));
                    if (batch != null) {
                        batch.forEach(change -> values.append(change.valueText()));
                    }
                }
            }
        }
        return values.toString();
    }
}
