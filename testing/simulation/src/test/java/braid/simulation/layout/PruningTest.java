package braid.simulation.layout;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Position;
import braid.protocol.AdminProtocol.Shape;
import braid.retention.RetentionProtocol.Wish;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Simulation;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Old layouts go once their changes have. Here the catalog always counts as large. Each stream has its own shard. */
class PruningTest extends Story {
    private String visitor;

    @BeforeEach
    void startWithTwoReplicaSets() {
        start(
                new Plan(6, 4, keeping(Duration.ofSeconds(10)), Simulation.tuning(4_096, 4, 1_024, 64 << 10, 0, 0)),
                40,
                4);
        visitor = keyOfStream(0);
    }

    @Test
    void theCatalogAndTheFencesDoNotGrowWithTheNumberOfMoves() {
        SimReader team = team().open();
        moveBackAndForth(70);
        save(keyOfStream(1));
        pruneAll();
        long bytes = node(5).counter("catalog_bytes");
        int fences = fences();

        moveBackAndForth(100);
        save(keyOfStream(1)); // Or its two hand-offs of the last time would be kept, as some of stream 0's are.
        pruneAll();

        assertThat(node(5).counter("catalog_bytes")).isBetween(bytes - 20, bytes + 20);
        assertThat(fences()).isEqualTo(fences);
        awaitCaughtUp(team);
        assertThat(team.failure()).isNull();
    }

    @Test
    void aCursorExpiresForAChangeThatOnlyADroppedLayoutGaveToItsStream() {
        Cursor cursor = readToEnd(reader(3)).lastCursor();
        world.await(move(visitor, 3));
        save(visitor);
        world.await(move(visitor, 0));
        pruneAll();

        assertThat(readToEnd(reader(3).after(cursor)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        Write fresh = save(keyOfStream(3));
        assertThat(readToEnd(reader(3)).changes).containsExactly(fresh);
    }

    @Test
    void aDroppedLayoutHidesNoExpiredCheckpointAndInventsNone() {
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.latest()));
        save(keyOfStream(3));
        world.await(move(visitor, 1));
        pruneAll();

        var streams = world.await(cluster.operator.groups().show("search")).streams();

        assertThat(streams.get(3).lag().problem()).containsIgnoringCase("retention");
        assertThat(streams.get(0).lag().problem()).isEmpty();
    }

    @Test
    void cursorsOfOtherStreamsOfTheTopicAndFromAHorizonOnAreStillGood() {
        world.await(move(visitor, 1));
        Cursor untouched = readToEnd(reader(3)).lastCursor();
        Cursor ofTopic = readToEnd(reader(0).firstLayout()).lastCursor();
        long stamp = world.await(move(visitor, 0)).stamp();
        pruneAll();

        List<Write> fresh = List.of(save(keyOfStream(3)), save(visitor));
        assertThat(readToEnd(reader(3).after(untouched)).changes).containsExactly(fresh.get(0));
        assertThat(readToEnd(reader(0).firstLayout().after(ofTopic)).changes).containsExactly(fresh.get(1));
        Cursor atHorizon = new Cursor(changes.identity(), 0, Position.endOf(stamp), 0);
        assertThat(readToEnd(reader(0).after(atHorizon)).changes).containsExactly(fresh.get(1));
    }

    @Test
    void aCursorThatHasMissedNoChangeResumesWithEveryHandOff() {
        save(keyOfStream(3));
        Cursor cursor = readToEnd(reader(3)).lastCursor();
        for (int prunings = 0; prunings < 3; prunings++) {
            world.await(move(visitor, 3));
            world.await(move(visitor, 0));
            save(visitor);
            pruneAll();
        }
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        Write fresh = save(keyOfStream(3));

        for (SimNode node : cluster.nodes) {
            SimReader resumed = readToEnd(reader(3).after(cursor).via(node));
            assertThat(resumed.changes).containsExactly(fresh);
        }
    }

    @Test
    void aCursorJustAfterTheLastChangeOfADroppedLayoutResumesButNoneBeforeIt() {
        world.await(move(visitor, 3));
        save(2, i -> visitor);
        Cursor before = readToEnd(reader(3).limit(1)).lastCursor();
        Cursor after = readToEnd(reader(3).limit(2)).lastCursor();
        world.await(move(visitor, 0));
        save(visitor);
        pruneAll();
        Write fresh = save(keyOfStream(3));

        assertThat(readToEnd(reader(3).after(before)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertThat(readToEnd(reader(3).after(after)).changes).containsExactly(fresh);
    }

    @Test
    void aStoppedGroupGoesOnAndStillWaitsForItsGivers() {
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.latest()));
        world.await(move(visitor, 3));
        world.await(move(visitor, 1));
        pruneAll();
        save(visitor);
        assertThat(world.await(cluster.operator.groups().show("search"))
                        .streams()
                        .get(1)
                        .lag()
                        .changes())
                .isEqualTo(1);
        List<Change> got = new ArrayList<>();

        work(1, got);
        work(2, got);
        work(3, got);
        pass(3);
        assertThat(got).isEmpty();
        work(0, got);
        await(() -> got.size() == 1);
    }

    private void work(int stream, List<Change> got) {
        GroupOptions options = GroupOptions.of("search", "changes").streams(stream);
        GroupWorker worker =
                world.await(cluster.client(cluster.newHost("worker")).joinAsync(options));
        worker.onReady(() -> {
            for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                got.addAll(batch.changes());
            }
        });
    }

    @Test
    void aLayoutStaysWhileOneShardKeepsAChangeOfIt() {
        Write lasting = save(keyOfStream(3));
        pass(4);
        long heldUntil = world.nowMicros() + 30_000_000;
        network.intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof Wish wish && wish.shard() == 3 && world.nowMicros() < heldUntil)) {
                forward.accept(envelope, 0);
            }
        });
        world.await(cluster.operator.admin().reshape("changes", new Shape.Share(3, 100, 1)));
        moveBackAndForth(1);
        save(keyOfStream(1));
        pass(25);

        assertThat(cluster.prunedThrough(changes.id())).isZero();
        assertThat(readToEnd(reader(3).afterStamp(0)).changes).contains(lasting);
        await(() -> cluster.prunedThrough(changes.id()) > 0);
    }

    @Test
    void aNodeThatWasDownWhileLayoutsWereDroppedRefusesTheirCursors() {
        Cursor cursor = readToEnd(reader(3)).lastCursor();
        moveBackAndForth(2);
        node(5).host.kill();
        save(keyOfStream(2));
        await(() -> cluster.prunedThrough(changes.id()) > 0);

        node(5).restart();

        assertThat(readToEnd(reader(3).after(cursor).via(node(5))).failure().code())
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void aMergerThatHasMissedAMoveStillWaitsOnceItsFenceIsMerged() {
        SimReader reader = reader(3).via(node(5)).open();
        awaitCaughtUp(reader);
        network.intercept((from, to, envelope, forward) -> {
            if (!envelope.message().getClass().getSimpleName().equals("Delta")
                    || !Set.of("node3", "node4", "node5").contains(to)) {
                forward.accept(envelope, 0);
            }
        });
        world.await(move(visitor, 3));
        Write missable = save(visitor);

        world.await(move(visitor, 0));
        pruneAll();
        pass(3);
        assertThat(reader.lastCursor().position()).isLessThan(missable.position());

        network.intercept(null);
        await(reader::isClosed);
        assertThat(reader.failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void anIdleGroupKeepsItsCheckpointsPastTheMoves() {
        GroupOptions options = GroupOptions.of("search", "changes").startingAt(Start.earliest());
        SimHost host = cluster.newHost("worker");
        GroupWorker worker = world.await(cluster.client(host).joinAsync(options.streams(0)));
        worker.onReady(world.watched(host.name(), () -> {
            for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                assertThat(batch.isEmpty()).isTrue();
            }
        }));
        world.await(move(visitor, 3));
        pruneAll();
        host.crash();
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();

        List<Cursor> checkpoints = world.await(cluster.operator.groups().checkpoints("search", "changes", null));
        world.await(move(visitor, 0));
        Write fresh = save(visitor);
        assertThat(readToEnd(reader(0).after(checkpoints.get(0))).changes).containsExactly(fresh);
    }

    private void moveBackAndForth(int times) {
        for (int i = 0; i < times; i++) {
            world.await(move(visitor, 3));
            save(visitor);
            world.await(move(visitor, 0));
        }
    }

    /** Makes two more moves between streams 1 and 2, and waits until all the layouts before those are dropped. */
    private void pruneAll() {
        long last = world.await(move(keyOfStream(2), 1)).stamp();
        world.await(move(keyOfStream(2), 2));
        save(keyOfStream(2));
        await(() -> cluster.prunedThrough(changes.id()) == last);
        pass(1);
    }

    private int fences() {
        return IntStream.range(0, 4)
                .map(shard -> SimCluster.shardOn(leaderOf(shard), shard)
                        .registers()
                        .under("fence/")
                        .size())
                .sum();
    }
}
