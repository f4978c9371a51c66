package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeadNewcomersTest extends Story {
    @Test
    void nodesThatWereStillBeingCopiedToCountTowardNoMajority() {
        start(3, 4, 20, 1);
        save(300, i -> "key" + i);
        List<SimNode> added = List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());
        added.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(300)));
        await(() -> node(0).node().context().catalog().all(Schema.HOLDING, "").stream()
                .anyMatch(DeadNewcomersTest::isGoingToOthers));

        added.forEach(node -> node.host.kill());
        pass(2);
        node(2).host.kill();
        save("after");
        pass(5);

        assertThat(List.of(node(0), node(1)))
                .allMatch(node -> node.node().reach().trouble().isEmpty());
    }

    private static boolean isGoingToOthers(Holding holding) {
        return holding.newcomers().size() == 3;
    }
}
