package braid.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.AdminProtocol.ClusterStatus;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Status counts only the copies that could take a write. */
class SafeToStopTest extends Story {
    @BeforeEach
    void startThree() {
        start(3, 3, 30, 1);
    }

    @Test
    void aNeededNodeIsStillNeededWhileItStalls() {
        node(2).host.kill();
        pass(1);
        node(1).host.pause();
        pass(1);

        assertThat(status().nodes().get(1).up()).isFalse();
        assertThat(status().nodes().get(1).neededBy()).containsExactly(-1, 0, 1, 2);
    }

    @Test
    void aDeadNodeIsNotNeededWhileTheOthersServe() {
        node(2).host.kill();
        pass(2);

        assertThat(status().nodes().get(2).neededBy()).isEmpty();
    }

    @Test
    void withOneFullDiskBothOtherNodesAreNeeded() {
        fill(List.of(2));

        assertThat(status().available()).isTrue();
        assertThat(status().nodes()).map(node -> node.neededBy().isEmpty()).containsExactly(false, false, true);
    }

    @Test
    void withTwoFullDisksTheClusterIsNotAvailable() {
        fill(List.of(1, 2));

        assertThat(status().available()).isFalse();
    }

    @Test
    void aHungDiskIsNamedAndBothOtherNodesAreNeeded() {
        node(2).host.disk().setStalled(true);
        save("key");
        pass(4);

        assertThat(status().available()).isTrue();
        assertThat(status().problems()).anyMatch(problem -> problem.startsWith("The disk of node 2 has not finished"));
        assertThat(status().nodes()).map(node -> node.neededBy().isEmpty()).containsExactly(false, false, true);
        assertThat(world.await(node(2).node().monitor().readiness()).reasons())
                .contains("The disk has not finished a write for seconds.");

        node(2).host.disk().setStalled(false);
        await(() -> status().healthy());
    }

    @Test
    void aNodeWhoseDiskWasFullCountsOnlyOnceItHasCaughtUp() {
        fallBehind();

        ClusterStatus status = status();
        assertThat(status.nodes()).map(node -> node.neededBy().isEmpty()).containsExactly(false, false, true);
        assertThat(status.available()).isTrue();
        assertThat(status.problems()).anyMatch(problem -> problem.endsWith("short of a copy, waiting for node 2."));

        network.heal();
        await(() -> status().nodes().get(0).neededBy().isEmpty());
        awaitHealth();
    }

    @Test
    void shardsThatWaitForACopyToCatchUpAreNotAvailable() {
        fallBehind();
        node(1).host.kill();
        await(() -> status().shards().stream().allMatch(shard -> shard.leader() == 0 || shard.leader() == 2));

        assertThat(status().available()).isFalse();

        network.heal();
        await(() -> status().available());
    }

    @Test
    void aCopyThatTrailsABusyLeaderStillCounts() {
        node(2).host.disk().setSyncTime(Duration.ofMillis(100));
        for (int round = 0; round < 200; round++) {
            save(100, i -> "key" + i);
            world.runFor(Duration.ofMillis(20));

            assertThat(status().nodes()).allMatch(node -> node.neededBy().isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aNodeThatIsStoppedJustAfterAnothersDeathReturnsWithoutIt(int dead) {
        SimNode stopped = node((dead + 1) % 3);
        node(dead).host.kill();
        world.runFor(Duration.ofMillis(50));

        stopped.stop();
        assertThat(await(() -> !stopped.host.isUp())).isLessThan(Duration.ofSeconds(1));
        stopped.restart();

        save(30, i -> "key" + i);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aNodeThatIsStoppedJustAsAnotherFallsSilentReturnsWithoutIt(int silent) {
        SimNode stopped = node((silent + 1) % 3);
        network.isolate(node(silent).name());

        stopped.stop();
        await(() -> !stopped.host.isUp());
        stopped.restart();

        save(30, i -> "key" + i);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1_000, 2_500, 4_900})
    void aNodeThatStallsWhileAnotherStopsGoesOnWithoutIt(int millis) {
        node(2).host.pause();
        world.runFor(Duration.ofMillis(300));
        world.schedule((millis - 300) * 1_000L, node(2).host::resume);

        node(1).stop();
        await(() -> !node(1).host.isUp());

        save(30, i -> "key" + i);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aNodeThatStopsFirstLetsAReturningVoterBackIn(int stopped) {
        node(2).host.pause();
        pass(8);
        save(500, i -> "key" + i);
        node(2).host.disk().setStalled(true);
        world.schedule(4_000_000, () -> node(2).host.disk().setStalled(false));
        node(2).host.resume();
        await(() -> node(stopped).node().shards().replicas().reachedAs(2) != 0);

        node(stopped).stop();
        await(() -> !node(stopped).host.isUp());

        save(30, i -> "key" + i);
    }

    @Test
    void statusSaysWhyTwoRunningNodesWaitForAThird() {
        node(2).host.kill();
        node(1).restart();
        pass(5);

        assertThat(status().problems())
                .anyMatch(problem -> problem.contains("waiting for node 2. A restarted node cannot stand in"));
    }

    @Test
    void anOrderlyRestartOfOneNodeMakesNobodyAbsent() {
        node(2).stop();
        await(() -> !node(2).host.isUp());
        pass(3);

        assertThat(node(0).node().shards().replicas().statuses())
                .allMatch(replica -> replica.members().absent().isEmpty());
    }

    /** Leaves node 2 with room again, and much to copy over a slow link. */
    private void fallBehind() {
        fill(List.of(2));
        for (int round = 0; round < 200; round++) {
            save(300, i -> "key" + i);
        }
        pass(3);
        network.delay(node(2).name(), Duration.ofMillis(100));
        node(2).host.disk().makeRoom();
        await(() -> status().nodes().stream().allMatch(node -> node.up() && !node.diskFull()));
    }

    private void fill(List<Integer> nodes) {
        nodes.forEach(node -> node(node).host.disk().fill(1));
        await(() -> nodes.stream()
                .allMatch(node -> node(node).node().shards().replicas().isDiskFull()));
        pass(5);
    }

    private ClusterStatus status() {
        return world.await(node(0).node().control().status());
    }
}
