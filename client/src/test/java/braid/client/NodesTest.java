package braid.client;

import static braid.client.Refusals.assertRefused;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.protocol.ReadProtocol.Locate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodesTest {
    private final ScriptedCluster cluster = new ScriptedCluster((node, dispatcher) -> dispatcher.serve(
            Locate.class, (link, locate) -> Futures.refused(ErrorCode.UNAVAILABLE, "Shard 2 has no majority.")));

    @Test
    void aRequestThatTimesOutGivesALiveNodesReasonWhicheverWasTriedLast() {
        List.of("b", "c").forEach(node -> cluster.world.host(node).kill());
        for (int millis = 1_000; millis < 8_000; millis += 130) {
            BraidClient client =
                    cluster.client().timeout(Duration.ofMillis(millis)).build();
            assertRefused(
                    ErrorCode.UNAVAILABLE,
                    "no majority",
                    () -> cluster.world.await(client.openReader(ReadOptions.feed("orders"))));
        }
    }
}
