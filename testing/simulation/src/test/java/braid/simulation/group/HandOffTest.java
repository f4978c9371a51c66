package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.Source;
import braid.client.Start;
import braid.model.Feed;
import braid.model.Table;
import braid.protocol.GroupProtocol.Sync;
import braid.simulation.group.Team.Database;
import braid.simulation.group.Team.Worker;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Most of these run twice: with checkpoints in the cluster, and with cursors in the workers' database. */
class HandOffTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupWaitsForItsOwnSlowGiverAndNoOtherGroupDoes(boolean ownCursors) {
        Rig rig = new Rig(1, 2);
        Team slow = new Team(rig, "slow", ownCursors);
        Team other = new Team(rig, "other", ownCursors);
        Worker giver = slow.hireFor(0);
        Worker gainer = slow.hireFor(1);
        other.hire();
        other.hire();
        rig.runFor(500);
        giver.stall();
        rig.writeRound();
        rig.move(0, 1);
        int beforeTheMove = gainer.processed;
        rig.writeRound();
        rig.runFor(30_000);

        assertThat(gainer.processed).isEqualTo(beforeTheMove);
        assertThat(rig.show(slow).streams().get(1).waiting().givers()).containsExactly(0);
        other.assertGetsEverythingOnceInOrder();
        assertThat(other.longestWaitMicros).isLessThan(200_000);

        giver.resume();
        rig.runFor(50);
        assertThat(slow.processed()).isEqualTo(rig.writtenAt.size());
        slow.assertGetsEverythingOnceInOrder();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resizesHardlyDelayALiveGroup(boolean ownCursors) {
        Rig rig = new Rig(2, 4);
        Team team = new Team(rig, "search", ownCursors);
        List.of(0, 1, 2).forEach(index -> team.hire(options -> options.share(index, 3)));
        rig.writeFor(5000);
        for (int streams : List.of(7, 2, 5, 3)) {
            rig.runFor(1000);
            rig.resize(streams);
        }
        rig.runFor(1000);

        team.assertGetsEverythingOnceInOrder();
        assertThat(team.longestWaitMicros).isLessThan(200_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupThatSleptThroughMovesInACycleCatchesUpInOrder(boolean ownCursors) {
        Rig rig = new Rig(3, 3);
        Team team = new Team(rig, "search", ownCursors);
        for (int from = 0; from < 6; from++) {
            rig.writeRound();
            rig.move(from % 3, (from + 1) % 3);
        }
        rig.writeRound();
        for (int stream : List.of(2, 1, 0)) {
            team.hireFor(stream);
            rig.runFor(1000);
        }

        team.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aGiverHasNotArrivedUntilItsChangesAreDone() {
        Rig rig = new Rig(4, 2);
        Team team = new Team(rig, "search", false);
        Worker giver = team.hire(options -> options.streams(0).manualProgress());
        Worker gainer = team.hireFor(1);
        giver.stall();
        rig.writeRound();
        rig.move(0, 1);
        int beforeTheMove = gainer.processed;
        rig.writeRound();
        List<Batch> unsaved = new ArrayList<>();
        rig.world.runUntil(() -> {
            Batch batch = giver.source.poll();
            if (batch != null && !batch.isEmpty()) {
                unsaved.add(batch);
            }
            return batch != null && batch.handOff() != null;
        });
        rig.runFor(10_000);
        assertThat(gainer.processed).isEqualTo(beforeTheMove);

        unsaved.forEach(batch -> batch.forEach(change -> giver.source.done(change.cursor())));
        rig.runFor(50);
        assertThat(gainer.processed).isGreaterThan(beforeTheMove);
    }

    @Test
    void aGainerPassesOnlyOnADurableCheckpoint() {
        Rig rig = new Rig(5, 2);
        Team team = new Team(rig, "search", false);
        Worker giver = team.hireFor(0);
        Worker gainer = team.hireFor(1);
        giver.stall();
        rig.writeRound();
        rig.move(0, 1);
        int beforeTheMove = gainer.processed;
        rig.writeRound();
        rig.runFor(100);
        giver.resume();
        rig.world.runUntil(() -> gainer.processed > beforeTheMove);
        int given = giver.processed;
        giver.host.crash();
        List.of(0, 1, 2).forEach(node -> rig.host(node).crash());
        List.of(0, 1, 2).forEach(rig::start);

        Worker successor = team.hireFor(0);
        rig.runFor(10_000);
        int beforeOnTheGiver = 200 - beforeTheMove;
        assertThat(successor.processed)
                .as("repeats from before the move")
                .isLessThanOrEqualTo(given - beforeOnTheGiver);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredDatabaseVoidsWhatTheGiverHadReported(boolean gainerHadPassed) {
        Rig rig = new Rig(6, 2);
        Team team = new Team(rig, "search", true);
        Worker giver = team.hireFor(0);
        Worker gainer = team.hireFor(1);
        rig.writeRound();
        rig.runFor(500);
        Database backup = team.database.copy();
        if (!gainerHadPassed) {
            gainer.stall();
        }
        rig.writeRound();
        rig.move(0, 1);
        rig.writeRound();
        rig.runFor(6000);
        giver.host.crash();
        gainer.host.crash();

        team.database = backup;
        team.hireFor(1);
        rig.runFor(2000);
        assertThat(rig.show(team).streams().get(1).waiting().givers()).containsExactly(0);
        team.hireFor(0);
        team.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aGiverReportsAgainWhenAskedAndAlsoIfItIsRetired() {
        Rig rig = new Rig(7, 2);
        Team team = new Team(rig, "search", true);
        Worker gainer = team.hireFor(0);
        team.hireFor(1);
        gainer.stall();
        rig.writeRound();
        rig.resize(1);
        rig.writeRound();
        rig.runFor(5100);
        gainer.host.crash();

        team.hireFor(0);
        rig.runFor(100);
        assertThat(team.processed()).isEqualTo(rig.writtenAt.size());
        team.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aSeekBackAcrossResizesWaitsAtEachAgain() {
        Rig rig = new Rig(8, 3);
        Team team = new Team(rig, "search", false);
        Worker only = team.hire();
        for (int streams : List.of(1, 4, 2)) {
            rig.writeRound();
            rig.resize(streams);
        }
        rig.writeRound();
        team.assertGetsEverythingOnceInOrder();
        only.leave();

        rig.world.await(rig.client.groups().seek("search", Start.earliest()));
        team.database.values().clear();
        for (int stream = 0; stream < 4; stream++) {
            team.hireFor(stream);
            rig.runFor(1000);
        }
        team.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aPeekShowsTheBacklogInOrderAndAdvancesNothing() {
        Rig rig = new Rig(9, 3);
        Team team = new Team(rig, "search", false);
        team.hire(options -> options.streams(0)).leave();
        rig.writeRound();
        rig.resize(1);
        rig.writeRound();
        Source peek = rig.world.await(rig.client.groups().peek("search", false));
        rig.resize(5);
        rig.writeRound();

        Map<String, List<Integer>> seen = new TreeMap<>();
        rig.world.runUntil(() -> {
            for (Batch batch = peek.poll(); batch != null; batch = peek.poll()) {
                batch.forEach(change -> seen.computeIfAbsent(change.keyText(), unused -> new ArrayList<>())
                        .add(Integer.valueOf(change.valueText())));
            }
            return seen.values().stream().mapToInt(List::size).sum() >= rig.writtenAt.size();
        });
        assertThat(seen).isEqualTo(rig.written);
        assertThat(rig.lagOf(rig.show(team))).isEqualTo(rig.writtenAt.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aPeekMissesNoStreamOfTwoResizesWhicheverItMeetsFirst(int quiet) {
        Rig small = new Rig(1, 5);
        small.world.await(small.client.groups().checkpoints("search", Rig.FEED, Start.earliest()));
        Source peek = small.world.await(small.client.groups().peek("search", false));
        Feed feed = small.feed();
        Table table = feed.tables().get(0);
        for (int i = 0; i < 300; i++) {
            String key = "backlog" + i;
            if (feed.layout().streamOf(table.slotOf(table.partitionOf(Bytes.utf8(key)))) != quiet) {
                small.world.await(small.client.writer().put("orders", key, "0"));
                small.written.put(key, List.of(0));
                small.runFor(20);
            }
        }
        for (int streams = 6; streams <= 7; streams++) {
            small.resize(streams);
            small.writeRound();
        }

        Map<String, List<Integer>> seen = new TreeMap<>();
        small.world.tryRunUntil(
                () -> {
                    for (Batch batch = peek.poll(); batch != null; batch = peek.poll()) {
                        batch.forEach(change -> seen.computeIfAbsent(change.keyText(), unused -> new ArrayList<>())
                                .add(Integer.valueOf(change.valueText())));
                    }
                    return seen.equals(small.written);
                },
                10_000_000);
        assertThat(seen).isEqualTo(small.written);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("braid.group.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void groupsStayInOrderThroughResizesAndFaults(long seed) {
        Rig rig = new Rig(seed, 4);
        RandomGenerator random = rig.world.random();
        rig.world.network().mangle(message -> message instanceof Sync, 0.05);
        List<Team> teams = List.of(new Team(rig, "checkpoints", false), new Team(rig, "database", true));
        List<Worker> workers = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            workers.add(teams.get(i % 2).hire(HandOffTest::impatient));
        }
        for (int step = 0; step < 12; step++) {
            rig.writeFor(500);
            int slot = random.nextInt(workers.size());
            int node = random.nextInt(3);
            var resized = rig.client.admin().resize(Rig.FEED, 1 + random.nextInt(8));
            rig.runFor(random.nextInt(30));
            switch (random.nextInt(5)) {
                case 0 -> {
                    workers.get(slot).host.crash();
                    workers.set(slot, teams.get(slot % 2).hire(HandOffTest::impatient));
                }
                case 1 -> {
                    workers.get(slot).host.pause();
                    rig.runFor(random.nextInt(4000));
                    workers.get(slot).host.resume();
                }
                case 2 -> {
                    rig.host(node).crash();
                    rig.runFor(random.nextInt(2000));
                    rig.start(node);
                    rig.world.await(rig.client.admin().awaitReady());
                }
                case 3 -> {
                    rig.host(node).pause();
                    rig.runFor(random.nextInt(4000));
                    rig.host(node).resume();
                }
                default ->
                    rig.world.network().resetConnections(workers.get(slot).host.name());
            }
            rig.world.runUntil(resized::isDone);
            rig.runFor(500);
        }
        rig.world.network().intercept(null);

        assertThat(rig.feed().layouts()).hasSizeGreaterThan(4);
        teams.get(0).assertGetsEverythingInOrder();
        teams.get(1).assertGetsEverythingOnceInOrder();
    }

    private static GroupOptions impatient(GroupOptions options) {
        return options.sessionTimeout(Duration.ofSeconds(2));
    }
}
