package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimReader;
import braid.simulation.SimWriter;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is given up after 0.9 s of silence. Nobody waits for that twice, however many fall silent together. */
final class OneSilenceTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aNodeOfEveryReplicaSetIsCutOff(int place) {
        start(24, 48, 2_000, 16);
        List<SimReader> readers = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            SimHost host = cluster.newHost("reader");
            List<Integer> streams = List.of(i % 4, i % 4 + 4, i % 4 + 8, i % 4 + 12);
            readers.add(new SimReader(cluster, host, cluster.client(host), changes, streams).open());
        }
        List<SimWriter> writers =
                IntStream.range(0, 20).mapToObj(i -> new SimWriter(cluster)).toList();
        write(writers, 300);
        cluster.nodes.stream().filter(node -> node.id() % 3 == place).forEach(node -> network.isolate(node.name()));

        write(writers, 90);
        world.runFor(700_000); // A dead relay, then a dead leader, may each fail to greet for 0.3 s.

        assertThat(cluster.history.writes()).allMatch(Write::isAcknowledged);
        assertThat(readers.stream().mapToInt(reader -> reader.changes.size()).sum())
                .isEqualTo(2 * cluster.history.writes().size());
    }

    private void write(List<SimWriter> writers, int rounds) {
        for (int round = 0; round < rounds; round++) {
            writers.forEach(each -> each.write(orders, "key" + world.random().nextInt(), "value"));
            world.runFor(10_000);
        }
    }
}
