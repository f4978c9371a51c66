package braid.simulation.kafka.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiryAfterARestoreTest extends Story {
    @Test
    void aKafkaGroupThatExpiresAfterARestoreThatLostNothingIsCalledExpired() {
        start(new Plan(3, 1, keeping(Duration.ofMinutes(2)), SMALL), 1, 1);
        save(10, i -> "before" + i);
        var offsets = List.of(new KafkaOffset("changes", 0, 5, "", changes.identity()));
        KafkaGroup group = new KafkaGroup(0, List.of(), offsets, Bytes.EMPTY);
        world.await(cluster.operator.groups().change("fraud", ticket -> new WriteKafkaGroup("fraud", group, ticket)));

        restore(backUp(), Duration.ZERO);
        world.await(cluster.operator.groups().resume("fraud"));
        var confirmed = world.await(cluster.operator.admin().previewSettings(Duration.ofMinutes(2), null, null));
        world.await(cluster.operator.admin().changeSettings(confirmed));
        save(10, i -> "after" + i);
        assertThat(ailments()).doesNotContain(Ailment.GROUP_UNSAFE, Ailment.GROUP_EXPIRED);

        pass(300);
        assertThat(ailments()).contains(Ailment.GROUP_EXPIRED).doesNotContain(Ailment.GROUP_UNSAFE);
    }

    private List<Ailment> ailments() {
        return world.await(cluster.operator.call(new Diagnose())).findings().stream()
                .map(Finding::ailment)
                .toList();
    }
}
