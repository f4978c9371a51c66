package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.Start;
import braid.group.GroupRouter;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.simulation.group.Team.Worker;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManagementTest {
    private final Rig rig = new Rig(1, 2);
    private final Team team = new Team(rig, "search", false);
    private final braid.client.Groups groups = rig.client.groups();

    @Test
    void lagKeepsRisingAfterTheConsumerStopsAndCountsFromTheOldestChange() {
        Worker worker = team.hire();
        rig.writeRound();
        rig.runFor(100);
        assertThat(rig.lagOf(rig.show(team))).isZero();
        worker.leave();
        rig.runFor(60_000);
        assertThat(ageOf(rig.show(team))).isZero();

        rig.writeRound();
        rig.runFor(5000);
        assertThat(rig.lagOf(rig.show(team))).isEqualTo(200);
        assertThat(ageOf(rig.show(team))).isBetween(5000L, 5700L);

        rig.resize(5);
        rig.writeRound();
        rig.runFor(20_000);
        assertThat(rig.lagOf(rig.show(team))).isEqualTo(400);
        assertThat(ageOf(rig.show(team))).isBetween(25_000L, 26_000L);
    }

    @Test
    void lagIsExactAfterAnySingleChange() {
        rig.writeRound();
        Worker worker = team.hire(GroupOptions::manualProgress);
        worker.stall();
        List<Change> changes = new ArrayList<>();
        rig.world.runUntil(() -> {
            Batch batch = worker.source.poll();
            if (batch != null) {
                changes.addAll(batch.changes());
            }
            return changes.size() == 200;
        });

        for (int done = 1; done <= 200; done++) {
            worker.source.done(changes.get(done - 1).cursor());
            assertThat(rig.lagOf(rig.show(team))).isEqualTo(200 - done);
        }
    }

    @Test
    void seekAndDropRefuseAnActiveGroupAndTheirPreviewsChangeNothing() {
        Worker worker = team.hire();
        rig.writeRound();
        rig.runFor(100);
        rig.assertRefused(ErrorCode.CONFLICT, "search1", groups.seek("search", Start.earliest()));
        rig.assertRefused(ErrorCode.CONFLICT, "search1", groups.drop("search"));
        worker.leave();

        assertThat(rig.lagOf(rig.world.await(groups.previewSeek("search", Start.earliest()))))
                .isEqualTo(200);
        rig.world.await(groups.previewDrop("search"));
        assertThat(rig.lagOf(rig.show(team))).isZero();
        assertThat(rig.world.await(groups.list()))
                .extracting(GroupSummary::name)
                .containsExactly("search");

        rig.world.await(groups.drop("search"));
        assertThat(rig.world.await(groups.list())).isEmpty();
        rig.assertRefused(ErrorCode.NOT_FOUND, "no group", groups.show("search"));
    }

    @Test
    void aGroupWhoseWorkersDiedWithItsCoordinatorBecomesInactive() {
        team.hire().host.crash();
        rig.host(rig.coordinatorOf(team)).kill();
        rig.runFor(14_000);

        assertThat(rig.world.await(groups.drop("search")).group().workers()).isEmpty();
    }

    @Test
    void epochsKeepRisingWhenAGroupIsDroppedAndMadeAgain() {
        Team owner = new Team(rig, "billing", true);
        Worker first = owner.hire();
        rig.writeRound();
        owner.assertGetsEverythingOnceInOrder();
        first.leave();
        rig.assertRefused(ErrorCode.CONFLICT, "own database", groups.seek("billing", Start.earliest()));
        rig.world.await(groups.drop("billing"));

        owner.hire();
        rig.writeRound();
        owner.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aKafkaGroupIsWrittenByCompareAndSetAndHasALag() {
        rig.writeRound();
        rig.runFor(3000);
        long identity = rig.feed().identity();
        List<KafkaOffset> offsets =
                List.of(new KafkaOffset(Rig.FEED, 0, 10, "", identity), new KafkaOffset(Rig.FEED, 1, 20, "", identity));
        WriteKafkaGroup write = new WriteKafkaGroup(
                "search", new KafkaGroup(0, List.of(), offsets, Bytes.utf8("state")), rig.ticket("search"));

        KafkaGroup stored = rig.world.await(rig.client.call(write));
        assertThat(rig.world.await(rig.client.call(write))).isEqualTo(stored);
        assertThat(rig.world.await(rig.client.call(new ReadKafkaGroup("search"))))
                .isEqualTo(stored);
        rig.assertRefused(
                ErrorCode.FENCED,
                "changed",
                rig.client.call(new WriteKafkaGroup("search", KafkaGroup.NONE, rig.ticket("search"))));
        rig.assertRefused(ErrorCode.CONFLICT, "Kafka", rig.client.joinAsync(GroupOptions.of("search", Rig.FEED)));
        assertThat(rig.lagOf(rig.show(team))).isEqualTo(170);
        assertThat(ageOf(rig.show(team))).isBetween(3000L, 3700L);
    }

    @Test
    void aShardWithNoRoomForMoreGroupsSaysSoAndCanBeEmptied() {
        List<String> neighbours = neighbours(7);
        neighbours.subList(0, 6).forEach(name -> rig.world.await(rig.client.call(padding(name, 0, 1_000_000))));
        WriteKafkaGroup oneTooMany = padding(neighbours.get(6), 0, 1_000_000);

        var innocent = rig.client.call(new ReadKafkaGroup(oneTooMany.group()));
        rig.assertRefused(ErrorCode.TOO_LARGE, "Drop some", rig.client.call(oneTooMany));
        assertThat(rig.world.await(innocent)).isEqualTo(KafkaGroup.NONE);

        rig.world.await(groups.drop(neighbours.get(0)));
        KafkaGroup stored = rig.world.await(rig.client.call(oneTooMany));
        assertThat(stored.revision()).isPositive();
        assertThat(stored.at(0)).isEqualTo(oneTooMany.value());
    }

    @Test
    void aHandOffThatAFullShardCannotRecordIsRetriedSlowlyAndPassedOnceThereIsRoom() {
        team.hire();
        List<String> neighbours = neighbours(7);
        neighbours.subList(0, 6).forEach(name -> rig.world.await(rig.client.call(padding(name, 0, 1_000_000))));
        fillToTheLastByte(neighbours.get(6));
        rig.writeRound();
        rig.move(0, 1);
        rig.writeRound();
        rig.runFor(1000);

        long before = rig.entriesInShardOf(team);
        rig.runFor(5000);
        assertThat(team.processed()).isLessThan(400);
        assertThat(rig.entriesInShardOf(team) - before).isLessThan(20);

        rig.world.await(groups.drop(neighbours.get(0)));
        team.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aConsumerThatIsNoMemberMovesCheckpointsOnlyForwardAndOnlyOnFreeStreams() {
        rig.assertRefused(ErrorCode.NOT_FOUND, "must say where", groups.checkpoints("search", Rig.FEED, null));
        List<Cursor> start = rig.world.await(groups.checkpoints("search", Rig.FEED, Start.earliest()));
        rig.writeRound();
        List<Cursor> end = rig.world.await(groups.checkpoints("other", Rig.FEED, Start.latest()));

        assertThat(rig.world.await(groups.commit("search", Rig.FEED, end))).isEqualTo(end);
        assertThat(rig.world.await(groups.commit("search", Rig.FEED, start))).isEqualTo(end);
        assertThat(rig.lagOf(rig.show(team))).isZero();
        Cursor foreign = new Cursor(1, 0, end.get(0).position(), 0);
        rig.assertRefused(ErrorCode.CURSOR_FOREIGN, "not from", groups.commit("search", Rig.FEED, List.of(foreign)));
        team.hireFor(1);
        rig.assertRefused(ErrorCode.CONFLICT, "holds stream 1", groups.commit("search", Rig.FEED, end));
    }

    /** Returns names of other groups in the team's shard. */
    private List<String> neighbours(int count) {
        int shards = rig.feed().shards();
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "group" + i)
                .filter(name -> GroupRouter.shardOf(name, shards) == GroupRouter.shardOf(team.name, shards))
                .limit(count)
                .toList();
    }

    private void fillToTheLastByte(String group) {
        int bytes = 0;
        long revision = 0;
        for (int step = 1 << 19; step > 0; step /= 2) {
            var write = rig.client.call(padding(group, revision, bytes + step));
            if (rig.world.await(write.handle((written, full) -> full == null))) {
                bytes += step;
                revision = rig.world.await(write).revision();
            }
        }
    }

    private WriteKafkaGroup padding(String group, long revision, int bytes) {
        return new WriteKafkaGroup(
                group, new KafkaGroup(revision, List.of(), List.of(), Bytes.of(new byte[bytes])), rig.ticket(group));
    }

    private static long ageOf(GroupStatus status) {
        return status.streams().stream()
                .mapToLong(stream -> stream.lag().millis())
                .max()
                .orElseThrow();
    }
}
