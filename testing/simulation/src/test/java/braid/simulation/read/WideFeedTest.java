package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Futures;
import braid.model.Feed;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.simulation.Story;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Finding the start of all streams holds a node's loop, so its work must not grow with streams times layouts. */
class WideFeedTest extends Story {
    /** The simulation has one thread, so what that allocates stands for the nodes' work. */
    private static final long MOST_BYTES_A_STREAM = 50_000;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @Test
    void afterManyResizes() {
        start(3, 12, 40_000, 500);
        for (int i = 0; i < 100; i++) {
            world.await(cluster.operator.admin().reshape("changes", new Shape.Resize(i % 2 == 0 ? 400 : 500)));
        }
        assertLocatesCheaply(changes, 500);
    }

    @Test
    void theOffsetsOfAFeedOfManyTablesAreFoundInManyTurns() {
        start(3, 2, 1_000, 1);
        List<String> tables = IntStream.range(0, 300).mapToObj(i -> "t" + i).toList();
        tables.forEach(name -> world.await(cluster.operator.admin().createTable(name, 1_000, "", 1)));
        Feed wide = world.await(cluster.operator.admin().createFeed("wide", tables, 1_000));
        pass(2);

        var claims = Futures.all(IntStream.range(0, wide.streams())
                .mapToObj(stream -> cluster.operator.call(new ClaimOffset(wide.id(), stream, 0, 1, Offset.NONE)))
                .toList());
        var ofANarrowFeed = cluster.operator
                .call(new FindOffset(changes.id(), 0, Goal.LATEST, 0))
                .thenApply(end -> world.nowMicros());
        long began = world.nowMicros();
        long mostInAMillisecond = 0;
        while (!claims.isDone()) {
            long before = threads.getCurrentThreadAllocatedBytes();
            world.runFor(Duration.ofMillis(1));
            mostInAMillisecond = Math.max(mostInAMillisecond, threads.getCurrentThreadAllocatedBytes() - before);
        }

        assertThat(world.await(claims)).hasSize(wide.streams());
        assertThat(mostInAMillisecond).isLessThan(20_000_000);
        assertThat(world.await(ofANarrowFeed) - began).isLessThan(100_000);
    }

    private void assertLocatesCheaply(Feed feed, int streams) {
        feed.tables().forEach(table -> world.await(cluster.operator.admin().keepLatest(table.name())));
        for (Edge edge : Edge.values()) {
            long before = threads.getCurrentThreadAllocatedBytes();
            world.await(cluster.operator.call(
                    new Locate(feed.id(), IntStream.range(0, streams).boxed().toList(), edge)));
            assertThat((threads.getCurrentThreadAllocatedBytes() - before) / streams)
                    .isLessThan(MOST_BYTES_A_STREAM);
        }
    }
}
