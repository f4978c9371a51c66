package braid.kafka.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Feed;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** The programs behind {@code kafka-topics}, {@code kafka-console-consumer} and {@code kafka-consumer-groups}. */
class ToolsTest extends Peers {
    private static final String GROUPS = "consumer.group.ConsumerGroupCommand";

    @Test
    void kafkasToolsManageTopicsAndGroups() throws Exception {
        run("TopicCommand", "--create --topic orders --partitions 1");
        assertThat(run("TopicCommand", "--describe"))
                .containsPattern("Topic: orders.*PartitionCount: 1.*ReplicationFactor: 3");

        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", kafkaServers()),
                new StringSerializer(),
                new StringSerializer())) {
            for (String value : new String[] {"placed", "paid", "sent"}) {
                producer.send(new ProducerRecord<>("orders", "order-17", value)).get();
            }
        }
        assertThat(run("consumer.ConsoleConsumer", "--topic orders --group billing --from-beginning --max-messages 2"))
                .contains("placed\npaid\n");
        assertThat(run(GROUPS, "--describe --all-groups")).containsPattern("billing +orders +0 +2 +3 +1 ");
        assertThat(lag()).isEqualTo(1);

        run(GROUPS, "--group billing --topic orders --reset-offsets --to-earliest --execute");
        assertThat(lag()).isEqualTo(3);

        run("TopicCommand", "--create --topic notes --partitions 1 --config cleanup.policy=compact");
        run("TopicCommand", "--alter --topic notes --partitions 2");
        assertThat(run("TopicCommand", "--describe --topic notes"))
                .containsPattern("PartitionCount: 2.*cleanup.policy=compact");
        run("TopicCommand", "--delete --topic notes");
        assertThat(braid.await(braid.admin().list())).map(Feed::name).containsExactly("orders");
    }

    private long lag() {
        return braid.await(braid.groups().show("billing"))
                .streams()
                .get(0)
                .lag()
                .changes();
    }

    private String run(String tool, String arguments) throws IOException {
        String[] all = Stream.concat(
                        Stream.of("org.apache.kafka.tools." + tool, "--bootstrap-server", kafkaServers()),
                        Stream.of(arguments.split(" ", -1)))
                .toArray(String[]::new);
        Process process = java(all).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue()).as(output).isZero();
        return output;
    }
}
