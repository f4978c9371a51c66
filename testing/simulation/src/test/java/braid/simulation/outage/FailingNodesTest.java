package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Cursor;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.protocol.AdminProtocol.Stalled;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which a failing node made other change feeds reorder, freeze or reset. */
class FailingNodesTest extends Story {
    /** CockroachDB, advisory 122372: a retry swapped two writes to one row. */
    @Test
    void pipelinedWritesToOneKeyKeepTheirOrderThroughResetsAndNewLeaders() {
        start(3, 1, 5, 1);
        SimReader live = reader(0).open();
        startLoad(i -> "hot");
        for (int round = 0; round < 12; round++) {
            for (int resets = 0; resets < 10; resets++) {
                world.runFor(world.random().nextLong(40_000));
                network.resetConnections(
                        resets % 2 == 0 ? writer.host.name() : leaderOf(0).name());
            }
            leaderOf(0).restart();
            awaitHealth();
        }
        stopLoad();
        awaitCaughtUp(live);
        assertThat(live.changes).isEqualTo(cluster.history.writes()).allMatch(Write::isAcknowledged);
    }

    /** TiCDC, issue 5114: one silent region froze progress for hours. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaderThatAnswersButCannotWorkHoldsUpNobody(boolean stalledDisk) {
        start(6, 4, 100, 4);
        SimReader live = team().open();
        startLoad(i -> "key" + i % 300);
        pass(1);
        SimNode blocker = leaderOf(0);
        blocker.host.disk().setStalled(stalledDisk);
        if (!stalledDisk) {
            cluster.nodes.forEach(other -> network.cutOneWay(other.name(), blocker.name()));
        }
        for (int second = 0; second < 60; second += 5) {
            int sent = cluster.history.writes().size();
            pass(5);
            assertThat(live.changes.size()).as("after %d s", second + 5).isGreaterThanOrEqualTo(sent);
        }
        assertThat(world.await(cluster.operator.admin().status()).problems())
                .anyMatch(problem -> problem.toLowerCase(Locale.ROOT).contains("node " + blocker.id()));
        blocker.host.disk().setStalled(false);
        network.heal();
        pass(3);
        stopLoad();
        assertThat(await(live::isCaughtUp)).isLessThan(Duration.ofSeconds(1));
        awaitHealth();
    }

    /** The same report, when the silent nodes are a shard's majority. */
    @Test
    void aShardWithoutAMajorityStallsOnlyItsOwnStream() {
        start(6, 4, 100, 4);
        SimReader stalled = reader(0).open();
        SimReader flowing = reader(3).open();
        save(keyIn(0));
        save(keyIn(3));
        List<SimNode> lost = List.of(leaderOf(0), followerOf(0));
        lost.forEach(node -> node.host.pause());
        Write stuck = writer.write(orders, keyIn(0), "value");
        Write free = writer.write(orders, keyIn(3), "value");
        pass(5);
        assertThat(flowing.changes).contains(free);
        assertThat(stuck.isAcknowledged()).isFalse();
        ShardStatus status = world.await(cluster.operator.admin().status()).shards().stream()
                .filter(shard -> shard.shard() == 0)
                .findAny()
                .orElseThrow();
        assertThat(status.waitingFor())
                .containsExactlyInAnyOrder(lost.get(0).id(), lost.get(1).id());
        assertThat(status.stalls()).contains(new Stalled("changes", List.of(0)));
        lost.forEach(node -> node.host.resume());
        assertThat(await(() -> stalled.changes.contains(stuck))).isLessThan(Duration.ofSeconds(2));
    }

    /** ScyllaDB, issue 19383: changes appeared in a window that had been read. */
    @Test
    void clocksTwentyMinutesApartBreakNoOrderAndTrimNothingFresh() {
        start(new Plan(3, 2, keeping(Duration.ofMinutes(5)), SMALL), 20, 1);
        SimReader live = reader(0).open();
        String hot = keyIn(0);
        startLoad(i -> i % 3 == 0 ? "key" + i : hot);
        pass(5);
        SimNode fast = leaderOf(0);
        SimNode slow = followerOf(0);
        fast.setClockOffset(Duration.ofMinutes(10));
        slow.setClockOffset(Duration.ofMinutes(-10));
        pass(40);
        leaderOf(0).node().shards().replicas().transferLeadership(0, slow.id());
        await(() -> leaderOf(0) == slow);
        slow.setClockOffset(Duration.ofMinutes(-11));
        pass(5);
        stopLoad();
        assertThat(await(live::isCaughtUp)).isLessThan(Duration.ofSeconds(1));
        assertThat(readToEnd(reader(0).afterStamp(0)).changes)
                .isEqualTo(live.changes)
                .hasSameSizeAs(cluster.history.writes());
    }

    /** NATS JetStream, issue 6211: a failing disk reset the stream. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void fullDisksResetNothing(int fullNodes) {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(40)), SMALL), 20, 1);
        startLoad(i -> "key" + i % 50);
        SimReader abandoned = reader(0);
        abandoned.options.bufferBytes(100);
        abandoned.open().setStalled(true);
        pass(45);
        Cursor cursor = readToEnd(reader(0).fromLatest()).lastCursor();
        int before = cluster.history.writes().size();
        cluster.nodes.subList(0, fullNodes).forEach(node -> node.host.disk().fill(100));
        pass(15);
        cluster.nodes.forEach(node -> node.host.disk().makeRoom());
        stopLoad();
        assertThat(readToEnd(reader(0).after(cursor)).changes)
                .containsAll(cluster.history.writes().subList(before, before + 1_400));
        awaitHealth();
    }
}
