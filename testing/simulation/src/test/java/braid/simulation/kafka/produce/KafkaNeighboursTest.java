package braid.simulation.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Table;
import braid.simulation.SimKafkaClient;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A node whose memory for large requests is taken by one table's Kafka producers. */
final class KafkaNeighboursTest extends Story {
    @Test
    void anotherTablesLargeBatchIsStillTaken() {
        start(6, 2, 20, 1);
        node(0).host.kill();
        node(0).host.setHeapBytes(64 << 20);
        node(0).restart();
        awaitHealth();
        Table light = cluster.createTable("light", 20, "");
        String key = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "key" + i)
                .filter(each -> light.foundingShardOf(light.partitionOf(Bytes.utf8(each))) == 0)
                .findFirst()
                .orElseThrow();
        SimKafkaClient producer = client("light");
        world.await(producer.producePlainly("light", List.of(key)));

        List<SimKafkaClient> flood =
                IntStream.range(0, 16).mapToObj(i -> client("flood" + i)).toList();
        flood.forEach(each -> world.await(each.producePlainly("orders", List.of(keyIn(1)))));
        assertThat(cluster.replicasOf(1)).doesNotContain(node(0)).doesNotContainAnyElementsOf(cluster.replicasOf(0));

        // The flood's batches stay under way, since their shard saves nothing.
        cluster.replicasOf(1).forEach(node -> node.host.disk().setStalled(true));
        for (SimKafkaClient each : flood) {
            var unused = each.producePlainly("orders", Collections.nCopies(8_000, keyIn(1)));
            world.runFor(20_000);
        }
        var answer = producer.producePlainly("light", Collections.nCopies(4_000, key));

        assertThat(await(answer::isDone)).isLessThan(Duration.ofSeconds(1));
        assertThat(world.await(answer).errorCode()).isEqualTo(Errors.NONE.code());
        cluster.replicasOf(1).forEach(node -> node.host.disk().setStalled(false));
    }

    private SimKafkaClient client(String name) {
        return new SimKafkaClient(cluster, cluster.newHost(name));
    }
}
