package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.model.ChangeFormat;
import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimKafkaConsumer;
import braid.simulation.SimKafkaProducer;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.simulation.outage.PartialCutsTest.Cut;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Kafka clients that still reach a node while it is cut from others. They time out only after far longer than the limit. */
final class KafkaCutsTest extends Story {
    private static final long LIMIT_MICROS = 2_000_000;
    private static final int TEAMS = 3;

    /** For each write that someone still waits for: when it was sent, and how many teams have had it. */
    private final Map<Write, long[]> open = new HashMap<>();

    private long longestMicros;

    @ParameterizedTest
    @EnumSource
    void nobodyWaitsLong(Cut cut) {
        start(6, 12, 2_000, 2);
        for (int i = 0; i < TEAMS * changes.streams(); i++) {
            new SimKafkaConsumer(
                    cluster,
                    cluster.newHost("consumer"),
                    changes,
                    i % changes.streams(),
                    0,
                    write -> open.get(write)[1]++);
        }
        keepWriting(List.of(new SimKafkaProducer(cluster, true), new SimKafkaProducer(cluster, true)));
        pass(3);

        for (SimNode node : cluster.nodes) {
            cut.begin(cluster, node);
            pass(3);
            network.heal();
            pass(2);
            assertThat(longestMicros)
                    .as("the longest wait around " + node.name())
                    .isLessThan(LIMIT_MICROS);
        }
    }

    /** An intake must tell each shard of itself before its first round for it, and here cannot reach them all. */
    @ParameterizedTest
    @EnumSource(names = {"FROM_BOTH_FOLLOWERS", "FROM_ALL_BUT_FOLLOWERS"})
    void anIntakesFirstRoundDoesNotWaitLong(Cut cut) {
        start(6, 12, 2_000, 2);
        pass(8);
        ByteWriter records = new ByteWriter();
        for (int shard = 0; shard < 12; shard++) {
            ChangeFormat.write(records, Bytes.utf8(keyIn(shard)), Bytes.utf8("value"), List.of());
        }
        var batch = new ProducerBatch(cluster.createTable("notes", 2_000, "").id(), 0, 1, 0, 0, 12, records.view());
        BraidClient frontend = BraidClient.builder()
                .servers(node(cut == Cut.FROM_BOTH_FOLLOWERS ? 3 : 1).address())
                .loop(cluster.operatorHost.loop(), cluster.operatorHost.network())
                .build();
        assertThat(leaderOf(0)).isSameAs(node(0));

        cut.begin(cluster, node(0));
        var answer = frontend.call(new Produce(0, List.of(batch)));
        world.runFor(LIMIT_MICROS);

        assertThat(answer).isCompleted();
        assertThat(answer.join().outcomes()).containsExactly(new Outcome(null));
        network.heal();
    }

    @Test
    void nodesThatAreCutOnlyFromEachOtherNameTheSameCoordinators() {
        start(3, 12, 10, 1);
        SimKafkaClient client = new SimKafkaClient(cluster, cluster.newHost("client"));
        network.cut("node0", "node1");
        pass(2);

        for (String group : List.of("a", "b", "c", "d")) {
            var request = new FindCoordinatorRequestData().setKey(group);
            assertThat(IntStream.range(0, 3)
                            .mapToObj(SimNode::kafkaAddressOf)
                            .map(node -> world.await(client.call(node, request, 3, FindCoordinatorResponseData.class)))
                            .distinct())
                    .hasSize(1);
        }
    }

    @Test
    void clientsAreSpreadOverAllNodes() {
        start(12, 24, 10, 1);
        List<String> leaders = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            leaders.add(world.await(new SimKafkaClient(cluster, cluster.newHost("client")).askForLeader("changes", 0)));
        }

        assertThat(leaders.stream().distinct()).hasSize(12);
    }

    private void keepWriting(List<SimKafkaProducer> producers) {
        long now = world.nowMicros();
        open.entrySet().removeIf(each -> each.getKey().isAcknowledged() && each.getValue()[1] == TEAMS);
        open.values().forEach(waiting -> longestMicros = Math.max(longestMicros, now - waiting[0]));
        for (SimKafkaProducer producer : producers) {
            open.put(producer.write(orders, "key" + world.random().nextInt(), "value"), new long[] {now, 0});
        }
        world.schedule(50_000, () -> keepWriting(producers));
    }
}
