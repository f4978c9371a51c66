package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.raft.RaftMessage.InstallPart;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.shard.Command;
import braid.shard.RegisterRoom.Limit;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A checkpoint that fits in no message is saved, read and copied. */
class LargeCheckpointTest extends Story {
    private static final int REGISTERS = 60;

    @Test
    void stateBeyondAFrameSurvivesARestartAndReachesAnEmptyNodeThoughAPartIsLost() {
        start(new Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        save("before");
        Shard leader = SimCluster.shardOn(leaderOf(0), 0);
        for (int i = 0; i < REGISTERS; i++) { // 18 MB, which a log of release 0.6.0 counts as under 6 MiB.
            Put put = new Put("wide/" + i + "語".repeat(100_000), Put.ANY, Bytes.EMPTY);
            world.await(leader.update(List.of(put), Limit.SHARED));
        }
        world.await(leader.submit(new Command.Seal(false)));
        pass(5);
        List<Register> saved = leader.registers().under("wide/");
        assertThat(saved).hasSize(REGISTERS);

        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();

        AtomicInteger parts = new AtomicInteger();
        network.intercept((from, to, envelope, wire) -> {
            boolean isPart = envelope.message() instanceof PeerMessage message
                    && message.raftMessages().stream().anyMatch(each -> each.body() instanceof InstallPart);
            if (!isPart || parts.incrementAndGet() != 3) {
                wire.accept(envelope, 0);
            }
        });
        SimNode emptied = followerOf(0);
        emptied.host.crash();
        emptied.host.disk().wipe();
        emptied.restart();
        awaitHealth();

        save("after");
        assertThat(parts).hasValueGreaterThan(3);
        assertThat(cluster.nodes)
                .allMatch(node ->
                        SimCluster.shardOn(node, 0).registers().under("wide/").equals(saved));
        assertThat(readToEnd(reader()).changes).hasSize(2);
    }
}
