package braid.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Dispatcher;
import braid.link.LinkProtocol.Time;
import braid.model.ShardMap;
import braid.protocol.LeaderTime;
import braid.protocol.WriteProtocol;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.protocol.WriteProtocol.OpenSession;
import braid.protocol.WriteProtocol.Routes;
import braid.protocol.WriteProtocol.SessionOpened;
import braid.protocol.WriteProtocol.Write;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A writer of large values, and shards that do not answer. */
class LargeValuesTest {
    private final List<Batch> received = new ArrayList<>();
    private final ScriptedCluster cluster = new ScriptedCluster(this::script);

    @Test
    void largeValuesGoToOneShardAtATimeButOneThatIsStuckDoesNotHoldUpTheOthers() {
        Writer writer = cluster.client().build().writer();
        for (int i = 0; i < 20; i++) {
            var unused = writer.put("orders", Bytes.utf8("key" + i), Bytes.of(new byte[1 << 20]));
        }

        cluster.world.runFor(400_000);
        assertThat(received).hasSize(1);
        cluster.world.runFor(5_000_000);
        assertThat(received).extracting(Batch::shard).contains(0, 1, 2, 3);
    }

    private void script(String node, Dispatcher dispatcher) {
        List<WriteProtocol.Route> routes = List.of(new WriteProtocol.Route(0, ScriptedCluster.ADDRESSES));
        dispatcher.serve(
                GetRoutes.class,
                (link, get) -> completedFuture(new Routes(
                        routes,
                        false,
                        new Time(cluster.world.host(node).loop().wallMicros(), 5_000, 1),
                        ShardMap.founding(ScriptedCluster.TABLE.shards()).ranges())));
        dispatcher.serve(
                OpenSession.class, (link, open) -> completedFuture(new SessionOpened(1, LeaderTime.UNKNOWN, 0, 0)));
        dispatcher.on(Write.class, (link, write) -> received.addAll(write.batches()));
    }
}
