package braid.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.kafka.ClusterFixture;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task of Kafka Connect that was paused goes on, though its successor has written meanwhile. */
class ExclusiveProducersTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplacedProducerIsRefusedThoughThePartitionHasNeverHeardOfIt(boolean isPinned) throws Exception {
        String topic = "replaced-" + isPinned;
        cluster.createTable("earlier-" + topic, 1);
        if (isPinned) {
            cluster.braid.await(cluster.braid.admin().createPinnedTable(topic, 1));
        } else {
            cluster.createTable(topic, 1);
        }
        try (var paused = cluster.producer("client.id", "exclusive-shop")) {
            send(paused, "earlier-" + topic, "placed");
            try (var successor = cluster.producer("client.id", "exclusive-shop")) {
                send(successor, topic, "shipped");

                assertThatThrownBy(() -> send(paused, topic, "paid")).hasStackTraceContaining("A later producer");

                send(successor, topic, "delivered");
            }
        }
        assertThat(valuesIn(topic)).containsExactly("shipped", "delivered");
    }

    @ParameterizedTest
    @ValueSource(strings = {"shared", "exclusive-first"})
    void producersWithAnOrdinaryIdOrWithDifferentOnesWriteSideBySide(String id) throws Exception {
        cluster.createTable(id, 1);
        try (var first = cluster.producer("client.id", id)) {
            send(first, id, "1");
            try (var second = cluster.producer("client.id", id.replace("first", "second"))) {
                send(second, id, "2");
                send(first, id, "3");
            }
        }
        assertThat(valuesIn(id)).containsExactly("1", "2", "3");
    }

    @Test
    void theRefusalOutlastsARestartOfEveryNode() throws Exception {
        cluster.createTable("restarted", 1);
        try (var paused = cluster.producer("client.id", "exclusive-stock")) {
            send(paused, "restarted", "placed");
            try (var successor = cluster.producer("client.id", "exclusive-stock")) {
                send(successor, "restarted", "shipped");
            }
            for (int node = 0; node < cluster.nodes.size(); node++) {
                cluster.nodes.kill(node);
                cluster.nodes.start(node);
                cluster.braid.await(cluster.braid.admin().awaitReady());
            }

            assertThatThrownBy(() -> send(paused, "restarted", "paid")).hasStackTraceContaining("A later producer");
        }
        assertThat(valuesIn("restarted")).containsExactly("placed", "shipped");
    }

    private static void send(KafkaProducer<String, String> producer, String topic, String value) throws Exception {
        producer.send(new ProducerRecord<>(topic, "order-17", value)).get();
    }

    private List<String> valuesIn(String topic) {
        return cluster.readAll(topic).stream().map(ConsumerRecord::value).toList();
    }
}
