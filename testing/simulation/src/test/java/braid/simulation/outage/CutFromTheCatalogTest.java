package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.AdminProtocol.Shape;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.testing.SimHost;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's leader, alone or with its followers, is cut from the catalog's nodes and from no other. */
final class CutFromTheCatalogTest extends Story {
    private static final long PROMISED_MICROS = 3_000_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aNewTableTakesWrites(int nodes) {
        cut(6, nodes);
        world.await(cluster.operator.admin().createTable("fresh", 100));
        long began = world.nowMicros();

        world.await(Futures.all(IntStream.range(0, 100)
                .mapToObj(i -> cluster.operator.writer().put("fresh", "key" + i, "value"))
                .toList()));

        assertThat(world.nowMicros() - began).isLessThan(PROMISED_MICROS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void streamsPassAResize(int nodes) {
        cut(6, nodes);
        world.await(cluster.operator.admin().reshape("changes", new Shape.Resize(7)));
        save(100, i -> "key" + i);
        long began = world.nowMicros();

        List<SimReader> readers = IntStream.range(0, 7).mapToObj(this::reader).toList();
        readers.forEach(reader -> reader.untilNow().open());
        await(() -> readers.stream().allMatch(SimReader::isClosed));

        assertThat(readers.stream().flatMap(reader -> reader.changes.stream())).hasSize(100);
        assertThat(world.nowMicros() - began).isLessThan(PROMISED_MICROS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itCanStillConfirmItsCopyOfTheCatalog(int nodes) {
        cut(6, nodes)
                .forEach(node -> world.await(node.node().context().catalog().refresh()));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void noNodeCallsItDownOrWouldRecoverItsShards(int nodes) {
        cut(9, nodes);

        for (SimNode asked : cluster.nodes) {
            SimHost host = cluster.newHost("asker");
            cluster.nodes.stream().filter(node -> node != asked).forEach(node -> network.cut(host.name(), node.name()));
            var admin = cluster.client(host).admin();
            var status = world.await(admin.status());
            assertThat(status.nodes()).as("as node %d sees them", asked.id()).allMatch(NodeStatus::up);
            assertThat(status.available()).isTrue();
            assertThat(world.await(admin.previewRecovery())).isEmpty();
        }
    }

    /** Returns the nodes that are cut. */
    private List<SimNode> cut(int clusterSize, int nodes) {
        start(clusterSize, 6, 100, 4);
        List<SimNode> top = cluster.replicasOf(Catalog.SHARD);
        SimNode leader = leaderOf(5);
        List<SimNode> cut = cluster.replicasOf(5).stream()
                .sorted((a, b) -> Boolean.compare(b == leader, a == leader))
                .limit(nodes)
                .toList();
        assertThat(cut).doesNotContainAnyElementsOf(top);
        cut.forEach(node -> top.forEach(other -> network.cut(node.name(), other.name())));
        pass(4);
        return cut;
    }
}
