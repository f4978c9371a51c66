package braid.simulation.write;

import static braid.simulation.HandProducer.plain;
import static braid.simulation.HandProducer.record;
import static braid.simulation.HandProducer.to;
import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.HandProducer;
import braid.simulation.Story;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** On slow disks, the queue at a leader's gate grows longer than the deadlines of the writes in it. */
final class LateAtTheGateTest extends Story {
    private boolean flooding = true;
    private long savedAtMicros;
    private long longestGapMicros;

    @Test
    void aLightWriterDoesNotStopABusyTable() {
        start(3, 1, 20, 1);
        world.await(cluster.operator.admin().createTable("busy", 1, "", 1));
        cluster.nodes.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(200)));
        for (int i = 0; i < 40; i++) {
            HandProducer producer = new HandProducer(cluster, "", i % 3);
            producer.client.patiently();
            flood(producer);
        }
        pass(10);

        longestGapMicros = 0;
        for (int i = 0; i < 30; i++) {
            writer.write(orders, "key", "value");
            pass(1);
        }
        onSaved();
        flooding = false;
        world.runUntil(writer::isDone);

        assertThat(longestGapMicros).isLessThan(2_000_000);
    }

    private void flood(HandProducer producer) {
        var unused = producer.send(to("busy", 0, plain(record(1, "key", world.noise(16_000)))))
                .whenComplete((answer, failure) -> {
                    if (failure == null && answer.errorCode() == 0) {
                        onSaved();
                    }
                    if (flooding) {
                        world.schedule(1_000, () -> flood(producer));
                    }
                });
    }

    private void onSaved() {
        longestGapMicros = Math.max(longestGapMicros, world.nowMicros() - savedAtMicros);
        savedAtMicros = world.nowMicros();
    }
}
