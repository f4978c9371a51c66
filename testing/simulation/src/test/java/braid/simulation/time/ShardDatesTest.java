package braid.simulation.time;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.shard.ShardProtocol.Close;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each shard dates its own changes, whatever the catalog and the other shards know. */
final class ShardDatesTest extends Story {
    @Test
    void changesAndStartsByTimeFollowTheClocksBackWhileTheCatalogIsDown() {
        start(6, 4, 40, 2);
        assertThat(cluster.replicasOf(2)).doesNotContainAnyElementsOf(cluster.replicasOf(Catalog.SHARD));
        setClocks(cluster.nodes, Duration.ofDays(1));
        pass(3);
        put(2);
        cluster.replicasOf(Catalog.SHARD).forEach(node -> node.host.kill());
        setClocks(cluster.nodes, Duration.ZERO);

        Instant first = put(2);
        assertThat(first).isBetween(now().minusSeconds(1), now().plusSeconds(1));
        pass(5);
        List<Instant> later = List.of(put(3), put(2));

        assertThat(later).allSatisfy(time -> assertThat(time).isBetween(now().minusSeconds(1), now().plusSeconds(1)));
        assertThat(timesOf(ReadOptions.feed("changes").streams(1).from(Start.at(first.plusSeconds(2)))))
                .containsExactlyInAnyOrderElementsOf(later);
    }

    /** Its stamps above the others' boundary have no lead, so one page needs different dates for two shards. */
    @Test
    void aShardThatHearsOfAShiftLateKeepsTheTimesThatItGaveMeanwhile() {
        start(6, 2, 20, 1);
        List<SimNode> near = cluster.replicasOf(0);
        List<SimNode> far = cluster.replicasOf(1);
        List<Instant> acknowledged = new ArrayList<>(List.of(put(0), put(1)));
        near.forEach(one -> far.forEach(other -> network.cut(one.name(), other.name())));
        setClocks(near, Duration.ofHours(-1));
        for (int i = 0; i < 5; i++) {
            pass(2);
            acknowledged.addAll(List.of(put(0), put(1)));
        }
        assertThat(leadOf(0)).isGreaterThan(Duration.ofMinutes(59).toMillis());
        assertThat(leadOf(1)).isZero();

        setClocks(near, Duration.ZERO);
        network.heal();
        awaitHealth();
        await(() -> leadOf(1) == leadOf(0));
        acknowledged.addAll(List.of(put(0), put(1)));

        assertThat(timesOf(ReadOptions.feed("changes"))).containsExactlyInAnyOrderElementsOf(acknowledged);
    }

    /** The two leads differ by too little for a survey of the clocks, and the catalog does not spread the greater. */
    @Test
    void aShardThatIsRaisedToAnothersStampDatesByThatStampsLead() {
        start(6, 2, 20, 1);
        List<SimNode> near = cluster.replicasOf(0);
        List<SimNode> far = cluster.replicasOf(1);
        put(0);
        put(1);
        near.forEach(one -> far.forEach(other -> network.cut(one.name(), other.name())));
        setClocks(near, Duration.ofMinutes(-1));
        setClocks(far, Duration.ofSeconds(-54));
        await(() -> leadOf(0) > 0 && leadOf(1) > 0);
        setClocks(far, Duration.ofMinutes(-1));
        pass(10);
        assertThat(leadOf(0) - leadOf(1)).isBetween(3_000L, 9_000L);
        keepCatalogFrom(far);
        network.heal();
        pass(1);

        var peers = leaderOf(0).node().context().peers();
        long stamp = world.await(peers.call(leaderOf(0).id(), new Close(0, Stamps.NONE)))
                .stamp();
        world.await(peers.call(leaderOf(1).id(), new Close(1, stamp)));
        Instant dated = put(1);

        assertThat(dated).isBetween(now().minusSeconds(61), now().minusSeconds(59));
        network.intercept(null);
    }

    /** With different leads, every tick would cost each stream an entry in its other shards. */
    @Test
    void aReplicaSetThatWasDownTakesTheLeadOfTheOthersUnasked() {
        start(6, 2, 20, 2);
        List<SimNode> absent = cluster.replicasOf(1);
        absent.forEach(node -> node.host.kill());
        setClocks(cluster.nodes, Duration.ofDays(1));
        pass(3);
        put(0);
        setClocks(cluster.nodes, Duration.ZERO);
        put(0);

        absent.forEach(SimNode::restart);
        awaitHealth();
        pass(3);

        assertThat(leadOf(1)).isPositive().isEqualTo(leadOf(0));
    }

    /** The set that is ahead would add the others' lead to its clocks, and they would need a greater one, without end. */
    @Test
    void replicaSetsWhoseClocksDisagreeMakeNoShift() {
        start(9, 3, 30, 1);
        setClocks(cluster.replicasOf(2), Duration.ofHours(1));
        for (int i = 0; i < 10; i++) {
            save(3, this::keyIn);
            read(ReadOptions.feed("changes").untilNow());
            pass(2);
        }

        assertThat(cluster.datings()).containsOnly(Dates.NONE);
    }

    @Test
    void aStartByTimeGoesByTheShardsThatAStreamHasLeftToo() {
        start(3, 2, 20, 2);
        String key = keyOfStream(1);
        world.await(move(key, 0));
        pass(1);
        long before = now().toEpochMilli();
        pass(1);
        long saved = save(key).position().stamp();
        world.await(move(key, 1));
        putDuringAndAfterALeap();

        var start = new Locate(changes.id(), List.of(0), Edge.TIME, false, before);

        assertThat(world.await(cluster.operator.call(start)).stamp()).isLessThan(saved);
    }

    @Test
    void aShardForgetsOldShiftsOnlyOnceItsChangesAreGone() {
        start(new Plan(1, 1, keeping(Duration.ofMinutes(5)), SMALL), 10, 1);
        Instant began = now();
        List<Instant> acknowledged = new ArrayList<>();
        IntStream.range(0, 70).forEach(swing -> acknowledged.addAll(putDuringAndAfterALeap()));
        assertThat(timesOf(ReadOptions.feed("changes"))).isEqualTo(acknowledged);
        assertThat(datesOf(0).shifts()).hasSize(70);

        pass(600);
        List<Instant> kept = putDuringAndAfterALeap();

        assertThat(datesOf(0).shifts()).hasSizeLessThan(70);
        assertThat(timesOf(ReadOptions.feed("changes"))).isEqualTo(kept);
        assertThat(timesOf(ReadOptions.feed("changes").from(Start.at(now().minusSeconds(30)))))
                .isEqualTo(kept);
        assertRefused(
                ErrorCode.CURSOR_EXPIRED,
                () -> timesOf(ReadOptions.feed("changes").from(Start.at(began))));
    }

    @Test
    void aKafkaSearchGoesByTheDatesOfThePartitionsShardsThoughTheNodeHasHeardOfNoShift() {
        start(12, 2, 20, 1);
        SimNode spare = cluster.nodes.stream()
                .filter(node -> node.node().shards().all().isEmpty())
                .findFirst()
                .orElseThrow();
        keepCatalogFrom(List.of(spare), "KnownShifts");
        putDuringAndAfterALeap();
        pass(3);
        Instant wanted = put(1);
        assertThat(spare.node().context().catalog().dates().shifts()).isEmpty();

        var search = new FindOffset(changes.id(), 0, Goal.TIME, wanted.toEpochMilli());

        assertThat(world.await(spare.node().context().peers().call(spare.id(), search))
                        .changes())
                .isEqualTo(2);
        network.intercept(null);
    }

    @Test
    void aStartByTimeGivesWhatALeaderWithASlowClockHasSavedSince() {
        start(3, 1, 20, 1);
        put(0);
        setClocks(List.of(leaderOf(0)), Duration.ofMinutes(-5));
        pass(15);
        Instant start = now();
        pass(1);
        Instant dated = put(0);

        assertThat(timesOf(ReadOptions.feed("changes").from(Start.at(dated)))).contains(dated);
        assertThat(timesOf(ReadOptions.feed("changes").from(Start.at(start)))).containsExactly(dated);
    }

    @ExpectedToFail
    void aStartByTimeGivesWhatWasSavedSinceThoughMostClocksAreSlow() {
        start(3, 1, 20, 1);
        put(0);
        setClocks(List.of(leaderOf(0), followerOf(0)), Duration.ofMinutes(-5));
        pass(15);
        Instant start = now();
        pass(1);
        Instant dated = put(0);
        setClocks(cluster.nodes, Duration.ZERO);
        pass(3);

        assertThat(timesOf(ReadOptions.feed("changes").from(Start.at(start))))
                .as(ExpectedToFail.SYMPTOM)
                .containsExactly(dated);
    }

    @Test
    void aChangeIsRightlyDatedRightAfterItsLeadersClockHasGoneBack() {
        start(3, 1, 20, 1);
        pass(20);
        setClocks(List.of(leaderOf(0)), Duration.ofSeconds(-8));

        assertThat(put(0)).isBetween(now().minusSeconds(1), now().plusSeconds(1));
    }

    @Test
    void aLeaderThatHasStartedWithASlowClockDatesRightly() {
        start(3, 1, 20, 1);
        SimNode slow = leaderOf(0);
        slow.host.kill();
        setClocks(List.of(slow), Duration.ofMinutes(-5));
        slow.restart();
        await(() -> cluster.leaderOf(0).filter(slow::equals).isPresent());
        pass(5);

        assertThat(put(0)).isBetween(now().minusSeconds(1), now().plusSeconds(1));
    }

    @Test
    void aFollowerWhoseClockHasGoneBackDatesRightlyOnceItLeads() {
        start(3, 1, 20, 1);
        SimNode slow = leaderOf(0);
        slow.host.kill();
        pass(2);
        slow.restart();
        world.runUntil(() -> slow.isRunning()
                && SimCluster.shardOn(slow, 0).replica().isTrusted()
                && !slow.node().context().clock().isUncompared());
        setClocks(List.of(slow), Duration.ofMinutes(-5));
        await(() -> cluster.leaderOf(0).filter(slow::equals).isPresent());
        pass(5);

        assertThat(put(0)).isBetween(now().minusSeconds(1), now().plusSeconds(1));
    }

    @Test
    void aLeaderThatHasBorrowedItsTimeFollowsTheOtherClocksBackWithOneShift() {
        start(3, 3, 20, 1);
        setClocks(cluster.nodes, Duration.ofDays(1));
        pass(3);
        setClocks(List.of(leaderOf(0)), Duration.ZERO);
        pass(3);
        put(0);
        setClocks(cluster.nodes, Duration.ZERO);
        pass(2);

        for (int i = 0; i < 9; i++) {
            assertThat(put(i % 3)).isBetween(now().minusSeconds(1), now().plusSeconds(1));
            pass(1);
        }
        assertThat(leadOf(0)).isLessThan(Duration.ofDays(1).plusSeconds(5).toMillis());
    }

    /** Cut off from each other, the sets take leads that differ by 5 s. A read then raises the stamps of the one with the smaller. */
    @Test
    void aLeaderThatHasYetToHearOfAGreaterLeadDatesNoChangeAhead() {
        start(6, 2, 20, 1);
        List<SimNode> near = cluster.replicasOf(0);
        List<SimNode> far = cluster.replicasOf(1);
        near.forEach(one -> far.forEach(other -> network.cut(one.name(), other.name())));
        setClocks(near, Duration.ofSeconds(65));
        setClocks(far, Duration.ofSeconds(60));
        pass(3);
        List.of(0, 1).forEach(this::put);
        setClocks(cluster.nodes, Duration.ZERO);
        List.of(0, 1).forEach(this::put);
        assertThat(leadOf(0) - leadOf(1)).isBetween(4_000L, 6_000L);
        keepCatalogFrom(far, "ReadTimes");
        network.heal();
        put(0);
        timesOf(ReadOptions.feed("changes"));

        Instant dated = put(1);

        network.intercept(null);
        assertThat(dated).isBefore(now().plusSeconds(1));
    }

    private List<Instant> putDuringAndAfterALeap() {
        setClocks(cluster.nodes, Duration.ofMinutes(1));
        pass(2);
        Instant during = put(0);
        setClocks(cluster.nodes, Duration.ZERO);
        return List.of(during, put(0));
    }

    private Instant put(int shard) {
        return world.await(cluster.operator.writer().put("orders", keyIn(shard), "v"))
                .time();
    }

    private List<Instant> timesOf(ReadOptions options) {
        return read(options.untilNow()).stream().map(Change::time).toList();
    }

    private Dates datesOf(int shard) {
        return SimCluster.shardOn(leaderOf(shard), shard).dates();
    }

    private long leadOf(int shard) {
        return datesOf(shard).leadMillis();
    }

    private static void setClocks(List<SimNode> nodes, Duration offset) {
        nodes.forEach(node -> node.setClockOffset(offset));
    }

    private Instant now() {
        return Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000);
    }
}
