package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.link.Versions;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All copies of a compacted topic's shard are lost, and a forced recovery starts it empty. */
final class EmptyStartTest extends TopicStory {
    @ParameterizedTest
    @ValueSource(ints = {8, 9})
    void nobodyCanCopyTheTopicUntilItIsDeclaredComplete(int version) {
        firstRelease = new Versions(Versions.FIRST, version);
        start(new Plan(7, 2, keeping(Duration.ofSeconds(HISTORY_SECONDS)), SMALL), 4, 1);
        connect();
        create("cleanup.policy=compact");
        write("a=1", "b=1");
        loseItsShard();
        assertThat(node(0).node().context().catalog().wasRestoredAfter(1, 0)).isFalse();
        write("a=2");

        assertThat(readFromTheBeginning()).isEqualTo(new Fetched(List.of(), Errors.TOPIC_AUTHORIZATION_FAILED));
        assertThatThrownBy(this::keysOfASnapshot).hasMessageContaining("started shard");

        write("b=2");
        world.await(cluster.operator.admin().declareComplete(TOPIC));
        pass(1);

        assertThat(readFromTheBeginning().offsets()).hasSize(2);
        assertThat(keysOfASnapshot()).containsExactly("a", "b");
    }

    private void loseItsShard() {
        var topic = world.await(cluster.operator.describe(TOPIC));
        int shard = topic.partitionsOfKafka(
                        0, node(0).node().context().catalog().shardMap().now())
                .keySet()
                .iterator()
                .next();
        List<SimNode> lost = cluster.replicasOf(shard);
        lost.forEach(node -> node.host.kill());
        pass(5);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        lost.forEach(SimNode::restart);
        awaitHealth();
        world.await(cluster.operator.admin().acceptNewGroups());
        pass(1);
        kafka.close();
    }
}
