package braid.simulation.kafka.produce;

import static braid.simulation.HandProducer.plain;
import static braid.simulation.HandProducer.record;
import static braid.simulation.HandProducer.to;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.config.NodeConfig.Policy;
import braid.simulation.HandProducer;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotent producer's write must not land over one that was sent after the producer had gone. */
final class LateKafkaWritesTest extends Story {
    /** The delay moves the end of the outage between two of the intake's attempts. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600})
    void aPartThatWaitedForAShardWithoutAMajorityGoesFirst(int delayMillis) {
        start(6, 2, 20, 1);
        List<SimNode> down = List.of(leaderOf(1), followerOf(1));

        writeAcross(() -> down.forEach(node -> node.host.crash()), delayMillis, () -> down.forEach(SimNode::restart));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 125, 250, 375})
    void aPartThatWaitedForRoomOnDisksGoesFirst(int delayMillis) {
        start(6, 2, 20, 1);
        List<SimNode> full = cluster.votersOf(1);

        writeAcross(
                () -> full.forEach(node -> node.host.disk().fill(0)),
                delayMillis,
                () -> full.forEach(node -> node.host.disk().makeRoom()));
    }

    @Test
    void aPinnedWriteThatWaitsBehindAFloodLapses() {
        start(new Plan(3, 1, Policy.DEFAULT, tuning(8 << 10, 4, 64 << 10, 1 << 20)), 20, 1);
        world.await(cluster.operator.admin().createPinnedTable("busy", 1));
        world.await(cluster.operator.admin().createPinnedTable("carts", 1));
        HandProducer dying = new HandProducer(cluster, "", 0);
        HandProducer successor = new HandProducer(cluster, "", 1);
        world.await(dying.send(to("carts", 0, dying.numbered(0, 0, record(1, "key", "first")))));
        world.await(dying.send(to("busy", 0, dying.numbered(0, 0, record(1, "key", "first")))));
        world.await(successor.send(to("carts", 0, plain(record(1, "key", "second")))));
        List<HandProducer> flood = IntStream.range(0, 60)
                .mapToObj(number -> new HandProducer(cluster, "", 2))
                .toList();
        flood.forEach(each -> world.await(each.send(to("busy", 0, plain(record(1, "key", "small"))))));
        cluster.nodes.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(300)));
        String large = world.noise(200_000);
        flood.forEach(each -> {
            var unused = each.send(to("busy", 0, plain(record(1, "key", large))));
        });
        pass(1);

        var unused = dying.send(
                to("busy", 0, dying.numbered(0, 1, record(2, "key", "beside"))),
                to("carts", 0, dying.numbered(0, 1, record(2, "key", "old"))));
        world.runFor(50_000);
        dying.client.close();
        world.runFor(1_050_000);
        world.await(successor.send(to("carts", 0, plain(record(3, "key", "new")))));
        cluster.nodes.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(1)));
        pass(30);

        assertThat(valuesOf("carts")).endsWith("new");
    }

    private void writeAcross(Runnable outage, int delayMillis, Runnable repair) {
        HandProducer producer = new HandProducer(cluster, "", leaderOf(0).id());
        world.await(producer.send(to("orders", 0, producer.numbered(0, 0, record(1, keyIn(1), "first")))));
        world.await(cluster.operator.writer().put("orders", keyIn(1), "second"));
        outage.run();
        pass(3);
        var failed = producer.send(to("orders", 0, producer.numbered(0, 1, record(2, keyIn(1), "old"))));
        assertThat(world.await(failed).errorCode()).isNotZero();
        producer.client.close();
        pass(5);

        var saved = cluster.operator.writer().put("orders", keyIn(1), "new");
        world.runFor(Duration.ofMillis(1_000 + delayMillis));
        repair.run();
        world.await(saved);
        pass(5);

        assertThat(valuesOf("orders")).endsWith("new");
    }

    private List<String> valuesOf(String table) {
        return read(ReadOptions.feed(table).untilNow()).stream()
                .map(Change::valueText)
                .toList();
    }
}
