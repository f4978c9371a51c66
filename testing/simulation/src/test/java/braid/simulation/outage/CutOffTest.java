package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import braid.shard.ShardProtocol.ReadClosedStamp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.check.Write;
import org.junit.jupiter.api.Test;

/** A node that its clients can reach, but its peers cannot. */
final class CutOffTest extends Story {
    @Test
    void onceItKnowsItSendsRequestsAwayWithoutTryingNodeAfterNode() {
        start(12, 24, 100, 2);
        SimNode cutOff = node(11);
        cutFromPeers(cutOff);
        pass(2);
        long askedAt = world.nowMicros();
        assertRefused(
                ErrorCode.UNAVAILABLE,
                () -> world.await(cutOff.node().context().leaders().call(new ReadClosedStamp(0))));
        assertThat(world.nowMicros() - askedAt).isLessThan(10_000);

        network.heal();
        awaitHealth();
        Write write = save("key");
        assertThat(readToEnd(reader().via(cutOff)).changes).containsExactly(write);
    }
}
