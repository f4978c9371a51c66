package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.check.Write;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MoveStampTest extends Story {
    @Test
    void aMoveNeverHandsAnAcknowledgedWriteToAnotherStream() {
        start(6, 6, 600, 2);
        int shard = changes.homes().get(0) - 1; // Of stream 0, and not its home.
        cluster.replicasOf(shard).forEach(node -> node.setClockOffset(Duration.ofMinutes(10)));
        pass(1);
        Write ahead = save(keyIn(shard));

        world.await(move(keyIn(shard), 1));

        assertThat(readToEnd(reader(0)).changes).containsExactly(ahead);
    }
}
