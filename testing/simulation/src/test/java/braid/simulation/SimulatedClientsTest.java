package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.Limits;
import braid.model.Table;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulation's own clients must not stall where a real one would go on, or the cluster gets the blame. Nor may they hide a wrong answer. */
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeThatNoSimulatedWriterSentFailsTheRun(boolean inATeam) {
        start(3, 1, 20, 1);
        if (inATeam) {
            new SimTeam(cluster, "team", changes, false).addWorker(options -> options);
        } else {
            reader().open();
        }
        pass(1);

        var unused = cluster.operator.writer().put("orders", "a", "0:stray");

        assertThatThrownBy(() -> pass(1)).isInstanceOf(AssertionError.class);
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
