package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Limits;
import braid.model.Table;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The simulation's own clients must not stall where a real one would go on, or the cluster gets the blame. */
final class SimulatedClientsTest extends Story {
    private static final int CLIENTS = 20;

    @Test
    void plainProducerGoesOnAfterARefusalThoughItsOtherBatchesAreNeverAnswered() {
        start(3, 1, 20, 1);
        Table stock = cluster.createTable("stock", 20, "");
        node(2).keepDown(true);
        pass(5);
        List<SimKafkaProducer> producers = Stream.generate(
                        () -> new SimKafkaProducer(cluster, false).mayBeRefused(code -> {}))
                .limit(CLIENTS)
                .toList();

        for (SimKafkaProducer producer : producers) {
            producer.write(orders, "a", "x".repeat(Limits.CHANGE_BYTES));
            producer.write(stock, "a", "perhaps through the dead node");
        }
        pass(1);
        producers.forEach(producer -> producer.write(orders, "a", "after the refusal"));
        pass(10);

        assertThat(producers).anyMatch(producer -> !producer.failed.isEmpty()).allMatch(SimKafkaProducer::isDone);
    }

    @Test
    void httpClientWaitsOnlyOnceForAMachineThatIsOff() {
        start(3, 1, 20, 1);
        node(2).keepDown(true);
        pass(5);
        List<JsonNode> answers = new ArrayList<>();

        for (int i = 0; i < CLIENTS; i++) {
            new SimHttp(cluster, "client").preferring(node(2)).call("POST /v1/tables/orders/writers", "", answers::add);
        }
        pass(13);

        assertThat(answers).hasSize(CLIENTS).allMatch(answer -> answer.has("writer"));
    }
}
