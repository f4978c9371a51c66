package braid.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.replication.ReplicaStatus;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 2 is cut off and started again on another machine, while its old process runs on. */
class OldProcessTest extends Story {
    /** What becomes of node 1 before it meets the old process. */
    enum Peer {
        RUNS_ON,
        RESTARTS,
        LOSES_ITS_DISK,
        RESTARTS_WITH_ALL_OTHERS
    }

    @ParameterizedTest
    @CsvSource({
        "false, RUNS_ON",
        "true, RUNS_ON",
        "false, RESTARTS",
        "true, LOSES_ITS_DISK",
        "false, LOSES_ITS_DISK",
        "true, RESTARTS_WITH_ALL_OTHERS"
    })
    void theOldProcessFormsNoMajorityAndStops(boolean sameAddress, Peer peer) {
        start(3, 3, 30, 1);
        save(30, i -> "before" + i);
        SimHost old = node(2).host;
        network.isolate(old.name());
        pass(2);
        node(2).moveTo(cluster.newHost("spare"), sameAddress, null);
        List<Throwable> stops = new ArrayList<>();
        old.onFailure(stops::add);
        settle();
        befall(peer);
        save(30, i -> "replaced" + i);

        network.heal();
        cutFromPeers(node(1));
        List.of(0, 2).forEach(other -> network.cut(old.name(), node(other).name()));
        node(2).resolveTo(old, node(1));
        save(30, i -> "apart" + i);
        pass(5);

        assertThat(IntStream.range(Catalog.SHARD, 3))
                .noneMatch(shard -> SimCluster.shardOn(node(1), shard).replica().isInTouch());
        assertThat(stops)
                .singleElement()
                .isInstanceOfSatisfying(
                        BraidException.class, why -> assertThat(why.code()).isEqualTo(ErrorCode.CONFLICT));
        network.heal();
        node(2).resolveTo(node(2).host, node(1));
        awaitHealth();
        assertThat(read(ReadOptions.feed("changes").from(Start.earliest()).untilNow()))
                .hasSize(90);
    }

    @Test
    void theNewProcessCountsOnlyOnceAPeerWouldRememberIt() {
        start(3, 3, 30, 1);
        settle();
        network.isolate(node(2).name());
        pass(2);
        SimDisk.Image folder = node(2).host.disk().copy();
        List.of(0, 1).forEach(peer -> node(peer).host.disk().setStalled(true));
        node(2).moveTo(cluster.newHost("spare"), true, folder);
        pass(4);
        assertThat(node(2).node().shards().replicas().statuses()).noneMatch(ReplicaStatus::trusted);

        node(1).host.disk().setStalled(false);
        save(30, i -> "afterwards" + i);
    }

    private void befall(Peer peer) {
        switch (peer) {
            case RUNS_ON -> {}
            case RESTARTS -> node(1).restart();
            case LOSES_ITS_DISK -> {
                node(1).host.crash();
                node(1).host.disk().wipe();
                node(1).restart();
            }
            case RESTARTS_WITH_ALL_OTHERS -> cluster.nodes.forEach(SimNode::restart);
        }
        settle();
    }

    private void settle() {
        pass(1);
        awaitHealth();
        pass(1);
    }
}
