package braid.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard gets a new voter just before it would have recorded a dead one as absent. */
final class MoveAfterADeathTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {1_000, 4_500, 4_750, 4_900})
    void aNodeMayCrashTenSecondsAfterADeathThoughAReplicaHasMoved(int millisBeforeTheMove) {
        start(4, 1, 20, 1);
        List<SimNode> voters = cluster.votersOf(0);
        SimNode staying = voters.get(0);
        SimNode dead = voters.get(1);
        SimNode drained = voters.get(2);

        dead.keepDown(true);
        world.runFor(Duration.ofMillis(millisBeforeTheMove));
        CompletableFuture<?> unused = cluster.operator.admin().drain(drained.id());
        world.runFor(Duration.ofMillis(10_000 - millisBeforeTheMove));
        assertThat(cluster.votersOf(0)).contains(staying, dead).doesNotContain(drained);

        assertTheShardOutlivesACrashOf(staying);
    }

    @Test
    void aNodeMayCrashAfterADeathThoughBothOtherReplicasHaveMoved() {
        start(5, 1, 20, 1);
        List<SimNode> voters = cluster.votersOf(0);
        SimNode dead = voters.get(1);

        dead.keepDown(true);
        world.runFor(Duration.ofSeconds(2));
        CompletableFuture<?> unused =
                cluster.operator.admin().drain(voters.get(0).id());
        world.runFor(Duration.ofMillis(2_750));
        CompletableFuture<?> unusedToo =
                cluster.operator.admin().drain(voters.get(2).id());
        world.runFor(Duration.ofMillis(5_250));
        assertThat(cluster.votersOf(0)).contains(dead).doesNotContain(voters.get(0), voters.get(2));

        assertTheShardOutlivesACrashOf(leaderOf(0));
    }

    private void assertTheShardOutlivesACrashOf(SimNode node) {
        node.host.kill();
        node.restart();
        CompletableFuture<?> write = cluster.operator.writer().put("orders", "key", "value");
        pass(20);

        assertThat(write).isCompleted();
    }
}
