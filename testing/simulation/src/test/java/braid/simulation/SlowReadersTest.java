package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.simulation.SimCluster.Plan;
import braid.simulation.check.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many readers that are behind, each on a feed of its own, and take pages too often to count as stalled. */
class SlowReadersTest extends Story {
    private static final long HEAP = 64 << 20;
    private static final long RINGS = 16 << 20;
    private static final int TEAMS = 80;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void whatIsFetchedAheadKeepsWithinTheHeapAndEachGetsEverything(int nodes) {
        start(new Plan(nodes, 2, Policy.DEFAULT, tuning(1 << 20, 4, 64 << 10, RINGS)), 20, 1);
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            node.host.setHeapBytes(HEAP);
            node.restart();
        }
        awaitHealth();
        List<Write> writes = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            writes.add(writer.write(orders, "key" + i, world.noise(20_000)));
            world.runUntil(writer::isDone);
        }
        List<String> keys = writes.stream()
                .sorted(Comparator.comparing(Write::position))
                .map(write -> write.key().text())
                .toList();
        for (int team = 0; team < TEAMS; team++) {
            cluster.createFeed("team" + team, List.of("orders"), List.of(), 1);
        }
        BraidClient client = cluster.client(cluster.newHost("teams"));
        Map<Reader, List<String>> read = new LinkedHashMap<>();
        for (int team = 0; team < TEAMS; team++) {
            ReadOptions options =
                    ReadOptions.feed("team" + team).from(Start.earliest()).bufferBytes(64 << 10);
            read.put(world.await(client.openReader(options)), new ArrayList<>());
        }

        long most = 0;
        for (int round = 0; round < 2 * keys.size(); round++) {
            read.forEach((reader, got) -> {
                Batch batch = reader.poll();
                if (batch != null) {
                    batch.forEach(change -> got.add(change.keyText()));
                }
            });
            world.runFor(300_000);
            for (SimNode node : cluster.nodes) {
                most = Math.max(most, node.counter("merger_bytes") + node.counter("ring_bytes"));
            }
        }

        assertThat(read.values()).allSatisfy(got -> assertThat(got).isEqualTo(keys));
        assertThat(most).isBetween(1L << 20, RINGS + HEAP / 2);
    }
}
