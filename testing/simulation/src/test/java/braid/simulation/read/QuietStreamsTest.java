package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.simulation.Story;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream with nothing to catch up on must not keep one of a node's 48 places for a whole turn. */
class QuietStreamsTest extends Story {
    private static final int STREAMS = 250;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aReaderOfManyStartsAtOnceBehindAnother(int nodes) {
        start(nodes, 2, 1000, STREAMS);
        BraidClient client = cluster.client(cluster.newHost("teams"));
        ReadOptions all = ReadOptions.feed("changes")
                .streams(IntStream.range(0, STREAMS).toArray())
                .via(node(0).address())
                .from(Start.earliest());
        world.await(client.openReader(all));
        save(keyIn(0));
        save(keyIn(1));
        pass(5);

        long asked = world.nowMicros();
        world.await(client.openReader(all));

        assertThat(world.nowMicros() - asked).isLessThan(500_000);
    }
}
