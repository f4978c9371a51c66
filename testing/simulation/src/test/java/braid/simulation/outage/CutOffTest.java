package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.model.ErrorCode;
import braid.shard.ShardProtocol.ReadClosedStamp;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.SimWriter;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node that its clients can reach, but its peers cannot. */
final class CutOffTest extends Story {
    @Test
    void onceItKnowsItSendsRequestsAwayWithoutTryingNodeAfterNode() {
        start(12, 24, 100, 2);
        SimNode cutOff = node(11);
        cutFromPeers(cutOff);
        pass(2);
        long askedAt = world.nowMicros();
        assertRefused(
                ErrorCode.UNAVAILABLE,
                () -> world.await(cutOff.node().context().leaders().call(new ReadClosedStamp(0))));
        assertThat(world.nowMicros() - askedAt).isLessThan(10_000);

        network.heal();
        awaitHealth();
        Write write = save("key");
        assertThat(readToEnd(reader().via(cutOff)).changes).containsExactly(write);
    }

    @Test
    void aNewWritersFirstWriteLeavesIt() {
        start(3, 6, 100, 2);
        cutFromPeers(leaderOf(0));
        pass(4);

        List<SimWriter> writers =
                Stream.generate(() -> new SimWriter(cluster)).limit(30).toList();
        writers.forEach(each -> each.write(orders, each.host.name(), "value"));

        assertThat(await(() -> writers.stream().allMatch(SimWriter::isDone))).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void newReadersLeaveAZoneWhoseNodesHearOnlyEachOther() {
        start(new Plan(9, 18, Policy.DEFAULT, SMALL).inZones(3), 100, 2);
        save("key");
        for (SimNode inside : cluster.nodes) {
            for (SimNode outside : cluster.nodes) {
                if (inside.id() % 3 == 1 && outside.id() % 3 != 1) {
                    network.cut(inside.name(), outside.name());
                }
            }
        }
        pass(6);

        List<SimReader> readers = Stream.generate(this::team).limit(20).toList();
        readers.forEach(each -> each.untilNow().open());

        assertThat(await(() -> readers.stream().allMatch(SimReader::isClosed))).isLessThan(Duration.ofSeconds(3));
        assertThat(readers).allSatisfy(each -> assertThat(each.changes).hasSize(1));
    }
}
