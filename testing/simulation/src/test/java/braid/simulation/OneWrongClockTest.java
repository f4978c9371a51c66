package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.StreamChange;
import braid.simulation.SimCluster.Plan;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node deletes, counts and answers does not rest on its own wall clock. */
class OneWrongClockTest extends Story {
    @Test
    void aLeaderWhoseClockIsAheadEndsNoFilesEarly() {
        start(3, 2, 20, 1);
        leaderOf(0).setClockOffset(Duration.ofHours(8));
        for (int i = 0; i < 10; i++) {
            save(keyIn(0));
            pass(1);
        }

        assertThat(SimCluster.shardOn(followerOf(0), 0).logs().history().endedFiles())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePreviewOfAShorterRetentionCountsAllThatGoes(boolean allClocks) {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(80)), SMALL), 20, 1);
        save(120, i -> "key" + i);
        pass(24);
        leaderOf(Catalog.SHARD).setClockOffset(Duration.ofHours(-1));
        if (allClocks) {
            cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofHours(-1)));
        }

        var preview = world.await(cluster.operator.admin().previewSettings(Duration.ofSeconds(10), null, null));
        world.await(cluster.operator.admin().changeSettings(preview));
        pass(4);

        assertThat(read(ReadOptions.feed("changes").from(Start.earliest()).untilNow()))
                .isEmpty();
        assertThat(preview.changesTooOld()).isEqualTo(120);
    }

    @ParameterizedTest
    @ValueSource(ints = {-10, 10})
    void aRebalanceCountsTheChangesOfItsWindow(int minutesAhead) {
        start(3, 2, 20, 2);
        save(30, i -> "key" + i);
        pass(90);
        save(100, i -> "key" + i);
        leaderOf(Catalog.SHARD).setClockOffset(Duration.ofMinutes(minutesAhead));

        Reshaped done = world.await(cluster.operator.admin().reshape("changes", new Shape.Rebalance(60)));

        assertThat(done.streams().stream()
                        .mapToLong(StreamChange::changesBefore)
                        .sum())
                .isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {-10, 10})
    void lagIsTheAgeOfTheOldestChange(int minutesAhead) {
        start(3, 2, 20, 1);
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.latest()));
        save(keyIn(0));
        pass(30);

        for (SimNode wrong : cluster.nodes) {
            wrong.setClockOffset(Duration.ofMinutes(minutesAhead));
            var status = world.await(cluster.operator.groups().show("search"));
            assertThat(status.streams().get(0).lag().millis()).isBetween(29_000L, 40_000L);
            wrong.setClockOffset(Duration.ZERO);
            pass(2);
        }
    }
}
