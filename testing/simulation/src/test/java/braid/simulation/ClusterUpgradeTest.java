package braid.simulation;

import static braid.simulation.Rollout.NEXT;
import static braid.simulation.Rollout.PRESENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.link.Versions;
import braid.metadata.ControlProtocol.MarkVersion;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.UpgradeProtocol.Upgraded;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterUpgradeTest extends Story {
    private static final int OLD = PRESENT.newest();
    private static final int NEW = NEXT.newest();

    private final List<Integer> refused = new ArrayList<>();

    @Test
    void nodesGoUpAndBackUntilTheCommand() {
        start(3, 2, 20, 2);
        SimReader reader = team().open();
        startLoad(i -> "key" + i);

        restartWith(NEXT, node(1));
        assertThat(status().nodes()).extracting(NodeStatus::version).containsExactly(OLD, NEW, OLD);
        assertThatThrownBy(this::upgrade).hasMessageContaining("is not spoken by nodes 0");
        roll(NEXT);
        assertThat(world.await(cluster.operator.admin().previewUpgrade())).isEqualTo(new Upgraded(OLD, NEW));
        assertThat(ailments()).contains(Ailment.UPGRADE_UNFINISHED);
        roll(PRESENT);
        assertThat(upgrade()).isEqualTo(new Upgraded(OLD, OLD));
        roll(NEXT);

        assertThat(upgrade()).isEqualTo(new Upgraded(OLD, NEW));
        awaitVersion(NEW);
        assertThat(upgrade()).isEqualTo(new Upgraded(NEW, NEW));
        assertThat(ailments()).doesNotContain(Ailment.UPGRADE_UNFINISHED);
        stopLoad();
        awaitCaughtUp(reader);
    }

    @Test
    void aNodeThatIsDownHoldsUpTheUpgrade() {
        start(3, 2, 20, 2);
        roll(NEXT);
        node(2).host.kill();

        assertThatThrownBy(this::upgrade).hasMessageContaining("no answer from node 2");

        restartWith(PRESENT, node(2));
        roll(PRESENT);
        assertThat(status().version()).isEqualTo(OLD);
    }

    @Test
    void aNodeThatGoesBackAfterTheSurveyHoldsUpTheUpgrade() {
        start(3, 2, 20, 2);
        roll(NEXT);
        SimNode fickle = followerOf(Catalog.SHARD);
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof MarkVersion && to.equals(fickle.name())) {
                fickle.release = PRESENT;
                world.schedule(0, fickle::restart);
            } else {
                wire.accept(envelope, 0);
            }
        });

        assertThatThrownBy(this::upgrade).hasMessageContaining("Node " + fickle.id() + " could not agree");

        awaitHealth();
        pass(2);
        awaitVersion(OLD);
        save("still served");
    }

    @Test
    void theEarlierReleaseStopsOnAnUpgradedOrOldOrEmptyFolderAndNothingIsLost() {
        start(3, 2, 20, 2);
        save(50, i -> "before" + i);
        SimDisk.Image old = node(1).host.disk().copy();
        roll(NEXT);
        upgrade();
        save(500, i -> "after" + i);
        SimDisk disk = node(1).host.disk();
        node(1).whenTooOld = () -> refused.add(1);

        for (Runnable change : List.<Runnable>of(() -> {}, () -> disk.restore(old), disk::wipe)) {
            refused.clear();
            node(1).host.kill();
            change.run();
            node(1).release = PRESENT;
            node(1).restart();
            await(() -> !refused.isEmpty());
            save("meanwhile");
            restartWith(NEXT, node(1));
            awaitVersion(NEW);
        }

        awaitCaughtUp(reader().via(node(1)).open());
    }

    @Test
    void aLogThatAMoveMakesHasTheVersionWhenItBegins() {
        start(3, 2, 20, 2);
        roll(NEXT);
        upgrade();
        awaitVersion(NEW);
        List<Integer> atBeginning = new ArrayList<>();
        cluster.nodes.forEach(node -> node.node().shards().observe(new Shards.Observer() {
            @Override
            public void onRegisters(Shard shard, List<Registers.Register> changed) {
                if (shard.span().hasBegunInLog()) {
                    atBeginning.add(shard.registers().version());
                }
            }
        }));
        RangeMoves moves = new RangeMoves(cluster, world.random(), line -> {});

        await(() -> {
            moves.moveSome();
            return atBeginning.size() >= 30;
        });

        assertThat(atBeginning).containsOnly(NEW);
    }

    @Test
    void aRecoveryOfTheCatalogDoesNotUndoTheUpgrade() {
        start(6, 4, 20, 2);
        roll(NEXT);
        List<SimNode> holders = cluster.votersOf(Catalog.SHARD);
        SimNode survivor = holders.get(0);
        SimDisk.Image before = survivor.host.disk().copy();
        upgrade();
        awaitVersion(NEW);

        holders.forEach(node -> node.host.crash());
        holders.stream().skip(1).forEach(SimNode::destroy);
        survivor.host.disk().restore(before);
        survivor.restart();
        pass(5);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));

        awaitVersion(NEW);
    }

    @Test
    void aBackupFromBeforeTheUpgradeIsRestoredWithTheEarlierRelease() {
        start(3, 2, 20, 2);
        roll(NEXT);
        List<SimDisk.Image> backup = backUp();
        upgrade();
        awaitVersion(NEW);

        cluster.nodes.forEach(node -> node.release = PRESENT);
        restore(backup, Duration.ZERO);

        awaitVersion(OLD);
    }

    private void roll(Versions release) {
        cluster.nodes.forEach(node -> restartWith(release, node));
    }

    private void restartWith(Versions release, SimNode node) {
        if (node.isRunning()) {
            node.stop();
            await(() -> !node.isRunning());
        }
        node.release = release;
        node.restart();
        awaitHealth();
    }

    private Upgraded upgrade() {
        return world.await(cluster.operator.admin().upgradeCluster());
    }

    private ClusterStatus status() {
        return world.await(cluster.operator.admin().status());
    }

    private List<Ailment> ailments() {
        return world.await(cluster.operator.call(new Diagnose())).findings().stream()
                .map(Finding::ailment)
                .toList();
    }

    private void awaitVersion(int version) {
        await(() -> Rollout.isAt(cluster, version));
        assertThat(status().version()).isEqualTo(version);
    }
}
