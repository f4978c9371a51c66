package braid.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.link.LinkProtocol.Load;
import braid.link.LinkProtocol.ReadBeat;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Moves give nodes shards in several branches of the proxy tree, which a real cluster has above 96 nodes. */
class BeatAcrossMovesTest extends Story {
    private static final int NODES = 7;

    private final Map<String, String> followed = new HashMap<>();
    private final AtomicInteger reports = new AtomicInteger();

    @Test
    void nodesFollowEachOtherInNoRingAndAHighLoadIsReportedWithoutAFlood() {
        start(new Plan(NODES, 6, Policy.DEFAULT, SMALL.withFanOut(2).withMoves(Moves.ON)), 60, 1);
        RangeMoves moves = new RangeMoves(cluster, world.random(), line -> {});
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof ReadBeat && from.startsWith("node")) {
                followed.put(from, to);
                reports.incrementAndGet();
            }
            wire.accept(envelope, 0);
        });
        startLoad(i -> "key" + i);
        for (int round = 0; round < 12; round++) {
            moves.moveSome();
            pass(1);
            await(() -> RangeMoves.areDone(cluster));
            followed.clear();
            reports.set(0);
            SimNode loaded = node(round % NODES);
            loaded.node().context().rounds().onReport(NODES, new Load(150_000, 0, 0, 0));
            pass(1);

            assertThat(reports).hasValueBetween(1, 20 * NODES);
            for (String first : followed.keySet()) {
                String reached = first;
                for (int step = 0; step < NODES && reached != null; step++) {
                    reached = followed.get(reached);
                }
                assertThat(reached).as("a ring in %s", followed).isNull();
            }
        }
        stopLoad();
    }
}
