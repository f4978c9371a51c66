package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which of three nodes merges a stream, if one of them leads all shards. */
class ServingFollowersTest extends Story {
    private static final String MERGED = "merged_changes_total";

    @BeforeEach
    void startOneLog() {
        start(3, 1, 20, 4);
    }

    @Test
    void theLeaderMergesForAFewReaders() {
        SimReader reader = team().fromLatest().open();
        writeFor(3);
        awaitCaughtUp(reader);

        assertThat(leaderOf(0).counter(MERGED)).isPositive().isEqualTo(sum(node -> node.counter(MERGED)));
    }

    @Test
    void theFollowersMergeForACrowdAndTheLeaderSendsItNothing() {
        SimReader[] crowd = openCrowd();
        long mergedBefore = leaderOf(0).counter(MERGED);

        save(200, i -> "key" + i);
        awaitCaughtUp(crowd);

        assertThat(leaderOf(0).counter(MERGED)).isEqualTo(mergedBefore);
        assertThat(leaderOf(0).counter("delivered_changes_total")).isZero();
    }

    @Test
    void theLeaderMergesAgainOnceTheCrowdHasGone() {
        SimReader[] crowd = openCrowd();
        Stream.of(crowd).skip(1).forEach(SimReader::close);
        writeFor(3);
        long mergedBefore = leaderOf(0).counter(MERGED);

        save(200, i -> "key" + i);
        awaitCaughtUp(crowd[0]);

        assertThat(leaderOf(0).counter(MERGED)).isEqualTo(mergedBefore + 200);
    }

    @Test
    void theLeaderCutsItsBlocksWhereTheFollowersStreamsEnd() {
        SimReader[] crowd = openCrowd();
        var logs = SimCluster.shardOn(leaderOf(0), 0).logs();
        Position before = Position.endOf(logs.lastStamp());

        save(200, i -> "key" + i);
        awaitCaughtUp(crowd);

        assertThat(logs.watchedBounds()).isEmpty();
        assertThat(world.await(logs.read(PartitionSet.ALL, before, logs.lastStamp(), 1 << 20))
                        .pieces())
                .hasSizeGreaterThanOrEqualTo(4)
                .allMatch(piece ->
                        streamOf(piece.partition()) == streamOf(piece.end().partition()));
    }

    @Test
    void aCrowdGoesOnWhenAFollowerIsCutFromTheLeader() {
        SimReader[] crowd = openCrowd();
        network.cut(leaderOf(0).name(), followerOf(0).name());
        network.cut(followerOf(0).name(), leaderOf(0).name());

        writeFor(3);

        awaitCaughtUp(crowd);
    }

    @Test
    void aCrowdGoesOnWhenTheLeaderIsLost() {
        SimReader[] crowd = openCrowd();
        network.isolate(leaderOf(0).name());

        writeFor(3);

        awaitCaughtUp(crowd);
    }

    private SimReader[] openCrowd() {
        SimReader[] crowd = Stream.generate(() -> team().open()).limit(70).toArray(SimReader[]::new);
        writeFor(3);
        awaitCaughtUp(crowd);
        return crowd;
    }

    private void writeFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            save(40, i -> "key" + i);
            pass(1);
        }
    }

    private static long streamOf(long partition) {
        return (partition - PartitionIds.of(PartitionIds.table(partition), 0)) / 5;
    }
}
