package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.model.Table;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A read or a count pays for its own stream's changes, and not for the other partitions of its shards. */
final class PassedOverPartitionsTest extends Story {
    private static final Plan ONE_SHARD = new Plan(3, 1, Policy.DEFAULT, tuning(1 << 20, 64, 1_024, 64 << 10));
    private static final int STREAMS = 64;
    private static final int IDLE = 5_000;

    @Test
    void readingEveryStreamFromTheStartPassesOverTheIdlePartitionsOfAnotherTable() {
        start(ONE_SHARD, STREAMS, STREAMS);
        Table wide = cluster.createTable("wide", 100_000, "");
        IntStream.range(0, IDLE).forEach(i -> writer.write(wide, "idle" + i, "value"));
        save(20, i -> "key" + i);
        long before = examined();

        assertThat(readToEnd(team()).changes).hasSize(20);

        assertThat(examined() - before).isLessThan(IDLE);
    }

    @Test
    void findingTheEndsOfStreamsThatDivideAShardPassesOverTheirIdlePartitions() {
        start(ONE_SHARD, 100_000, STREAMS);
        save(IDLE, i -> "idle" + i);
        long before = examined();

        long total = IntStream.range(0, STREAMS)
                .mapToLong(stream -> world.await(
                                cluster.operator.call(new FindOffset(changes.id(), stream, Goal.LATEST, 0)))
                        .changes())
                .sum();

        assertThat(total).isEqualTo(IDLE);
        assertThat(examined() - before).isLessThan(IDLE / 2);
    }

    private long examined() {
        pass(1);
        return sum(node -> node.counter("partitions_examined_total"));
    }
}
