package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.PartitionSet;
import braid.model.Position;
import braid.simulation.SimCluster.Plan;
import braid.upkeep.UpkeepProtocol;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard of 5,000 partitions, of which memory keeps a few hundred. The checks of every story see any wrong sequence number. */
final class IndexFaultsTest extends Story {
    private int keys;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunningReplicaWhoseIndexIsLostGetsItBackThoughItsHistoryIsGone(boolean leads) throws IOException {
        startAndFill(3);
        SimNode victim = leads ? leaderOf(0) : followerOf(0);
        deleteIndexOf(victim);

        write(300);

        assertAllAgree();
    }

    @Test
    void soDoesOneThatWasDownForLongerThanTheRetention() throws IOException {
        startAndFill(3);
        write(100);
        SimNode victim = followerOf(0);
        victim.host.kill();
        write(300);
        pass(20);
        victim.restart();
        deleteIndexOf(victim);

        write(300);

        assertAllAgree();
    }

    @Test
    void andOneThatFollowedTheLogButCouldNotBeRepairedForThatLong() throws IOException {
        startAndFill(3);
        network.intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof UpkeepProtocol.GetIndexLayers)) {
                forward.accept(envelope, 0);
            }
        });
        deleteIndexOf(followerOf(0));
        for (int round = 0; round < 3; round++) {
            write(300);
            pass(10);
        }
        network.intercept(null);

        assertAllAgree();
    }

    @Test
    void anEmptyDiskIsRefilledWithTheIndex() {
        startAndFill(3);
        write(100);
        SimNode victim = followerOf(0);
        victim.host.crash();
        victim.host.disk().wipe();
        victim.restart();

        write(300);

        assertAllAgree();
    }

    private void startAndFill(int nodes) {
        start(new Plan(nodes, 1, keeping(Duration.ofSeconds(8)), SMALL), 5_000, 1);
        write(1_500);
        pass(20);
        assertThat(node(0).host.disk().list("history.")).isEmpty();
    }

    private void write(int count) {
        save(count, i -> "key" + keys++);
    }

    private void deleteIndexOf(SimNode node) throws IOException {
        assertThat(node.host.disk().list("index.")).isNotEmpty();
        for (String name : node.host.disk().list("index.")) {
            node.host.disk().delete(name);
        }
    }

    private void assertAllAgree() {
        awaitHealth();
        pass(3);
        List<List<Position>> ends = cluster.nodes.stream()
                .map(node -> world.await(SimCluster.shardOn(node, 0).logs().endsAfter(0, PartitionSet.ALL, 5_000)))
                .toList();
        assertThat(ends.get(0).stream().mapToLong(Position::sequence).sum()).isEqualTo(keys);
        assertThat(ends.stream().distinct()).hasSize(1);
    }
}
