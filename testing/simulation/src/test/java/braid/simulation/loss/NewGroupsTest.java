package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.shard.ShardProtocol.ClosePast;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import braid.simulation.GroupSetbacks;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import braid.simulation.check.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Groups that are made just as shard 1 fails. Shard 0 is on other nodes. */
final class NewGroupsTest extends Story {
    private final String besideTheOutage = LostGroupsTest.groupIn(0, "team");
    private final String inLostShard = LostGroupsTest.groupIn(1, "team");
    private BraidClient client;
    private String feed;
    private Cursor last;

    @BeforeEach
    void startCluster() {
        start(6, 2, 20, 2);
        client = cluster.client(cluster.newHost("application"));
    }

    @Test
    void aGroupThatStartsAfterAStampNeedsOnlyItsWorkersShards() {
        GroupOptions options = GroupOptions.of(besideTheOutage, "changes").startingAt(startBeforeAnOutage());

        GroupWorker worker = world.await(client.joinAsync(options.streams(0)));

        assertThat(keysGivenTo(worker)).containsExactly(keyIn(0));
    }

    @Test
    void aGroupWithoutWorkersStartsAfterAStampDuringAnOutage() {
        Start start = startBeforeAnOutage();

        assertThat(world.await(client.groups().checkpoints(besideTheOutage, "changes", start)))
                .hasSize(2);
    }

    @Test
    void aGroupOfASmallFeedNeedsNoShardForItsEmptyStreams() {
        String table = GroupSetbacks.tableIn(cluster, 0);
        cluster.createFeed("small", List.of(table), List.of(), 2);
        world.await(cluster.operator.admin().resize("small", 4));
        world.await(client.writer().put(table, "key", "value"));
        cluster.replicasOf(1).forEach(node -> node.host.crash());
        pass(3);

        GroupOptions options = GroupOptions.of(besideTheOutage, "small").startingAt(Start.earliest());

        assertThat(keysGivenTo(world.await(client.joinAsync(options)))).containsExactly("key");
    }

    /** The same age can stand for an earlier start, if the second group is made by a slow clock. */
    @Test
    void aWorkerWithAnAgeIsToldOfALostDrop() {
        cluster.replicasOf(1).forEach(node -> node.setClockOffset(Duration.ofMillis(-900)));
        pass(3);
        writeTwice();
        Start age = Start.ago(Duration.ofSeconds(1));
        assertThat(workOnce(own(age).via(node(0).address()))).containsExactly("newer");

        lose(() -> {
            world.await(client.groups().drop(inLostShard));
            assertThat(workOnce(own(age).via(leaderOf(1).address()))).containsExactly("older", "newer");
        });

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> workOnce(own(age)));
    }

    @Test
    void aWorkerThatAsksForALaterStartThanTheDroppedGroupsIsToldOfALostDrop() {
        Start between = Start.at(writeTwice());
        assertThat(workOnce(own(Start.earliest()))).containsExactly("older", "newer");

        lose(() -> {
            world.await(client.groups().drop(inLostShard));
            assertThat(workOnce(own(between))).containsExactly("newer");
        });

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> workOnce(own(between)));
        world.await(client.groups().drop(inLostShard));
        assertThat(workOnce(own(between))).containsExactly("newer");
    }

    @Test
    void aWorkerThatNamesNoStartIsToldOfALostDrop() {
        assertThat(workOnce(own(Start.at(writeTwice())))).containsExactly("newer");

        lose(() -> {
            world.await(client.groups().drop(inLostShard));
            assertThat(workOnce(own(Start.earliest()))).containsExactly("older", "newer");
        });

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> workOnce(own()));
    }

    /** Its start is then the last safe point, and the lost group's may have been an earlier one. */
    @Test
    void aWorkerWhoseWholeGroupWasLostIsTold() {
        Start between = Start.at(writeTwice());
        lose(() -> workOnce(own(between)));
        world.await(client.writer().put(feed, "newest", "value"));

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> workOnce(own(Start.latest())));
        world.await(client.groups().resume(inLostShard));
        assertThat(workOnce(own(Start.latest()))).isNotEmpty();

        world.await(client.admin().acceptNewGroups());
        world.await(client.groups().drop(inLostShard));
        assertThat(workOnce(own(Start.ago(Duration.ofHours(1))))).contains("older");
    }

    @Test
    void oneThatAsksForTheGroupsOwnTimeGoesOn() {
        Start between = Start.at(writeTwice());
        workOnce(own(between));

        lose(() -> {});

        assertThat(workOnce(own(between))).containsExactly("newer");
    }

    @ExpectedToFail
    void aWorkerWithOwnCursorsAtTheLatestGoesOnIfItsGroupLostNothing() {
        writeTwice();
        world.await(world.await(client.joinAsync(own(Start.latest()))).leave());
        pass(1);
        lose(() -> {});
        world.await(client.writer().put(feed, "newest", "value"));

        Throwable refusal = catchThrowable(() -> workOnce(own(Start.latest())));

        world.await(client.groups().resume(inLostShard));
        assertThat(workOnce(own(Start.latest()))).containsExactly("newest");
        assertThat(refusal).as(ExpectedToFail.SYMPTOM).isNull();
    }

    @Test
    void aResumeEndsTheDoubtWhileWorkersRun() {
        workOnce(own(Start.at(writeTwice())));
        lose(() -> {});
        GroupWorker worker = world.await(client.joinAsync(own()));
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> keysGivenTo(worker));
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> keysGivenTo(worker));

        world.await(client.groups().resume(inLostShard));
        pass(3);

        assertThat(keysGivenTo(worker)).containsExactly("newer");
    }

    @Test
    void aStreamThatIsAddedAfterTheLossIsNotDoubted() {
        writeTwice();
        GroupWorker first = world.await(client.joinAsync(own(Start.earliest())));
        keysGivenTo(first);
        Cursor saved = last;
        world.await(first.leave());
        lose(() -> {});
        pass(1);
        world.await(cluster.operator.admin().resize(feed, 3));

        GroupWorker worker = world.await(client.joinAsync(
                GroupOptions.of(inLostShard, feed).ownCursors((stream, epoch) -> stream == 0 ? saved : null)));
        world.await(client.writer().put(feed, "newest", "value"));

        assertThat(keysGivenTo(worker)).containsExactly("newest");
        assertThat(worker.streams()).hasSize(3);
    }

    /** The first join makes the group, but does not get the feed's shard to stamp above that. */
    @Test
    void aLostGroupSkipsNothingUnderASlowClockThoughItsFirstJoinFailed() {
        feed = GroupSetbacks.tableIn(cluster, 0);
        leaderOf(0).setClockOffset(Duration.ofMinutes(-1));
        pass(20);
        world.await(client.writer().put("orders", keyIn(1), "by a sound clock"));
        pass(1);
        GroupOptions options =
                GroupOptions.of(inLostShard, feed).startingAt(Start.latest()).via(node(0).address());
        String coordinator = leaderOf(1).name();
        lose(() -> {
            network.intercept((from, to, envelope, wire) -> {
                if (!(from.equals(coordinator) && envelope.message() instanceof ClosePast)) {
                    wire.accept(envelope, 0);
                }
            });
            var first = client.joinAsync(options);
            await(first::isDone);
            assertThat(first).isCompletedExceptionally();
            network.intercept(null);
            world.await(world.await(client.joinAsync(options)).leave());
            world.await(client.writer().put(feed, "owed", "value"));
        });

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> workOnce(options));
        world.await(client.groups().resume(inLostShard));
        pass(60);
        world.await(client.writer().put(feed, "later", "value"));

        assertThat(workOnce(options)).startsWith("owed");
    }

    private Start startBeforeAnOutage() {
        Write before = save(keyIn(0));
        save(keyIn(0));
        cluster.replicasOf(1).forEach(node -> node.host.crash());
        pass(3);
        return Start.afterStamp(before.position().stamp());
    }

    /** Makes a feed in shard 0 with two changes, and returns a time between them. */
    private Instant writeTwice() {
        feed = GroupSetbacks.tableIn(cluster, 0);
        world.await(client.writer().put(feed, "older", "value"));
        world.runFor(500_000);
        Instant between = Instant.ofEpochMilli(node(0).host.loop().wallMicros() / 1000);
        world.runFor(600_000);
        world.await(client.writer().put(feed, "newer", "value"));
        return between;
    }

    private void lose(Runnable steps) {
        SimNode survivor = followerOf(1);
        network.isolate(survivor.name());
        steps.run();
        new TwoStreamWorker(this).loseAllBut(survivor);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
    }

    /** Such a worker saves no cursor, and so depends on the group's start. */
    private GroupOptions own() {
        return GroupOptions.of(inLostShard, feed).ownCursors((stream, epoch) -> null);
    }

    private GroupOptions own(Start start) {
        return own().startingAt(start);
    }

    private List<String> workOnce(GroupOptions options) {
        GroupWorker worker = world.await(client.joinAsync(options));
        try {
            return keysGivenTo(worker);
        } finally {
            world.await(worker.leave());
        }
    }

    private List<String> keysGivenTo(GroupWorker worker) {
        List<String> keys = new ArrayList<>();
        await(() -> {
            for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                batch.forEach(change -> keys.add(change.keyText()));
                last = batch.cursor();
            }
            return !keys.isEmpty();
        });
        return keys;
    }
}
