package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.shard.time.DateProtocol.NodeTimes;
import braid.testing.SimHost;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every read of a change shows the same time, whatever happens while the clocks' going back is recorded. */
final class OneTimeTest extends Story {
    private static final int SHARDS = 6;

    /** With 48, the clocks leap past the stamps before a shift is made, and then go back again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 48})
    void aChangeKeepsItsTimeThoughTheShiftOfDatesIsSlow(int hoursMeanwhile) {
        startADayAhead(3);
        delayClockReadings(4_000_000);
        setAllClocks(0);
        pass(1);
        setAllClocks(hoursMeanwhile);
        pass(1);
        assertThat(isShiftRecorded()).isFalse();
        assertANewChangeIsDated(hoursMeanwhile);
        List<Instant> first = times();

        setAllClocks(0);
        await(this::isShiftRecorded);
        pass(1);

        assertThat(times()).isEqualTo(first);
        assertANewChangeIsDated(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 48})
    void shardsGoOnIfTheCatalogsLeaderDiesInTheMidst(int hoursAfterwards) {
        startADayAhead(3);
        delayClockReadings(4_000_000);
        setAllClocks(0);
        pass(2);
        List<Instant> first = times();
        Instant sent = Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000);
        IntStream.range(0, SHARDS).forEach(shard -> writer.write(orders, keyIn(shard), "in the midst"));
        world.runFor(100_000);
        assertThat(isShiftRecorded()).isFalse();

        leaderOf(Catalog.SHARD).host.crash();
        network.intercept(null);
        setAllClocks(hoursAfterwards);
        pass(8);

        Instant latestShown = sent.plus(Duration.ofHours(hoursAfterwards)).plusSeconds(9);
        List<Instant> all = times();
        assertThat(all).hasSize(first.size() + SHARDS).startsWith(first.toArray(Instant[]::new));
        assertThat(all.subList(first.size(), all.size()))
                .allSatisfy(time -> assertThat(time).isBetween(sent, latestShown));
        assertANewChangeIsDated(hoursAfterwards);
    }

    /** A lead that is worked out in between would be negative. */
    @Test
    void clocksThatLeapAheadAndBackWhileAShiftIsPreparedMisdateNothingLater() {
        startADayAhead(3);
        boolean[] leapt = {false};
        network.intercept((from, to, envelope, wire) -> {
            boolean isReading = envelope.message() instanceof NodeTimes;
            if (isReading && !leapt[0]) {
                leapt[0] = true;
                setAllClocks(48);
                world.schedule(500_000, () -> setAllClocks(0));
            }
            wire.accept(envelope, isReading ? 300_000 : 0);
        });
        setAllClocks(0);
        pass(6);

        assertThat(leapt[0]).isTrue();
        assertANewChangeIsDated(0);
    }

    @Test
    void nodesWhoseCatalogLacksTheShiftShowTheSameTimes() {
        startADayAhead(9);
        List<SimNode> leaders =
                IntStream.range(0, SHARDS).mapToObj(this::leaderOf).toList();
        List<SimNode> ignorant = cluster.nodes.stream()
                .filter(node -> !leaders.contains(node)
                        && !cluster.replicasOf(Catalog.SHARD).contains(node))
                .toList();
        keepCatalogFrom(ignorant);
        setAllClocks(0);
        await(this::isShiftRecorded);
        save(SHARDS, this::keyIn);

        assertThat(ignorant).isNotEmpty().allSatisfy(late -> {
            SimHost host = cluster.newHost("application");
            cluster.nodes.stream().filter(node -> node != late).forEach(node -> network.cut(host.name(), node.name()));
            assertThat(timesThrough(cluster.client(host))).hasSize(2 * SHARDS).isEqualTo(times());
            assertThat(late.node().context().catalog().get(Schema.DATES, Schema.HEARD))
                    .isNull();
        });
        network.intercept(null);
    }

    @Test
    void changesKeepTheirTimesThoughARecoveryOfTheCatalogLosesTheShift() {
        startADayAhead(6);
        assertThat(cluster.replicasOf(SHARDS - 1)).containsExactlyInAnyOrder(node(3), node(4), node(5));
        node(0).host.kill();
        pass(11);
        setAllClocks(0);
        await(this::isShiftRecorded);
        pass(1);
        Instant acknowledged = world.await(cluster.operator.writer().put("orders", keyIn(SHARDS - 1), "later"))
                .time();
        cluster.nodes.forEach(node -> node.host.kill());
        node(0).restart();
        pass(4);
        BraidClient operator = cluster.client(cluster.newHost("admin"));
        world.await(ForcedRecovery.ofShard(operator.admin(), Catalog.SHARD));
        cluster.nodes.forEach(SimNode::startIfDown);
        awaitHealth();

        assertThat(timesThrough(operator)).hasSize(SHARDS + 1).last().isEqualTo(acknowledged);
    }

    /** After a step of 40 s, the shards on either side of the recovery use the same stamps for different times. */
    @ParameterizedTest
    @CsvSource({"40, false", "40, true", "86400, false", "86400, true"})
    void bothSidesOfARecoveryThatLosesAShiftKeepTheirTimes(int secondsBack, boolean othersRunOn) {
        start(6, SHARDS, 60, 1);
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofSeconds(secondsBack)));
        pass(3);
        List<Instant> acknowledged = new ArrayList<>();
        IntStream.range(0, SHARDS).forEach(shard -> acknowledged.add(put(cluster.operator, shard)));
        node(0).host.kill();
        pass(11);
        setAllClocks(0);
        await(this::isShiftRecorded);
        pass(1);
        Instant afterTheShift = put(cluster.operator, SHARDS - 1);
        acknowledged.add(afterTheShift);
        pass(45);
        acknowledged.add(put(cluster.operator, SHARDS - 1));

        SimHost admin = cluster.newHost("admin");
        for (SimNode other : cluster.nodes.subList(1, 6)) {
            network.cut(node(0).name(), other.name());
            network.cut(admin.name(), other.name());
            if (!othersRunOn || other.id() < 3) {
                other.host.kill();
            }
        }
        node(0).restart();
        pass(4);
        BraidClient operator = cluster.client(admin);
        world.await(ForcedRecovery.ofShard(operator.admin(), Catalog.SHARD));
        world.await(ForcedRecovery.ofShard(operator.admin(), 0));
        acknowledged.add(put(operator, 0));
        if (othersRunOn) {
            acknowledged.add(put(cluster.operator, SHARDS - 1));
        }
        network.heal();
        cluster.nodes.forEach(SimNode::startIfDown);
        for (int i = 0; i < 40; i++) {
            acknowledged.add(put(operator, i % 2 == 0 ? SHARDS - 1 : 0));
        }
        awaitHealth();
        assertThat(timesThrough(operator)).containsExactlyInAnyOrderElementsOf(acknowledged);

        pass(15);
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        assertThat(timesThrough(operator)).containsExactlyInAnyOrderElementsOf(acknowledged);
        assertThat(timesOf(operator, ReadOptions.feed("changes").from(Start.at(afterTheShift))))
                .containsAll(acknowledged.subList(SHARDS, acknowledged.size()));
        Instant now = Instant.ofEpochMilli(admin.loop().wallMicros() / 1000);
        assertThat(put(operator, SHARDS - 1)).isBetween(now.minusSeconds(1), now.plusSeconds(2));
    }

    @Test
    void aChangeIsRightlyDatedThoughAnotherShardIsDownAsTheClocksGoBack() {
        startADayAhead(6);
        cluster.replicasOf(SHARDS - 1).forEach(node -> node.host.crash());
        setAllClocks(0);
        pass(30);

        Instant saved = put(cluster.operator, 0);

        Instant now = Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000);
        assertThat(saved).isBetween(now.minusSeconds(2), now.plusSeconds(2));
    }

    @Test
    void aStartByTimeGivesNothingOlderThoughARecoveryOfTheCatalogLosesTheShift() {
        startADayAhead(6);
        node(0).host.kill();
        pass(11);
        setAllClocks(0);
        await(this::isShiftRecorded);
        pass(1);
        put(cluster.operator, SHARDS - 1);
        pass(30);
        var saved = world.await(cluster.operator.writer().put("orders", keyIn(SHARDS - 1), "v"));
        Instant wanted = saved.time();
        ReadOptions since = ReadOptions.feed("changes").from(Start.at(wanted.minusSeconds(5)));
        assertThat(timesOf(cluster.operator, since)).containsExactly(wanted);

        cluster.nodes.forEach(node -> node.host.kill());
        node(0).restart();
        pass(4);
        BraidClient operator = cluster.client(cluster.newHost("admin"));
        world.await(ForcedRecovery.ofShard(operator.admin(), Catalog.SHARD));
        cluster.nodes.forEach(SimNode::startIfDown);
        awaitHealth();
        pass(20);

        assertThat(timesOf(operator, since)).containsExactly(wanted);
        world.await(operator.groups().checkpoints("search", "changes", Start.latest()));
        put(operator, SHARDS - 1);
        pass(10);
        assertThat(world.await(operator.groups().show("search"))
                        .streams()
                        .get(0)
                        .lag()
                        .millis())
                .isBetween(9_000L, 13_000L);
        assertThat(cluster.nodes)
                .allSatisfy(node -> assertThat(
                                node.node().context().catalog().dates().timeOf(saved.stamp()))
                        .isEqualTo(wanted));
    }

    private Instant put(BraidClient client, int shard) {
        return world.await(client.writer().put("orders", keyIn(shard), "v")).time();
    }

    private void startADayAhead(int nodes) {
        start(nodes, SHARDS, 60, 1);
        setAllClocks(24);
        pass(3);
        save(SHARDS, this::keyIn);
    }

    private void delayClockReadings(long micros) {
        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, envelope.message() instanceof NodeTimes ? micros : 0));
    }

    private void setAllClocks(int hours) {
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofHours(hours)));
    }

    private boolean isShiftRecorded() {
        return cluster.datings().size() > 1;
    }

    private List<Instant> times() {
        return timesThrough(cluster.operator);
    }

    private List<Instant> timesThrough(BraidClient client) {
        return timesOf(client, ReadOptions.feed("changes"));
    }

    private List<Instant> timesOf(BraidClient client, ReadOptions options) {
        List<Instant> times = new ArrayList<>();
        try (Reader reader = world.await(client.openReader(options.untilNow()))) {
            await(() -> {
                for (var batch = reader.poll(); batch != null; batch = reader.poll()) {
                    batch.changes().stream().map(Change::time).forEach(times::add);
                }
                return reader.isFinished();
            });
        }
        return times;
    }

    private void assertANewChangeIsDated(int hoursAhead) {
        save(SHARDS, this::keyIn);
        Instant now = Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000)
                .plus(Duration.ofHours(hoursAhead));
        List<Instant> all = times();
        assertThat(all.subList(all.size() - SHARDS, all.size()))
                .allSatisfy(time -> assertThat(time).isBetween(now.minusSeconds(1), now.plusSeconds(1)));
    }
}
