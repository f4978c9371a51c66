package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.Recovered;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.loss.LostRead;
import braid.testing.SimHost;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A forced recovery applies the plan that was shown, or nothing. */
final class RecoveryPlanTest extends Story {
    @Test
    void aSurvivorThatStallsAfterThePreviewIsWaitedFor() {
        loseNodeZeroWithAWriteThatNodeTwoLacks();
        node(2).restart();
        pass(3);
        List<Recovered> plan = world.await(adminAt(2).previewRecovery());

        node(1).host.pause();
        world.schedule(10_000_000, node(1).host::resume);

        assertThat(world.await(adminAt(2).recover(plan))).isEqualTo(plan);
        assertTheWriteIsKept();
    }

    @Test
    void aPreviewNamesASurvivorThatStallsAndIsOutdatedOnceThatIsBack() {
        loseNodeZeroWithAWriteThatNodeTwoLacks();
        node(1).host.pause();
        node(2).restart();
        List<Recovered> plan = world.await(adminAt(2).previewRecovery());
        assertThat(plan).isNotEmpty().allMatch(step -> step.silent().equals(List.of(0, 1)));

        node(1).host.resume();
        pass(2);

        assertRefused(ErrorCode.CONFLICT, () -> world.await(adminAt(2).recover(plan)));
        world.await(ForcedRecovery.ofAll(adminAt(2)));
        assertTheWriteIsKept();
    }

    @Test
    void aRecoveryIsHeldToAPreviewThatItsNodeHasMissed() {
        loseNodeZeroWithAWriteThatNodeTwoLacks();
        List<Recovered> plan = world.await(adminAt(1).previewRecovery());
        assertThat(plan).isNotEmpty().allMatch(step -> step.survivor() == 1);

        node(1).host.kill();
        node(2).restart();
        pass(5);

        assertRefused(ErrorCode.UNAVAILABLE, () -> world.await(adminAt(2).recover(plan)));
        node(1).restart();
        world.await(adminAt(2).recover(plan));
        assertTheWriteIsKept();
    }

    @Test
    void aPlanDoesNotPassForAppliedAfterAnotherHasGivenUpItsSurvivor() {
        loseNodeZeroWithAWriteThatNodeTwoLacks();
        List<Recovered> plan = world.await(adminAt(1).previewRecovery());
        node(1).host.kill();
        node(2).restart();
        pass(3);
        world.await(ForcedRecovery.ofAll(adminAt(2)));
        node(1).host.disk().wipe();
        node(1).restart();
        pass(5);

        assertRefused(ErrorCode.CONFLICT, () -> world.await(adminAt(2).recover(plan)));
    }

    @Test
    void aPlanDoesNotPassForAppliedInTheNextOutage() {
        loseNodeZeroWithAWriteThatNodeTwoLacks();
        List<Recovered> plan = world.await(ForcedRecovery.ofAll(adminAt(1)));
        List<SimNode> others = List.of(node(0), node(2));
        others.forEach(node -> node.host.disk().wipe());
        others.forEach(SimNode::restart);
        await(() -> plan.stream()
                .allMatch(step -> cluster.leaderOf(step.shard()).isPresent()
                        && cluster.votersOf(step.shard()).size() == 3));
        pass(3);
        others.forEach(node -> node.host.kill());
        pass(5);

        assertRefused(ErrorCode.CONFLICT, () -> world.await(adminAt(1).recover(plan)));
        world.await(ForcedRecovery.ofAll(adminAt(1)));
        assertTheWriteIsKept();
    }

    @Test
    void aReplicaSetThatIsCutOffHoldsUpTheRecoveryOfAnotherAndSoGivesNoNewerChanges() {
        LostRead read = new LostRead(this);
        List<SimNode> apart = cluster.replicasOf(2);
        read.loseTheChange();
        for (SimNode other : cluster.nodes) {
            if (!apart.contains(other)) {
                apart.forEach(node -> network.cut(node.name(), other.name()));
            }
        }
        pass(3);
        Recovered step = world.await(adminAt(0).previewRecovery(1));
        assertThat(step.silent()).containsAll(apart.stream().map(SimNode::id).toList());

        assertRefused(ErrorCode.CONFLICT, () -> world.await(adminAt(0).recover(step)));
        network.heal();
        read.recover();
        read.writeNewer();

        assertThat(read.readUntilTold()).doesNotContain("newer");
    }

    @Test
    void theOperatorIsNotAnsweredBeforeEveryNodeThatIsUpHasTheRecord() {
        LostRead read = new LostRead(this);
        SimNode late = leaderOf(2);
        read.loseTheChange();
        pass(3);
        Recovered step = world.await(adminAt(0).previewRecovery(1));
        network.intercept((from, to, envelope, forward) -> {
            String kind = envelope.message().getClass().getSimpleName(); // The classes are not public.
            if (to.equals(late.name()) && Set.of("Delta", "Proclaim").contains(kind)) {
                cutFromPeers(late);
            } else {
                forward.accept(envelope, 0);
            }
        });

        var answer = adminAt(0).recover(step);
        pass(10);
        assertThat(node(0).node().context().catalog().recoveries()).hasSize(1);
        assertThat(answer).isNotDone();

        network.intercept(null);
        network.heal();
        world.await(answer);
        assertThat(late.node().context().catalog().recoveries()).hasSize(1);
    }

    /** Leaves node 2 down. Node 1 has restarted, so it can elect no leader with that. */
    private void loseNodeZeroWithAWriteThatNodeTwoLacks() {
        start(3, 2, 20, 1);
        node(2).host.kill();
        world.await(cluster.operator.writer().put("orders", "key", "value"));
        node(0).host.kill();
        node(1).host.kill();
        node(1).restart();
        pass(3);
    }

    private void assertTheWriteIsKept() {
        assertThat(read(ReadOptions.feed("changes").from(Start.earliest()).untilNow()))
                .hasSize(1);
    }

    private Admin adminAt(int node) {
        SimHost desk = cluster.newHost("desk");
        return BraidClient.builder()
                .servers(SimNode.addressOf(node))
                .loop(desk.loop(), desk.network())
                .build()
                .admin();
    }
}
