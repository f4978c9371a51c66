package braid.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy that makes no progress goes to another node. Nodes 3 to 5 share no shard with the others. */
final class StalledMovesTest extends Story {
    private static final int SHARDS = 12;

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 1", "4, 0", "4, 2", "5, 0", "5, 1"})
    void aDrainGoesAroundOneBadLink(int one, int other) {
        start(6, SHARDS, 48, 1);
        network.cut(node(one).name(), node(other).name());

        world.await(cluster.operator.admin().drain(5));

        awaitThreeVotersWithout(node(5));
    }

    @Test
    void aDrainGoesAroundANodeThatNoLeaderReaches() {
        start(6, SHARDS, 48, 1);
        save(100, i -> "key" + i);
        List.of(3, 4, 5).forEach(id -> network.cut(node(id).name(), "node1"));

        world.await(cluster.operator.admin().drain(5));

        awaitThreeVotersWithout(node(5));
    }

    @Test
    void aDrainGoesAroundADiskThatHangsDuringItsCopy() {
        start(6, SHARDS, 48, 1);
        save(100, i -> "key" + i);
        int held = node(1).node().shards().all().size();

        world.await(cluster.operator.admin().drain(5));
        world.runUntil(() -> node(1).node().shards().all().size() > held);
        node(1).host.disk().setStalled(true);

        awaitThreeVotersWithout(node(5));
    }

    @Test
    void aRemovalDoesNotCountOnADeadNode() {
        start(4, SHARDS, 48, 1);
        node(3).keepDown(true);

        assertRefused(
                ErrorCode.UNAVAILABLE,
                () -> world.await(cluster.operator.admin().remove(2)));
        assertRefused(
                ErrorCode.UNAVAILABLE,
                () -> world.await(cluster.operator.admin().drainForRemoval(2)));

        node(3).keepDown(false);
        node(3).startIfDown();
        awaitHealth();
        assertThat(node(2).node().shards().all()).hasSizeGreaterThan(SHARDS / 2);
        world.await(cluster.operator.admin().drain(2));
        awaitThreeVotersWithout(node(2));
    }

    private void awaitThreeVotersWithout(SimNode drained) {
        await(() -> IntStream.range(0, SHARDS)
                .allMatch(shard -> cluster.leaderOf(shard).isPresent()
                        && cluster.votersOf(shard).size() == 3
                        && !cluster.votersOf(shard).contains(drained)));
    }
}
