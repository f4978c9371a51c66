package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import org.junit.jupiter.api.Test;

/** Which of three nodes merges a stream. */
class ServingFollowersTest extends Story {
    @Test
    void aLiveReadersFollowerMergesFromItsOwnReplica() {
        start(3, 1, 20, 1);
        SimReader reader = team().fromLatest().open();
        pass(1);

        save(keyIn(0));
        awaitCaughtUp(reader);

        assertThat(leaderOf(0).counter("merged_changes_total")).isZero();
        assertThat(sum(node -> node.counter("merged_changes_total"))).isEqualTo(1);
    }

    @Test
    void theLeaderCutsItsBlocksWhereTheFollowersStreamsEnd() {
        start(3, 1, 20, 4);
        SimReader reader = team().fromLatest().open();
        pass(3);

        save(200, i -> "key" + i);
        awaitCaughtUp(reader);

        var logs = SimCluster.shardOn(leaderOf(0), 0).logs();
        assertThat(logs.watchedBounds()).isEmpty();
        assertThat(world.await(logs.read(PartitionSet.ALL, Position.START, logs.lastStamp(), 1 << 20))
                        .pieces())
                .hasSizeGreaterThanOrEqualTo(4)
                .allMatch(piece ->
                        streamOf(piece.partition()) == streamOf(piece.end().partition()));
    }

    private static long streamOf(long partition) {
        return (partition - PartitionIds.of(PartitionIds.table(partition), 0)) / 5;
    }

    @Test
    void aLateReaderGetsHistoryFromTheSharedMergerAndThenMovesToItsFollowers() {
        start(3, 1, 20, 1);
        save(keyIn(0));
        pass(5);
        SimNode shared = followerOf(0);
        SimReader reader = team().via(node(3 - shared.id() - leaderOf(0).id())).open();
        awaitCaughtUp(reader);
        pass(1);
        assertThat(shared.counter("merged_changes_total")).isEqualTo(1);

        for (int i = 0; i < 10; i++) {
            save(keyIn(0));
            pass(1);
        }
        awaitCaughtUp(reader);

        // The first new change shows the relay that it has caught up.
        assertThat(shared.counter("merged_changes_total")).isEqualTo(2);
        assertThat(sum(node -> node.counter("merged_changes_total"))).isEqualTo(11);
    }
}
