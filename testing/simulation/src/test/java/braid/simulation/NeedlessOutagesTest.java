package braid.simulation;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.shard.time.DateProtocol.SpreadShifts;
import braid.testing.SimHost;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs in which sound nodes stop, wait, or say that they are not ready. */
final class NeedlessOutagesTest extends Story {
    @ExpectedToFail
    void aNodeIsReadyThoughEveryReplicaHasLostTheSameHistory() throws IOException {
        start(3, 1, 20, 1);
        for (int i = 0; i < 40; i++) {
            world.await(cluster.operator.writer().put("orders", "key", world.noise(4_000)));
        }
        pass(2);
        for (SimNode node : cluster.nodes) {
            node.host.crash();
            node.host.disk().delete(node.host.disk().list("history.0.").get(1));
            node.host.disk().syncFolder();
        }

        cluster.nodes.forEach(SimNode::restart);
        pass(60);

        world.await(cluster.operator.writer().put("orders", "key", "served"));
        assertThat(isReady(node(0))).as(SYMPTOM).isTrue();
    }

    @ExpectedToFail
    void theFirstNodeToStartAfterAllHaveStoppedLetsTheNextOneStart() {
        start(3, 2, 20, 1);
        pass(1);
        cluster.nodes.forEach(node -> node.host.kill());

        node(0).restart();
        pass(60);

        assertThat(isReady(node(0))).as(SYMPTOM).isTrue();
    }

    @ExpectedToFail
    void oneOfTwoProcessesRunsOnThoughEachPeerHasAdmittedAnother() {
        start(3, 2, 20, 1);
        pass(1);
        network.cut(node(0).name(), node(1).name());
        SimHost old = node(2).host;
        network.isolate(old.name());
        node(1).host.crash();
        node(1).host.disk().wipe();
        node(1).restart();
        node(2).moveTo(cluster.newHost("spare"), true, old.disk().copy());
        List<Throwable> stops = new ArrayList<>();
        List.of(old, node(2).host).forEach(host -> host.onFailure(stops::add));
        pass(5);
        network.heal(old.name());
        network.cut(old.name(), node(0).name());
        network.cut(node(2).host.name(), node(1).name());
        network.cut(node(2).host.name(), old.name());
        node(2).resolveTo(old, node(1));
        pass(10);

        network.heal();
        pass(20);

        assertThat(stops).isNotEmpty();
        assertThat(stops.size()).as(SYMPTOM).isOne();
    }

    @Test
    void aStreamOfHealthyShardsGoesOnIfTheCatalogFailsInAShiftOfTimes() {
        start(6, 4, 40, 2);
        List<SimNode> catalogs = cluster.replicasOf(Catalog.SHARD);
        assertThat(cluster.replicasOf(2)).doesNotContainAnyElementsOf(catalogs);
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofDays(1)));
        pass(3);
        save(4, this::keyIn);
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof SpreadShifts)) {
                wire.accept(envelope, 0);
            }
        });
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ZERO));
        pass(3);
        catalogs.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofDays(2)));
        pass(5);
        save(2, i -> keyIn(2 + i));

        SimReader reader = reader(1);
        reader.open();
        pass(20);

        assertThat(reader.changes).hasSize(4);
    }

    @Test
    void aNodeThatKeepsLostChangesOfOneShardServesItsOthers() {
        start(3, 2, 20, 1);
        node(0).host.kill();
        world.await(cluster.operator.writer().put("orders", keyIn(0), "lost"));
        cluster.nodes.forEach(node -> node.host.kill());
        node(0).restart();
        pass(5);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), Catalog.SHARD));
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 0));

        List.of(node(1), node(2)).forEach(SimNode::restart);
        pass(20);
        var saved = cluster.operator.writer().put("orders", keyIn(1), "sound");
        pass(20);

        assertThat(saved).isCompleted();
    }

    private boolean isReady(SimNode node) {
        return world.await(node.node().monitor().readiness()).reasons().isEmpty();
    }
}
