package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.WorkPrices;
import braid.simulation.check.Write;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How many rounds a leader makes, and whom they concern. */
class RoundsTest extends Story {
    private static final long HOP_MICROS = 10_000;

    @Test
    void aChangeWaitsForOneCommitThoughTheOtherShardsOfItsStreamHaveNothing() {
        start(12, 24, 1_200, 4);
        String key = keyOfStream(1);
        SimReader reader = reader(1).open();
        network.setLatency(HOP_MICROS, HOP_MICROS);
        pass(1);
        save(key); // The merger asks the other shards to close, and from then on they do so unasked.
        pass(2);

        for (int i = 0; i < 5; i++) {
            Write write = writer.write(orders, key, "value");
            world.runFor(
                    6 * HOP_MICROS); // To the proxy, the leader, a follower and back, and the reader; and the syncs.
            assertThat(reader.changes).contains(write);
            world.runFor(100_000);
        }
        awaitCaughtUp(reader);
    }

    @Test
    void aFullLeaderSkipsRoundsAndTheOthersKeepTheirTick() {
        long usual = new RoundsTest().roundsOfEachStreamIfOneLeaderPays(0.5).get(0);

        List<Long> rounds = roundsOfEachStreamIfOneLeaderPays(4);

        assertThat(usual).isGreaterThan(300);
        assertThat(rounds.get(0)).isBetween(100L, 250L);
        assertThat(rounds.subList(1, 6)).allSatisfy(count -> assertThat(count).isGreaterThan(usual * 98 / 100));
    }

    /** Counts them for a second, and sorts them. The other nodes pay half the prices. */
    private List<Long> roundsOfEachStreamIfOneLeaderPays(double timesThePrices) {
        start(18, 18, 1_800, 6);
        SimNode slow = leaderOf(9);
        List<String> keys = IntStream.range(0, 6).mapToObj(this::keyOfStream).toList();
        List<SimReader> readers =
                IntStream.range(0, 6).mapToObj(stream -> reader(stream).open()).toList();
        network.intercept((from, to, envelope, wire) -> {
            if (!envelope.message()
                    .getClass()
                    .getSimpleName()
                    .equals("ReadFullness")) { // So it cannot lend its shards.
                wire.accept(envelope, 0);
            }
        });
        cluster.nodes.forEach(node -> node.host.charge(WorkPrices.USUAL, node.equals(slow) ? timesThePrices : 0.5));
        write(keys, 5);

        long before = readers.get(0).lastCursor().position().stamp();
        long used = slow.host.cpuTime().loopMicros();
        write(keys, 1);

        List<Long> rounds = readers.stream()
                .map(reader -> reader.cursors.stream()
                        .map(cursor -> cursor.position().stamp())
                        .filter(stamp -> stamp > before)
                        .distinct()
                        .count())
                .sorted()
                .toList();
        assertThat(slow.host.cpuTime().loopMicros() - used).isLessThan(900_000);
        readers.forEach(this::awaitCaughtUp);
        return rounds;
    }

    private void write(List<String> keys, int seconds) {
        for (int millis = 0; millis < 1_000 * seconds; millis++) {
            keys.forEach(key -> writer.write(orders, key, "value"));
            world.runFor(1_000);
        }
    }
}
