package braid.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.SimWriter;
import braid.simulation.Story;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node returns at a new address in turn. With one shard, a client may be connected only to the last of them. */
class NewAddressesTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aReaderGoesOnWhicheverNodeMovesLast(int last) {
        start(3, 1, 30, 1);
        SimReader reader = team();
        reader.open();
        save("before");
        awaitCaughtUp(reader);

        moveAll(last);

        writer = new SimWriter(cluster);
        save("after");
        pass(5);
        assertThat(reader.isCaughtUp()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aWriterGoesOnWhicheverNodeMovesLast(int last) {
        start(3, 1, 30, 1);
        save("before");

        moveAll(last);

        writer.write(orders, "after", "value");
        pass(5);
        assertThat(writer.isDone()).isTrue();
        assertThat(read(ReadOptions.feed("changes").from(Start.earliest()).untilNow()))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderThatKnewOnlyTheFoundersGoesOnOnceAllAreRemoved(boolean withMoves) {
        start(new SimCluster.Plan(3, 2, Policy.DEFAULT, SMALL.withMoves(withMoves ? Moves.ON : Moves.OFF)), 30, 1);
        SimReader reader = team().open();
        save("before");
        awaitCaughtUp(reader);
        List<SimNode> founders = List.copyOf(cluster.nodes);
        founders.forEach(founder -> cluster.addNode());
        await(() -> node(0).node().context().catalog().members().size() == 6);

        founders.forEach(founder -> world.await(cluster.operator.admin().drain(founder.id())));
        await(() -> founders.stream()
                .allMatch(founder -> founder.node().shards().all().isEmpty()));
        pass(1);
        founders.forEach(SimNode::destroy);

        writer = new SimWriter(cluster);
        save("after");
        pass(5);
        assertThat(reader.isCaughtUp()).isTrue();
    }

    private void moveAll(int last) {
        for (int turn = 1; turn <= 3; turn++) {
            SimNode node = node((last + turn) % 3);
            node.host.kill();
            node.moveTo(cluster.newHost("spare"), false, node.host.disk().copy());
            pass(2);
            awaitHealth();
        }
    }
}
