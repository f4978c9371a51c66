package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Reader;
import braid.config.NodeConfig.Moves;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Simulation;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reader from the earliest is told that changes were removed, though none of them was its own. */
class NeedlessNoticesTest extends Story {
    private static final Duration RETENTION = Duration.ofSeconds(5);

    @Test
    void aPrefixFeedsReaderIsNotToldOfOtherKeys() {
        start(new Plan(3, 1, keeping(RETENTION), SMALL), 1, 1);
        cluster.createTable("stock", 1, "/");
        cluster.createFeed("first", List.of("stock"), List.of("wh1/"), 1);
        world.await(cluster.operator.writer().put("stock", "wh2/nails", "value"));
        pass(20);

        assertThat(isTold(ReadOptions.feed("first"))).isFalse();

        world.await(cluster.operator.writer().put("stock", "wh1/nails", "value"));
        world.await(cluster.operator.writer().put("stock", "wh2/nails", "value"));
        pass(20);
        assertThat(isTold(ReadOptions.feed("first"))).isTrue();
    }

    @Test
    void aStreamsReaderIsNotToldOfWhatItsPartitionHadBeforeItCame() {
        start(new Plan(3, 1, keeping(RETENTION), SMALL), 4, 2);
        save(keyOfStream(0));
        world.await(move(keyOfStream(0), 1));
        world.await(cluster.operator
                .writer()
                .put(cluster.createTable("other", 1, "").name(), "key", "value"));
        pass(20);

        assertThat(isTold(ReadOptions.feed("changes").streams(1))).isFalse();
        assertThat(isTold(ReadOptions.feed("changes").streams(0))).isTrue();
    }

    @Test
    void aPrefixFeedsReaderIsNotToldOfOtherKeysThatAreAboutToBeTrimmed() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(400)), SMALL), 1, 1);
        cluster.createTable("stock", 1, "/");
        cluster.createFeed("first", List.of("stock"), List.of("wh1/"), 1);
        world.await(cluster.operator.writer().put("stock", "wh2/nails", "value"));
        pass(440);

        for (int second = 0; second < 30; second++) {
            assertThat(isTold(ReadOptions.feed("first"))).isFalse();
            pass(1);
        }
    }

    @Test
    void anIdleStreamsReaderIsNotToldOfWhatASuccessorHasInheritedForAnother() {
        var tuning = Simulation.tuning(4_096, 4, 1_024, 64 << 10, 0, 0).withMoves(new Moves(true, 5_000_000));
        start(new Plan(3, 1, keeping(RETENTION), tuning), 40, 4);
        world.await(move(keyOfStream(2), 0));
        save(keyOfStream(0));
        world.await(cluster.operator.admin().moveShards(List.of(0), 1, List.of()));
        await(() -> leaderOf(1).node().context().catalog().shardMap().range(0) == null);

        world.await(move(keyOfStream(2), 3));
        long last = world.await(move(keyOfStream(2), 2)).stamp();
        world.await(move(keyOfStream(2), 1));
        save(keyOfStream(2));
        await(() -> cluster.prunedThrough(changes.id()) >= last);
        pass(1);

        assertThat(isTold(ReadOptions.feed("changes").streams(3))).isFalse();
    }

    @Test
    void aStreamsReaderIsNotToldOfWhatItsPartitionHadAfterItLeft() {
        start(new Plan(3, 1, keeping(RETENTION), SMALL), 4, 2);
        world.await(move(keyOfStream(0), 1));
        save(keyOfStream(0));
        pass(20);

        assertThat(isTold(ReadOptions.feed("changes").streams(0))).isFalse();
        assertThat(isTold(ReadOptions.feed("changes").streams(1))).isTrue();
    }

    private boolean isTold(ReadOptions options) {
        try (Reader reader = world.await(cluster.operator.openReader(options))) {
            return reader.trimmedThrough().isPresent();
        }
    }
}
