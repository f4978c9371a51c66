package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A shard gets a new voter just before it would have recorded a dead one as absent. */
final class MoveAfterADeathTest extends Story {
    @ExpectedToFail
    void aNodeMayCrashTenSecondsAfterADeathThoughAReplicaHasMoved() {
        start(4, 1, 20, 1);
        List<SimNode> voters = cluster.votersOf(0);
        SimNode staying = voters.get(0);
        SimNode dead = voters.get(1);
        SimNode drained = voters.get(2);
        dead.keepDown(true);
        world.runFor(Duration.ofMillis(4_750));
        CompletableFuture<?> unused = cluster.operator.admin().drain(drained.id());
        world.runFor(Duration.ofMillis(5_250));
        assertThat(cluster.votersOf(0)).contains(staying, dead).doesNotContain(drained);

        staying.host.kill();
        staying.restart();
        CompletableFuture<?> write = cluster.operator.writer().put("orders", "key", "value");
        pass(20);

        assertThat(write).as(ExpectedToFail.SYMPTOM).isCompleted();
    }
}
