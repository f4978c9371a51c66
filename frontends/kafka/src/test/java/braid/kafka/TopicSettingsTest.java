package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.TopicPolicy;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Brokers;
import braid.protocol.KafkaProtocol.ShardCopies;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TopicSettingsTest {
    @Test
    void minimumInSyncIsAMajorityOfTheCopies() {
        assertThat(reported(List.of(0), false)).containsEntry("min.insync.replicas", "1");
        assertThat(reported(List.of(0, 1, 2), false)).containsEntry("min.insync.replicas", "2");
    }

    @Test
    void sizeIsCalledUnlimitedOnlyIfItIs() {
        assertThat(reported(List.of(0), false)).containsEntry("retention.bytes", "-1");
        assertThat(reported(List.of(0), true)).doesNotContainKey("retention.bytes");
    }

    private static Map<String, String> reported(List<Integer> nodes, boolean hasSizeLimit) {
        var node = new KafkaProtocol.Broker(0, "host:1");
        var cluster = new Brokers(
                1, List.of(node), 1_000, hasSizeLimit, node, List.of(node), List.of(new ShardCopies(nodes, nodes)));
        return new TopicSettings(cluster).of(TopicPolicy.DEFAULT, 1);
    }
}
