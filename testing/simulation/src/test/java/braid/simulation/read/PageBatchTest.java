package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.protocol.ReadProtocol.Deliver;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A relay sends a worker one message for all that arrives together, and waits for late streams only if it has many readers and little to send. */
class PageBatchTest extends Story {
    private static final int TICK_MICROS = 20_000;
    private static final int ROUNDS = 40;

    /** How many pages each message had. */
    private final List<Integer> received = new ArrayList<>();

    private String value = "value";

    @Test
    void theStreamsOfOneShardComeInOneMessage() {
        start(new Plan(3, 1, Policy.DEFAULT, RoutingTest.withTickOf(TICK_MICROS, SMALL)), 30, 3);
        readAndWrite(followerOf(0), List.of());

        assertThat(received).hasSizeBetween(ROUNDS - 1, ROUNDS + 1).containsOnly(2);
    }

    @Test
    void aStreamDoesNotWaitForOneThatIsLate() {
        start(new Plan(9, 3, Policy.DEFAULT, RoutingTest.withTickOf(TICK_MICROS, SMALL)), 30, 3);
        readAndWrite(
                followerOf(2), cluster.replicasOf(1).stream().map(SimNode::name).toList());

        assertThat(received).hasSizeBetween(2 * ROUNDS - 2, 2 * ROUNDS + 2).containsOnly(1);
    }

    @Test
    void aRelayWithManyReadersWaitsForTheRestOfTheRound() {
        start(new Plan(9, 3, Policy.DEFAULT, RoutingTest.withTickOf(TICK_MICROS, SMALL)), 30, 3);
        for (int other = 0; other < 45; other++) {
            team().via(followerOf(2)).open();
        }
        readAndWrite(
                followerOf(2), cluster.replicasOf(1).stream().map(SimNode::name).toList());

        assertThat(received).hasSizeBetween(ROUNDS - 1, ROUNDS + 1).containsOnly(2);
    }

    @Test
    void aPageThatIsWorthAWriteDoesNotWaitForTheRestOfTheRound() {
        start(new Plan(9, 3, Policy.DEFAULT, RoutingTest.withTickOf(TICK_MICROS, Tuning.DEFAULT)), 30, 3);
        value = world.noise(6_000);
        for (int other = 0; other < 45; other++) {
            team().via(followerOf(2)).open();
        }
        readAndWrite(
                followerOf(2), cluster.replicasOf(1).stream().map(SimNode::name).toList());

        assertThat(received).hasSizeBetween(2 * ROUNDS - 2, 2 * ROUNDS + 2).containsOnly(1);
    }

    /** Writes to two streams in each round. Pages from the late nodes reach the relay a millisecond after the others. */
    private void readAndWrite(SimNode relay, List<String> late) {
        network.setLatency(100, 101);
        SimReader worker = reader(0, 1).via(relay).open();
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof Deliver deliver && to.equals(worker.host.name())) {
                received.add(deliver.pages().size());
            }
            wire.accept(envelope, envelope.message() instanceof Deliver && late.contains(from) ? 1_000 : 0);
        });
        pass(1);
        writeRounds();
        received.clear();
        writeRounds();
    }

    private void writeRounds() {
        for (int round = 0; round < ROUNDS; round++) {
            writer.write(orders, keyOfStream(0), value);
            writer.write(orders, keyOfStream(1), value);
            world.runFor(TICK_MICROS);
        }
    }
}
