package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.latest.ValueFile;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a power cut, a voter comes back with a disk from before a forced recovery. The other two need its vote. */
final class LeftOutVoterTest extends Story {
    /** The last entries, which have replaced some files, are not known to be committed until the shard has a leader. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itRejoinsAShardWithLatestValues(boolean anotherLacksThem) {
        start(3, 1, 20, 1);
        world.await(cluster.operator.admin().keepingLatest().createTable("stock", 4));
        fillStock();
        SimDisk.Image old = node(2).host.disk().copy();
        cluster.nodes.forEach(node -> node.host.crash());
        node(0).restart();
        pass(5);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        cluster.nodes.forEach(SimNode::startIfDown);
        pass(20);
        awaitHealth();
        fillStock();
        pass(5);

        cluster.nodes.forEach(node -> node.host.crash());
        node(2).host.disk().restore(old);
        if (anotherLacksThem) {
            SimDisk disk = node(0).host.disk();
            disk.list(ValueFile.Name.PREFIX).forEach(disk::delete);
        }
        cluster.nodes.forEach(SimNode::restart);

        awaitHealth();
        assertThat(read(ReadOptions.feed("stock").from(Start.snapshot()).untilNow()))
                .hasSize(200);
    }

    private void fillStock() {
        var writer = cluster.client(cluster.newHost("application")).writer();
        IntStream.range(0, 200).forEach(i -> world.await(writer.put("stock", "key" + i, "x".repeat(500))));
        pass(1);
    }
}
