package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.link.LinkProtocol.Signal;
import braid.protocol.MonitorProtocol;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.shard.ShardProtocol.ReadSessionStart;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimWriter;
import braid.simulation.Stopwatch;
import braid.simulation.Story;
import braid.simulation.read.ShortcutsTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is slow but alive. */
final class SlowNodesTest extends Story {
    enum Ailment {
        DELAYED,
        LOSSY,
        CAPPED,
        SLOW_DISK,
        STUTTERING
    }

    private Stopwatch stopwatch;
    private Duration healthy;
    private boolean ailing;

    @ParameterizedTest
    @EnumSource
    void aLeadersWorkMovesStaysAwayAndComesBack(Ailment ailment) {
        startUnderLoad();
        SimNode slow = leaderOf(5);
        begin(ailment, slow);
        pass(3);
        assertThat(avoided()).containsExactly(slow.id());
        assertThat(leaderOf(5)).isNotSameAs(slow);

        assertThat(world.await(cluster.operator.call(new Diagnose())).findings())
                .extracting(Finding::ailment, Finding::subject)
                .contains(tuple(MonitorProtocol.Ailment.NODE_SLOW, "node " + slow.id()));

        pass(1);
        long elections = sum(node -> node.counter("elections_total"));
        assertThat(stopwatch.p99In(Duration.ofSeconds(8))).isLessThanOrEqualTo(healthy.multipliedBy(2));
        assertThat(sum(node -> node.counter("elections_total"))).isEqualTo(elections);

        heal(slow);
        assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(20))).isLessThan(Duration.ofMillis(300));
        assertThat(avoided()).isEmpty();
        assertThat(leaderOf(5)).isSameAs(slow);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void aProxyFindsTheNextLeaderThoughTheRefusalsOfTheSlowOneAreQueued(int shard) {
        assertThat(callsPastAQueueingLeaderOf(shard)).containsOnly(true);
    }

    /** It learns late that the node is slow. */
    @ExpectedToFail
    void writesGoOnThroughANodeThatGetsItsCatalogFromTheSlowNode() {
        assertThat(callsPastAQueueingLeaderOf(4)).as(ExpectedToFail.SYMPTOM).containsOnly(true);
    }

    /** The leader's pings get through, as on a narrow link, where all else waits behind pages. Returns which calls were answered. */
    private List<Boolean> callsPastAQueueingLeaderOf(int shard) {
        start(new Plan(6, 12, Policy.DEFAULT, Tuning.DEFAULT), 1_200, 8);
        stopwatch = new Stopwatch(this, 12, 0);
        pass(11);
        SimNode slow = leaderOf(shard);
        List<Integer> replicas = slow.node().context().catalog().replicasOf(shard);
        List<SimNode> strangers = cluster.nodes.stream()
                .filter(node -> !replicas.contains(node.id()))
                .toList();
        strangers.forEach(node -> world.await(sessionStart(node, shard)));
        begin(Ailment.DELAYED, slow);
        network.intercept((from, to, envelope, forward) -> {
            boolean isQueued = from.equals(slow.name())
                    && strangers.stream().anyMatch(node -> node.name().equals(to))
                    && !(envelope.message() instanceof Signal);
            forward.accept(envelope, isQueued ? 6_000_000 : 0);
        });
        var calls = strangers.stream().map(node -> sessionStart(node, shard)).toList();

        assertThat(stopwatch.longestWaitIn(Duration.ofMillis(2_900))).isLessThan(Duration.ofMillis(2_500));
        List<Boolean> answered = calls.stream()
                .map(call -> call.isDone() && !call.isCompletedExceptionally())
                .toList();
        network.intercept(null);
        pass(7);
        return answered;
    }

    private static CompletableFuture<?> sessionStart(SimNode node, int shard) {
        return node.node().context().leaders().call(new ReadSessionStart(shard));
    }

    /** The word to move waits behind their pages. */
    @Test
    void readersOfLargeValuesLeaveARelayWhoseLinkIsNarrow() {
        start(new Plan(6, 12, Policy.DEFAULT, Tuning.DEFAULT), 1_200, 8);
        ShortcutsTest.keepReadersAtTheirRelays(network);
        stopwatch = new Stopwatch(this, 3, 3);
        pass(11);
        ailing = true;
        flood(new SimWriter(cluster), world.noise(5_000));
        pass(1);
        SimNode relay = cluster.nodes.stream()
                .max(Comparator.comparingLong(node -> node.counter("delivered_bytes_total")))
                .orElseThrow();
        network.hinder(relay.name(), 0, 500_000);

        Duration longest = stopwatch.longestWaitIn(Duration.ofSeconds(7));

        heal(relay);
        pass(5);
        assertThat(longest).isLessThan(Duration.ofMillis(500));
    }

    private void flood(SimWriter heavy, String value) {
        if (ailing) {
            heavy.write(orders, "heavy" + world.random().nextInt(), value);
            world.schedule(3_000, () -> flood(heavy, value));
        }
    }

    @Test
    void nothingMovesWhenAllAreEquallySlow() {
        startUnderLoad();
        long elections = sum(node -> node.counter("elections_total"));
        cluster.nodes.forEach(node -> network.delay(node.name(), Duration.ofMillis(25)));
        cluster.nodes.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(100)));
        pass(15);

        assertThat(sum(node -> node.counter("slow_spells_total"))).isZero();
        assertThat(sum(node -> node.counter("elections_total"))).isEqualTo(elections);
    }

    @Test
    void manySlowNodesAreMarkedAFewAtATime() {
        startUnderLoad();
        List<SimNode> slow = List.of(leaderOf(0), leaderOf(6), leaderOf(12), leaderOf(18));
        slow.forEach(node -> begin(Ailment.DELAYED, node));
        pass(10);
        assertThat(avoided()).hasSize(2);

        pass(12);
        assertThat(avoided())
                .containsExactlyInAnyOrderElementsOf(
                        slow.stream().map(SimNode::id).toList());
    }

    @Test
    void oneLongPauseIsNotSlowness() {
        startUnderLoad();
        SimNode paused = leaderOf(5);
        paused.host.pause();
        world.runFor(800_000);
        paused.host.resume();
        pass(3);

        assertThat(sum(node -> node.counter("slow_spells_total"))).isZero();
    }

    @Test
    void aNodeThatIsSlowAgainWhenItHasWorkWaitsLongerEachTime() {
        start(3, 3, 10, 1);
        pass(10);
        List<Duration> absences = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            begin(Ailment.DELAYED, node(1));
            await(() -> !avoided().isEmpty());
            heal(node(1));
            long since = world.nowMicros();
            while (!avoided().isEmpty()) {
                pass(1);
            }
            absences.add(Duration.ofMillis((world.nowMicros() - since) / 1000));
        }
        assertThat(absences.get(1)).isGreaterThan(absences.get(0).plusSeconds(10));
        assertThat(absences.get(2)).isGreaterThan(absences.get(1).plusSeconds(20));
    }

    @Test
    void theClusterIsHealthyAsSoonAfterARelapseAsAfterTheFirstSpell() {
        start(3, 3, 10, 1);
        pass(10);
        for (int i = 0; i < 3; i++) {
            await(() -> avoided().isEmpty());
            begin(Ailment.DELAYED, node(1));
            await(() -> !avoided().isEmpty());
            pass(3);
            assertThat(isHealthy()).isFalse();

            heal(node(1));
            assertThat(await(this::isHealthy)).isLessThan(Duration.ofSeconds(20));
        }
        assertThat(avoided()).containsExactly(1);
    }

    private boolean isHealthy() {
        return world.await(node(0).node().control().status()).healthy();
    }

    private void startUnderLoad() {
        start(new Plan(12, 24, Policy.DEFAULT, Tuning.DEFAULT), 2_000, 8);
        stopwatch = new Stopwatch(this, 3, 3);
        pass(9);
        healthy = stopwatch.p99In(Duration.ofSeconds(2));
    }

    private void begin(Ailment ailment, SimNode node) {
        ailing = true;
        switch (ailment) {
            case DELAYED -> network.delay(node.name(), Duration.ofMillis(50));
            case LOSSY -> network.hinder(node.name(), 0.05, 0);
            case CAPPED -> network.hinder(node.name(), 0, 30_000);
            case SLOW_DISK -> node.host.disk().setSyncTime(Duration.ofMillis(300));
            case STUTTERING -> stutter(node);
        }
    }

    private void heal(SimNode node) {
        ailing = false;
        network.heal();
        node.host.disk().setSyncTime(Duration.ofMillis(1));
    }

    private void stutter(SimNode node) {
        if (ailing) {
            node.host.pause();
            world.schedule(120_000, node.host::resume);
            world.schedule(510_000, () -> stutter(node));
        }
    }

    private List<Integer> avoided() {
        return cluster.nodes.stream()
                .map(SimNode::id)
                .filter(leaderOf(-1).node().context().catalog()::isAvoided)
                .toList();
    }
}
