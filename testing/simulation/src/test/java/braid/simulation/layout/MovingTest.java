package braid.simulation.layout;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Cursor;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Shape;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.SimTeam;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which other change feeds lost, reordered or stalled changes when partitions moved. */
class MovingTest extends Story {
    @Test
    void aResizeThatGivesTheNewStreamNothingTakesEffectAndALaterMoveFillsIt() {
        start(3, 2, 1, 1);
        SimReader first = reader(0).open();
        Write before = save("key");

        Reshaped resized = world.await(cluster.operator.admin().reshape("changes", new Shape.Resize(2)));
        assertThat(resized.partitionsMoved()).isZero();
        assertThat(resized.feed().streams()).isEqualTo(2);
        SimReader second = reader(1).open();
        Write between = save("key");
        world.await(move("key", 1));
        Write after = save("key");

        awaitCaughtUp(first, second);
        assertThat(first.changes).containsExactly(before, between);
        assertThat(second.changes).containsExactly(after);
    }

    /** Cosmos DB's Go SDK, issue 26767: a split lost half a range. */
    @Test
    void cursorsSavedBeforeMovesInACircleResumeExactly() {
        start(5, 3, 30, 3);
        String wanderer = keyIn(0);
        startLoad(i -> i % 2 == 0 ? wanderer : "key" + i);
        pass(1);
        List<Cursor> saved = IntStream.range(0, 3)
                .mapToObj(stream -> readToEnd(reader(stream).fromLatest()).lastCursor())
                .toList();
        int before = cluster.history.writes().size();
        for (int stream : List.of(1, 2, 0)) {
            pass(1);
            world.await(move(wanderer, stream));
        }
        pass(1);
        stopLoad();
        List<Write> read = saved.stream()
                .flatMap(cursor -> readToEnd(reader(cursor.stream()).after(cursor)).changes.stream())
                .toList();
        List<Write> written = cluster.history.writes();
        assertThat(read).doesNotHaveDuplicates().containsAll(written.subList(before, written.size()));
    }

    /** A DynamoDB Streams reader, pull request 422: a child was read beside its parent. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTeamWaitsForItsOwnGivingStreamAndNoOtherTeamDoes(boolean ownCursors) {
        start(3, 2, 20, 2);
        SimTeam slow = new SimTeam(cluster, "slow", changes, ownCursors);
        SimTeam.Worker giver = slow.addWorker(options -> options.streams(0));
        slow.addWorker(options -> options.streams(1));
        SimTeam quick = new SimTeam(cluster, "quick", changes, ownCursors);
        quick.addWorker(options -> options);
        String hot = keyIn(0);
        startLoad(i -> hot);
        pass(1);
        giver.setStalled(true);
        pass(30);
        world.await(move(hot, 1));
        Write afterMove = writer.write(orders, hot, "value");
        pass(1);
        assertThat(quick.hasProcessed(afterMove)).isTrue();
        pass(10);
        assertThat(slow.hasProcessed(afterMove)).isFalse();
        giver.setStalled(false);
        stopLoad();
        assertThat(await(() -> slow.isCaughtUp() && quick.isCaughtUp())).isLessThan(Duration.ofSeconds(1));
    }

    /** The rule that opening a stream before a hand-off voids what the group had reported from there on. */
    @Test
    void aTeamThatRewindsAcrossAMoveWaitsAtItAgain() {
        start(3, 2, 20, 2);
        SimTeam team = new SimTeam(cluster, "team", changes, true);
        List.of(0, 1).forEach(stream -> team.addWorker(options -> options.streams(stream)));
        String hot = keyIn(0);
        save(hot);
        world.await(move(hot, 1));
        Write afterMove = save(hot);
        await(team::isCaughtUp);
        pass(5);
        List.copyOf(team.workers).forEach(SimTeam.Worker::crash);
        team.rewind();
        team.addWorker(options -> options.streams(1));
        pass(10);
        assertThat(team.hasProcessed(afterMove)).isFalse();
        team.addWorker(options -> options.streams(0));
        await(team::isCaughtUp);
    }

    /** The DynamoDB adapter, issue 20: a worker idled for ever at a shard's end. */
    @Test
    void deliveryGoesOnWhoeverDiesAtWhateverPointOfAMove() {
        start(6, 2, 20, 2);
        SimTeam team = new SimTeam(cluster, "team", changes, false);
        List.of(0, 1).forEach(stream -> team.addWorker(options -> options.streams(stream)));
        String hot = keyIn(0);
        startLoad(i -> hot);
        for (int round = 0; round < 24; round++) {
            CompletableFuture<Reshaped> move = move(hot, (round + 1) % 2);
            world.runFor(world.random().nextLong(30_000));
            SimNode victim = leaderOf(round % 3 - 1); // The catalog, and the homes of the two streams.
            victim.host.kill();
            world.await(move);
            network.resetConnections(cluster.pick(team.workers).host.name());
            victim.restart();
            awaitHealth();
        }
        stopLoad();
        await(team::isCaughtUp);
        assertThat(cluster.feed(changes.id()).layouts()).hasSize(25);
    }

    /** The same report, after the giving stream's old changes have expired. */
    @Test
    void aHandOffIsPassedAfterTheGiversChangesHaveExpired() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(10)), SMALL), 20, 2);
        SimTeam team = new SimTeam(cluster, "team", changes, false);
        team.addWorker(options -> options);
        String hot = keyIn(0);
        save(hot);
        await(team::isCaughtUp);
        team.workers.get(0).leave();
        world.await(move(hot, 1));
        await(() -> readToEnd(reader(0)).changes.isEmpty());
        Write afterMove = save(hot);
        team.addWorker(options -> options);
        await(() -> team.hasProcessed(afterMove));
    }

    /** CockroachDB, issue 73042: a small checkpoint repeated millions of events, and a precise one was cut off. */
    @Test
    void aThousandMovesWithANodeCutOffNeitherGrowACursorNorBlurIt() {
        start(5, 4, 2_500, 2);
        SimReader live = reader(0).open();
        save(8_000, i -> "key" + i % (1 + i / 2));
        network.isolate(node(4).name());
        for (int round = 0; round < 1_000; round++) {
            String key = "key" + round / 2;
            writer.write(orders, key, "value");
            world.await(move(key, round % 2));
        }
        world.runUntil(writer::isDone);
        awaitCaughtUp(live);
        assertThat(live.cursors).allMatch(cursor -> cursor.toBytes().length <= 48);
        assertThat(readToEnd(reader(0).after(live.lastCursor())).changes).isEmpty();
    }
}
