package braid.simulation;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.Run;
import braid.recovery.LeftOutFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Node 2 has a change of {@code orders} that a first recovery loses, and one of {@code stock} that a second loses. Its last start is cut
 * off, which to the node is like a cluster that refuses its certificate.
 */
final class StaleComparisonTest extends Story {
    private boolean hasStopped;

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
        node(2).host.onFailure(why -> {
            assertThat(why).hasMessageContaining("accept-recovery");
            hasStopped = true;
        });
    }

    @Test
    void aRefusedNodeIsNotSaidToHaveNothingOfTheSecondLoss() throws IOException {
        assertThat(salvageOfStockIsSilentAfterItsLoss()).isFalse();
    }

    @ExpectedToFail
    void norIsOneThatHasStoppedForTheFirst() throws IOException {
        node(2).restart();
        await(() -> hasStopped);

        assertThat(salvageOfStockIsSilentAfterItsLoss()).as(SYMPTOM).isFalse();
    }

    /** Makes the checks of {@code braid node salvage --table stock}. */
    private boolean salvageOfStockIsSilentAfterItsLoss() throws IOException {
        recoverFrom(node(0));
        assertThat(read(ReadOptions.feed("stock").from(Start.earliest()).untilNow()))
                .isEmpty();

        cutFromPeers(node(2));
        node(2).restart();
        pass(1);
        node(2).node().markFolderUntilNews();
        pass(20);
        node(2).host.disk().syncFolder();
        node(2).host.restart();

        LeftOutFolder folder = new LeftOutFolder(node(2).host.disk(), shard -> true);
        List<Run> all = new ArrayList<>();
        folder.readAll("stock", all::add);
        assertThat(all).hasSize(1);
        List<Run> missing = new ArrayList<>();
        folder.read("stock", run -> missing.add(run));
        return missing.isEmpty() && catchThrowable(folder::requireNews) == null;
    }

    private void recoverFrom(SimNode survivor) {
        cluster.nodes.forEach(node -> node.host.kill());
        survivor.restart();
        pass(5);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        pass(5);
    }
}
