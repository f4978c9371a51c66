package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Saved;
import braid.client.Writer;
import braid.model.ErrorCode;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A forced recovery keeps a deposed leader's copy of a write, which the next leader had acknowledged at another place. */
final class RenumberedWriteTest extends Story {
    @Test
    void itsWriterIsToldBeforeItsNextAcknowledgement() {
        start(6, 2, 20, 2);
        String key = keyIn(1);
        Writer own = cluster.client(cluster.newHost("own")).writer();
        world.await(own.put("orders", key, "first"));
        SimNode deposed = leaderOf(1);
        cluster.replicasOf(1).stream()
                .filter(node -> node != deposed)
                .forEach(node -> network.cutOneWay(deposed.name(), node.name()));
        CompletableFuture<Saved> retried = own.put("orders", key, "second");
        world.runFor(50_000);
        cutFromPeers(deposed);
        assertThat(world.await(retried).sequence()).isEqualTo(2);

        cluster.replicasOf(1).stream().filter(node -> node != deposed).forEach(node -> node.host.crash());
        network.blackHoleConnections(deposed.name());
        network.heal();
        pass(3);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
        pass(1);

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> world.await(own.put("orders", key, "third")));
        assertThat(world.await(own.put("orders", key, "third")).sequence())
                .as("the deposed leader had its copy")
                .isEqualTo(3);
    }
}
