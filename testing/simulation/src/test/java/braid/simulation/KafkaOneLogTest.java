package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.simulation.SimCluster.Plan;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An idempotent producer writes to a hashed table, in a cluster that has one log for changes and several intakes. */
final class KafkaOneLogTest extends Story {
    private SimKafkaProducer producer;
    private int written;

    @BeforeEach
    void start() {
        start(new Plan(3, 0, Policy.DEFAULT, SMALL).followingLoad(), 20, 4);
        producer = new SimKafkaProducer(cluster, true);
        write(20);
        await(producer::isDone);
    }

    @AfterEach
    void eachRecordIsSavedOnce() {
        await(producer::isDone);
        producer.verify();
        assertThat(readToEnd(reader(0, 1, 2, 3)).changes).hasSize(written);
    }

    @Test
    void nothingIsForwarded() {
        long before = forwarded();

        write(200);
        await(producer::isDone);

        assertThat(forwarded()).isEqualTo(before);
    }

    @Test
    void norOnceLeadersHaveCrashedInTheMidstOfRounds() {
        for (int crash = 0; crash < 6; crash++) {
            write(50 + crash);
            SimNode leader = leaderOf(0);
            leader.host.crash();
            write(20);
            await(producer::isDone);
            leader.restart();
            awaitHealth();
        }
        pass(30);
        write(20);
        await(producer::isDone);

        nothingIsForwarded();
    }

    @Test
    void norOnceFullDisksHaveRoomAgain() {
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        write(200);
        pass(5);
        write(200);
        cluster.nodes.forEach(node -> node.host.disk().makeRoom());
        await(producer::isDone);
        pass(30);
        write(20);
        await(producer::isDone);

        nothingIsForwarded();
    }

    @Test
    void butABurstOfProducersIsSpreadOverAllIntakes() {
        long useTheFirst = IntStream.range(0, 300)
                .mapToLong(each ->
                        world.await(cluster.operator.call(new NewProducer())).id())
                .filter(KafkaProtocol::usesFirstIntake)
                .count();
        assertThat(useTheFirst).isBetween(100L, 150L);
        producer = new SimKafkaProducer(cluster, true);
        long before = forwarded();

        write(200);
        await(producer::isDone);

        assertThat(forwarded()).isGreaterThan(before);
    }

    private long forwarded() {
        return sum(node -> node.counter("gateway_batches_total"));
    }

    private void write(int count) {
        for (int i = 0; i < count; i++) {
            producer.write(orders, "key" + written++ % 30, null);
            world.runFor(700);
        }
    }
}
