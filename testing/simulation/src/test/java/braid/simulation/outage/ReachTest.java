package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which nodes say that they cannot serve. Nodes 0 to 2 and 3 to 5 are the two replica sets. */
final class ReachTest extends Story {
    private final Set<Integer> everInTrouble = new TreeSet<>();

    @BeforeEach
    void startUnderLoad() {
        start(6, 12, 500, 4);
        for (SimNode node : cluster.nodes) {
            node.node().reach().onChange(() -> everInTrouble.add(node.id()));
        }
        startLoad(i -> "key" + i);
        pass(8);
    }

    @Test
    void oneThatHearsNobodyDoes() {
        cluster.nodes.forEach(other -> network.cutOneWay(other.name(), node(4).name()));
        assertOnlyOneInTrouble(4);
    }

    @Test
    void oneThatNobodyHearsDoes() {
        cluster.nodes.forEach(other -> network.cutOneWay(node(4).name(), other.name()));
        assertOnlyOneInTrouble(4);
    }

    @Test
    void oneThatIsCutFromItsReplicaSetDoesThoughItReachesMostNodes() {
        List.of(3, 5).forEach(other -> network.cut(node(4).name(), node(other).name()));
        assertOnlyOneInTrouble(4);
    }

    @Test
    void noneDoesWhenAShardIsDownForAll() {
        List.of(3, 4).forEach(id -> node(id).host.pause());
        pass(5);
        assertThat(everInTrouble).isEmpty();
    }

    @Test
    void mostServeThoughANodeStopsWhoseNeighbourIsCutFromTheOtherSet() {
        List.of(0, 1, 2)
                .forEach(other -> network.cut(node(3).name(), node(other).name()));
        pass(5);
        node(4).host.kill();
        pass(5);

        assertThat(everInTrouble).containsOnly(3);
        SimHost host = cluster.newHost("knows-the-first-set");
        List.of(3, 4, 5).forEach(other -> network.cut(host.name(), node(other).name()));
        BraidClient client = cluster.client(host);
        cluster.createTable("stock", 100, "");
        IntStream.range(0, 50).forEach(i -> world.await(client.writer().put("stock", "key" + i, "value")));
        List<Change> read = new ArrayList<>();
        try (Reader reader =
                world.await(client.openReader(ReadOptions.feed("stock").untilNow()))) {
            await(() -> {
                Batch batch = reader.poll();
                read.addAll(batch == null ? List.of() : batch.changes());
                return reader.isFinished();
            });
        }
        assertThat(read).hasSize(50);
    }

    @Test
    void thoseThatReachOnlyAReplicaWhichIsCutOffItselfDo() {
        List.of(3, 4).forEach(other -> network.cut(node(0).name(), node(other).name()));
        List.of(3, 4).forEach(other -> network.cut(node(5).name(), node(other).name()));
        pass(6);

        assertThat(everInTrouble).containsOnly(0, 5);
        network.heal();
    }

    private void assertOnlyOneInTrouble(int id) {
        pass(1);
        assertThat(node(id).node().reach().trouble())
                .hasValueSatisfying(why -> assertThat(why).hasMessageContaining("Node " + id + " cannot reach"));
        pass(3);
        network.heal();
        pass(1);
        assertThat(node(id).node().reach().trouble()).isEmpty();
        assertThat(everInTrouble).containsExactly(id);
    }
}
