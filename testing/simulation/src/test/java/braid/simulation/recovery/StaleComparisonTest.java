package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.simulation.ForcedRecovery;
import braid.simulation.Salvager;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Node 2 has a change of {@code orders} that a first recovery loses, and one of {@code stock} that a second loses.
 */
final class StaleComparisonTest extends Story {
    @BeforeEach
    void loseAChangeOfOrders() {
        start(3, 1, 4, 1);
        cluster.createTable("stock", 4, "");
        cluster.addNode();
        pass(5);
        node(0).host.kill();
        world.await(cluster.operator.admin().drain(0));
        pass(60);
        assertThat(cluster.votersOf(0)).containsExactlyInAnyOrder(node(1), node(2), node(3));

        world.await(cluster.operator.writer().put("stock", "key", "lost second"));
        pass(1);
        node(1).host.kill();
        world.await(cluster.operator.writer().put("orders", "key", "lost first"));
        recoverFrom(node(1));
    }

    /** The node returns in between, and discards its replica. It gets the shard back, and must compare it anew. */
    @Test
    void aComparisonAfterTheFirstRecoveryHidesNothingThatTheSecondLoses() {
        node(2).restart();
        await(() -> cluster.votersOf(0).contains(node(2)));
        pass(1);
        recoverFrom(node(0));
        assertThat(read(ReadOptions.feed("stock").from(Start.earliest()).untilNow()))
                .isEmpty();

        List<String> values = new ArrayList<>();
        Salvager salvager =
                (table, position, change) -> values.add(change.value().text());
        salvager.takeReplicas(node(2).host.disk());
        assertThat(values).containsExactly("lost second");

        values.clear();
        node(2).restart();
        pass(20);
        salvager.takeLostFiles(node(2).host.disk());
        assertThat(values).containsExactlyInAnyOrder("lost first", "lost second");
    }

    private void recoverFrom(SimNode survivor) {
        cluster.nodes.forEach(node -> node.host.kill());
        survivor.restart();
        pass(5);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        pass(5);
    }
}
