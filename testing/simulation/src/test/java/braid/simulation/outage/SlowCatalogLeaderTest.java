package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.metadata.ControlProtocol.MarkSlow;
import braid.simulation.SimNode;
import braid.simulation.Story;
import org.junit.jupiter.api.Test;

class SlowCatalogLeaderTest extends Story {
    /** Every node has once called the catalog's leader. Hundreds that dial one node at once keep it from greeting any in time. */
    @Test
    void itsMarkDoesNotDrawAllNodesToTheOtherReplicas() {
        start(120, 40, 20, 1);
        pass(35);
        SimNode leader = leaderOf(Catalog.SHARD);
        long before = sum(node -> node.host.sent().dials());

        world.await(leader.node().context().leaders().callOnce(new MarkSlow(leader.id(), "A test says so.")));
        pass(3);

        assertThat(node(119).node().context().catalog().isAvoided(leader.id())).isTrue();
        assertThat(sum(node -> node.host.sent().dials()) - before)
                .isLessThan(60); // The top of the tree changes its parents.
    }
}
