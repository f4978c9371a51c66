package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.model.ErrorCode;
import braid.protocol.LeaderTime;
import braid.protocol.WriteProtocol.NewLeader;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimWriter;
import braid.simulation.Story;
import braid.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one writer's batch finds out about a new leader spares the other writers a refusal each. */
class NewLeadersTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {32, 2})
    void aWriterThatIsBusyElsewhereIsNotRefusedByANewLeader(int fanOut) {
        start(new Plan(12, 4, Policy.DEFAULT, SMALL.withFanOut(fanOut)), 40, 1);
        List<SimWriter> others =
                Stream.generate(() -> new SimWriter(cluster)).limit(12).toList();
        String key = keyIn(0);
        String elsewhere = keyIn(3);
        save(key);
        startLoad(i -> elsewhere);
        world.host("others").loop().every(50_000, () -> others.forEach(other -> other.write(orders, key, "value")));
        pass(2);
        List<Written> refusals = new ArrayList<>();
        network.intercept((from, to, envelope, wire) -> {
            if (to.equals(writer.host.name())
                    && envelope.message() instanceof Written written
                    && written.acks().stream().anyMatch(ack -> ack.isRefusedWith(ErrorCode.TIMED_OUT))) {
                refusals.add(written);
            }
            wire.accept(envelope, 0);
        });

        leaderOf(0).host.kill();
        pass(3);
        var write = writer.write(orders, key, "value");
        await(write::isAcknowledged);

        assertThat(refusals).isEmpty();
    }

    /** Only a refusal makes it forget that an earlier leader has called a later batch saved. */
    @Test
    void aSessionWithBatchesInFlightKeepsToTheTenureThatItKnows() {
        start(3, 2, 20, 1);
        save(keyIn(0));
        NewLeader rumour = new NewLeader(0, new LeaderTime(4711, 1));
        List<Integer> tenures = new ArrayList<>();
        network.intercept((from, to, envelope, wire) -> {
            if (to.equals(writer.host.name()) && envelope.message() instanceof Written) {
                wire.accept(new Envelope(0, new Written(List.of(), 0, List.of(rumour))), 0);
                return;
            }
            if (from.equals(writer.host.name()) && envelope.message() instanceof Write write) {
                write.batches()
                        .forEach(batch -> tenures.add(
                                batch.deadline() == null ? 0 : batch.deadline().tenure()));
            }
            wire.accept(envelope, 0);
        });

        String key = keyIn(0);
        startLoad(i -> key);
        world.runFor(100_000);

        assertThat(tenures).hasSizeGreaterThan(2).containsOnly(tenures.get(0));
    }
}
