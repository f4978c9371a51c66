package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog.Recovery;
import braid.model.ErrorCode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which of two shards, each on three nodes of its own, the announcement of a restore covers. */
final class AnnouncedShardsTest extends Story {
    @BeforeEach
    void startTwoReplicaSets() {
        start(6, 2, 20, 1);
        pass(1);
    }

    @Test
    void oneThatHasOnlyHadAPowerCutIsSparedUntilItIsNamed() {
        cutAllPower();

        assertThat(announce(1)).containsExactly(1);
        assertThat(announce(0)).containsExactly(0);
    }

    @Test
    void oneThatIsHeldCountsThoughItIsNotNamed() {
        cutAllPower();
        for (SimNode moved : cluster.replicasOf(1)) {
            moved.host.kill();
            moved.host.disk().copyIn(moved.host.disk().copy());
        }
        cluster.nodes.forEach(SimNode::startIfDown);
        pass(5);

        assertThat(announce(0)).containsExactly(0, 1);
    }

    @Test
    void aShardThatDoesNotExistIsRefused() {
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> announce(2));
    }

    private void cutAllPower() {
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
    }

    private List<Integer> announce(Integer... shards) {
        world.await(cluster.operator.admin().recordRestore(List.of(shards)));
        awaitHealth();
        List<Recovery> all = node(0).node().context().catalog().recoveries();
        return IntStream.range(0, 2)
                .filter(all.get(all.size() - 1)::concerns)
                .boxed()
                .toList();
    }
}
