package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import braid.protocol.WriteProtocol;
import braid.protocol.WriteProtocol.Written;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules on batch numbers, as a user of the client library meets them. */
class WritersTest extends Story {
    @Test
    void aBatchThatOvertakesALostOneIsRefusedAndBothAreSavedInOrder() {
        start(3, 1, 5, 1);
        save("key");
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof WriteProtocol.Write) {
                network.intercept(null);
            } else {
                forward.accept(envelope, 0);
            }
        });
        writer.write(orders, "key", "lost on the way");
        world.runFor(100_000);
        save("key");
        assertThat(readToEnd(reader(0)).changes).hasSize(3).isEqualTo(cluster.history.writes());
    }

    @Test
    void aRetryFromAForgottenWriterIsRefusedAndNotSavedAgain() {
        start(3, 1, 5, 1);
        List<ErrorCode> answers = new ArrayList<>();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Written && to.equals(writer.host.name())) {
                network.isolate(to);
                network.blackHoleConnections(to);
                network.intercept(null);
            } else {
                forward.accept(envelope, 0);
            }
        });
        Write unheard = writer.mayBeRefused(answers::add).write(orders, "key", "saved, but its writer never hears");
        pass(1);
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofHours(2)));
        for (int i = 0; i < 300; i++) {
            SimWriter other = new SimWriter(cluster);
            other.write(orders, "other", "value");
            world.runUntil(other::isDone);
            other.host.kill();
        }
        network.heal();
        world.runUntil(writer::isDone);
        assertThat(readToEnd(reader(0)).changes).containsOnlyOnce(unheard);
        assertThat(answers).containsExactly(ErrorCode.WRITER_FORGOTTEN);
    }
}
