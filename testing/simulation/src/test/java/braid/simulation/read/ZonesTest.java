package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.config.NodeConfig.Policy;
import braid.protocol.ReadProtocol.Deliver;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader that names its zone is served there while it can be. */
class ZonesTest extends Story {
    private static final int STREAMS = 4;

    @ParameterizedTest
    @ValueSource(ints = {3, 12, 24})
    void aReaderIsServedInItsZoneAndElsewhereOnlyWhileThatIsCutOff(int nodes) {
        start(new Plan(nodes, 12, Policy.DEFAULT, SMALL).inZones(3), 100, STREAMS);
        List<SimReader> readers = IntStream.range(0, 3).mapToObj(this::readerIn).toList();
        for (int zone = 0; zone < 3; zone++) {
            assertThat(zonesThatServe(readers.get(zone))).containsExactly(zone);
        }

        cluster.nodes.stream().filter(node -> node.id() % 3 == 1).forEach(node -> network.isolate(node.name()));
        Write late = writer.write(orders, "key", "value");
        assertThat(await(() -> readers.get(1).changes.contains(late))).isLessThan(Duration.ofSeconds(3));

        network.heal();
        pass(15);
        assertThat(zonesThatServe(readers.get(1))).containsExactly(1);
    }

    @Test
    void aPageCrossesOnceIntoEachOtherZoneForSixtyTeams() {
        start(new Plan(24, 48, Policy.DEFAULT, SMALL).inZones(3), 1_000, 16);
        List<SimReader> teams =
                IntStream.range(0, 60).mapToObj(team -> readerIn(team % 3)).toList();
        Map<String, Integer> zones = new HashMap<>();
        cluster.nodes.forEach(node -> zones.put(node.name(), node.id() % 3));
        IntStream.range(0, 60).forEach(team -> zones.put(teams.get(team).host.name(), team % 3));
        pass(1);
        AtomicInteger crossed = new AtomicInteger();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Deliver deliver && !Objects.equals(zones.get(from), zones.get(to))) {
                deliver.pages().forEach(page -> crossed.addAndGet(page.changes()));
            }
            forward.accept(envelope, 0);
        });
        save(500, i -> "key" + i);
        awaitCaughtUp(teams.toArray(SimReader[]::new));

        assertThat(crossed).hasValue(2 * 500);
    }

    private SimReader readerIn(int zone) {
        SimHost host = cluster.newHost("team");
        BraidClient client = BraidClient.builder()
                .servers(cluster.nodes.stream().map(SimNode::address).toList())
                .zone("z" + zone)
                .loop(host.loop(), host.network())
                .build();
        return new SimReader(
                        cluster,
                        host,
                        client,
                        changes,
                        IntStream.range(0, changes.streams()).boxed().toList())
                .open();
    }

    private Set<Integer> zonesThatServe(SimReader reader) {
        Set<Integer> zones = new TreeSet<>();
        network.intercept((from, to, envelope, forward) -> {
            if (to.equals(reader.host.name()) && envelope.message() instanceof Deliver) {
                cluster.nodes.stream()
                        .filter(node -> node.name().equals(from))
                        .forEach(node -> zones.add(node.id() % 3));
            }
            forward.accept(envelope, 0);
        });
        save(100, i -> "key" + i);
        awaitCaughtUp(reader);
        return zones;
    }
}
