package braid.simulation.kafka.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Kafka's groups and its tools for lag ask for the end of a topic again and again, also when nothing is written. */
class IdleAfterRecoveryTest extends Story {
    @Test
    void askingForTheEndAgainReadsNoPartitionAndFollowsALaterRecovery() {
        start(6, 2, 20, 1);
        put(0, 30);
        recover(0);
        put(0, 100);
        Offset first = end();
        long reads = partitionReads();

        Offset again = end();

        assertThat(first.eras()).containsExactly(30L);
        assertThat(again.eras()).isEqualTo(first.eras());
        assertThat(again.changes()).isEqualTo(130);
        assertThat(partitionReads()).isEqualTo(reads);

        recover(0);
        assertThat(end().eras()).containsExactly(30L, 130L);
    }

    private void recover(int shard) {
        pass(1);
        SimNode survivor = followerOf(shard);
        List<SimNode> others = cluster.replicasOf(shard).stream()
                .filter(node -> node != survivor)
                .toList();
        others.forEach(node -> node.host.crash());
        pass(3);
        for (int lost = -1; lost < 2; lost++) {
            if (cluster.leaderOf(lost).isEmpty()) {
                world.await(ForcedRecovery.ofShard(cluster.operator.admin(), lost));
            }
        }
        others.forEach(SimNode::restart);
        awaitHealth();
    }

    /** Writes outside the checked history, and enough for the changes to leave memory. */
    private void put(int shard, int count) {
        BraidClient client = cluster.client(cluster.newHost("writer"));
        for (int i = 0; i < count; i++) {
            world.await(client.writer().put("orders", keyIn(shard), world.noise(500)));
        }
    }

    private Offset end() {
        return world.await(cluster.operator.call(new FindOffset(changes.id(), 0, Goal.LATEST, 0)));
    }

    private long partitionReads() {
        return sum(node -> node.counter("partition_reads_total"));
    }
}
