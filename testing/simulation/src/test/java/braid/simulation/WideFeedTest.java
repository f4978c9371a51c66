package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Feed;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Finding the start of all streams holds a node's loop, so its work must not grow with streams times layouts. */
class WideFeedTest extends Story {
    /** The simulation has one thread, so what that allocates stands for the nodes' work. */
    private static final long MOST_BYTES_A_STREAM = 50_000;

    @Test
    void afterManyResizes() {
        start(3, 12, 40_000, 500);
        world.await(cluster.operator.admin().keepLatest("orders"));
        for (int i = 0; i < 100; i++) {
            world.await(cluster.operator.admin().reshape("changes", new Shape.Resize(i % 2 == 0 ? 400 : 500)));
        }
        assertLocatesCheaply(changes, 500);
    }

    private void assertLocatesCheaply(Feed feed, int streams) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (Edge edge : Edge.values()) {
            long before = threads.getCurrentThreadAllocatedBytes();
            world.await(cluster.operator.call(
                    new Locate(feed.id(), IntStream.range(0, streams).boxed().toList(), edge)));
            assertThat((threads.getCurrentThreadAllocatedBytes() - before) / streams)
                    .isLessThan(MOST_BYTES_A_STREAM);
        }
    }
}
