package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Dates;
import braid.protocol.ReadProtocol.Describe;
import braid.simulation.Story;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An HTTP page that ends before its reader's first batch is dated by what that reader knows at its start. */
final class ReaderDatesTest extends Story {
    @Test
    void aNewReaderKnowsThatTheClocksWereSetBack() {
        start(3, 1, 10, 1);
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofDays(1)));
        pass(5);
        save("key");
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ZERO));
        pass(60);
        save("key");
        Dates shifted =
                world.await(cluster.operator.call(new Describe("changes"))).dates();
        assertThat(shifted.shifts()).isNotEmpty();

        Dates atStart = world.await(cluster.operator
                .openReader(ReadOptions.feed("changes").from(Start.latest()))
                .thenApply(Reader::dates));

        assertThat(atStart.shifts()).isEqualTo(shifted.shifts());
    }
}
