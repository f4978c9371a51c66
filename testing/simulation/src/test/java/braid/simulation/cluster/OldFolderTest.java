package braid.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.config.NodeConfig.Policy;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A founder returns on a folder that names no living node. It can learn of the cluster only from those that call it. */
final class OldFolderTest extends Story {
    private static final Policy SOON_REPLACED = new Policy(Policy.DEFAULT.retention(), 0, Duration.ofSeconds(3));

    @Test
    void aFolderFromBeforeTheClusterFormedRejoinsOnceAFounderAnswers() {
        rollBackAfterTheOtherFoundersDie(copyBeforeTheClusterForms());
        node(2).restart();
        pass(5);

        node(1).keepDown(false);
        node(1).restart();
        awaitHealth();
    }

    @Test
    void aNodeFromBeforeTheClusterFormedRejoinsOnceItIsGivenAnEmptyFolder() {
        rollBackAfterTheOtherFoundersDie(copyBeforeTheClusterForms());
        node(2).restart();
        pass(5);

        node(2).host.crash();
        node(2).host.disk().wipe();
        node(2).restart();
        awaitHealth();
    }

    @Test
    void aFolderFromBeforeTheClusterFormedRejoinsWithoutTheOtherFounders() {
        rollBackAfterTheOtherFoundersDie(copyBeforeTheClusterForms());
        node(2).restart();
        pass(60);

        assertThat(cluster.isHealthy()).isTrue();
    }

    @Test
    void aFolderFromBeforeTheClusterGrewRejoinsWithoutTheOtherFounders() {
        rollBackAfterTheOtherFoundersDie(copyBeforeTheClusterGrows());
        node(2).restart();

        awaitHealth();
    }

    @Test
    void aFolderFromBeforeTheClusterGrewRejoinsThoughItIsCutOffAsItStarts() {
        rollBackAfterTheOtherFoundersDie(copyBeforeTheClusterGrows());
        cutFromPeers(node(2));
        node(2).restart();
        pass(3);
        network.heal();
        pass(60);

        assertThat(cluster.isHealthy()).isTrue();
    }

    private SimDisk.Image copyBeforeTheClusterGrows() {
        start(new Plan(3, 2, SOON_REPLACED, SMALL), 20, 1);
        pass(2);
        SimDisk.Image small = node(2).host.disk().copy();
        cluster.addNode();
        cluster.addNode();
        pass(20);
        awaitHealth();
        return small;
    }

    private SimDisk.Image copyBeforeTheClusterForms() {
        cluster = new SimCluster(world, new Plan(5, 2, SOON_REPLACED, SMALL));
        List<SimNode> late = List.of(node(3), node(4));
        world.runUntil(() -> node(2).isRunning() && catalogOf(2).cluster() != 0);
        late.forEach(node -> node.host.crash());
        pass(2);
        assertThat(catalogOf(2).members()).noneMatch(member -> member.node() > 2);
        SimDisk.Image early = node(2).host.disk().copy();
        late.forEach(SimNode::restart);
        awaitHealth();
        return early;
    }

    private void rollBackAfterTheOtherFoundersDie(SimDisk.Image old) {
        for (int founder = 0; founder < 2; founder++) {
            node(founder).keepDown(true);
            pass(20);
            awaitHealth();
        }
        node(2).host.crash();
        node(2).host.disk().restore(old);
    }

    private Catalog catalogOf(int node) {
        return node(node).node().context().catalog();
    }
}
