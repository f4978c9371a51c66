package braid.simulation.layout;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.simulation.SimNode;
import braid.simulation.Story;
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

    @Test
    void aWriteAfterTheAnswerFollowsTheMoveThoughTheCatalogsLeaderDiedAsItCommitted() {
        start(6, 6, 600, 2);
        int shard = changes.homes().get(0) - 1; // Of stream 0, and not its home.
        cluster.replicasOf(changes.homes().get(1)).forEach(node -> node.setClockOffset(Duration.ofMinutes(10)));
        pass(1);
        SimNode leader = leaderOf(Catalog.SHARD);
        Catalog catalog = leader.node().context().catalog();
        catalog.onChange(() -> {
            if (requireNonNull(catalog.feed(changes.id())).settled() > 0) {
                network.intercept((from, to, envelope, forward) -> {
                    if (!from.equals(leader.name())) {
                        forward.accept(envelope, 0);
                    }
                });
                world.schedule(0, leader.host::kill);
            }
        });

        world.await(move(keyIn(shard), 1));
        Write after = save(keyIn(shard));

        assertThat(readToEnd(reader(1)).changes).containsExactly(after);
    }
}
