package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuietStreamsTest extends Story {
    /** Each stream holds one of the few places for trailing flows, until it has reached the first reader's. */
    @Test
    void aSecondReaderOfManyQuietStreamsNeedsNoHeartbeatForEachTurn() {
        start(1, 12, 1_000, 250);
        ReadOptions all =
                ReadOptions.feed(changes.name()).streams(IntStream.range(0, 250).toArray());
        world.await(cluster.operator.openReader(all));
        pass(4);

        var second = cluster.operator.openReader(all);

        assertThat(await(second::isDone)).isLessThan(Duration.ofSeconds(2));
        assertThat(second).isCompleted();
    }
}
