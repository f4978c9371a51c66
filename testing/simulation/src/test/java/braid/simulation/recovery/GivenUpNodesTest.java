package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.model.ChangeFormat;
import braid.model.PartitionIds;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command;
import braid.shard.Shard;
import braid.simulation.ForcedRecovery;
import braid.simulation.Salvager;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Wrong clocks neither make the nodes that a forced recovery gave up delete a write, nor save one needlessly. */
final class GivenUpNodesTest extends Story {
    @Test
    void aWriteOfGivenUpNodesIsKeptThoughAWrongClockIsSetRightBeforeTheyMeet() {
        writeAfterARecoveryThatIsDatedAhead();

        node(2).setClockOffset(Duration.ZERO);
        node(2).restart();
        pass(20);

        assertThat(read(ReadOptions.feed("changes").untilNow())).isEmpty();
        assertTheWriteIsSaved();
    }

    @Test
    void aWriteOfGivenUpNodesIsKeptThoughTheSurvivorIsDownWhenTheyMeetItsCluster() {
        writeAfterARecoveryThatIsDatedAhead();
        List<SimNode> givenUp = List.of(node(0), node(1));
        givenUp.forEach(node -> node.host.kill());
        node(2).restart();
        pass(5);
        var admin = cluster.client(cluster.newHost("operator2")).admin();
        world.await(ForcedRecovery.ofAll(admin)); // It has restarted as the only voter.
        cluster.addNode();
        cluster.addNode();
        pass(5);
        givenUp.forEach(node -> world.await(admin.drain(node.id())));
        pass(60);
        assertThat(world.await(admin.status()).shards())
                .allSatisfy(shard -> assertThat(shard.replicas()).containsExactlyInAnyOrder(2, 3, 4));

        node(2).host.kill();
        pass(3);
        givenUp.forEach(SimNode::restart);
        pass(20);

        assertTheWriteIsSaved();
    }

    @Test
    void aWriteOfGivenUpNodesIsKeptThoughTheirDisksHadNoRoomForAnEmptyFile() {
        writeAfterARecoveryThatIsDatedAhead();
        List<SimNode> givenUp = List.of(node(0), node(1));
        givenUp.forEach(node -> node.host.disk().fill(0));
        node(2).restart();
        pass(20);

        node(2).setClockOffset(Duration.ZERO);
        givenUp.forEach(node -> node.host.disk().makeRoom());
        givenUp.forEach(SimNode::restart);
        pass(20);

        assertTheWriteIsSaved();
    }

    @Test
    void nodesThatLostNothingRejoinThoughTheirClocksAreBehind() {
        start(3, 2, 20, 1);
        world.await(cluster.operator.writer().put("orders", "key", "value"));
        pass(4);
        cluster.nodes.forEach(node -> node.host.crash());
        node(2).restart();
        pass(5);
        world.await(
                ForcedRecovery.ofAll(cluster.client(cluster.newHost("admin")).admin()));
        assertThat(read(ReadOptions.feed("changes").untilNow())).hasSize(1);

        for (SimNode node : List.of(node(0), node(1))) {
            node.setClockOffset(Duration.ofHours(-1));
            node.restart();
        }
        pass(20);

        assertAllRejoinWithoutALostFile();
    }

    @Test
    void aNodeRejoinsWhoseLogEndsInARepeatOfAKeptBatch() {
        start(3, 1, 20, 1);
        ByteWriter change = new ByteWriter();
        change.writeVarint(PartitionIds.of(cluster.createTable("others", 1, "").id(), 0));
        ChangeFormat.write(change, Bytes.utf8("key"), Bytes.EMPTY, List.of());
        SimNode leader = leaderOf(0);
        Shard shard = SimCluster.shardOn(leader, 0);
        Batch batch = new Batch(0, 1, shard.closedStamp(), 1, 0, change.view(), false);
        Runnable append = () -> {
            var unused = shard.submit(new Command.Append(List.of(batch)));
        };
        leader.host.loop().execute(append);
        pass(1);
        SimNode survivor = followerOf(0);
        cluster.nodes.stream().filter(node -> node != leader).forEach(node -> node.host.crash());
        leader.host.loop().execute(append);
        pass(1);
        leader.host.crash();
        survivor.restart();
        pass(5);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));

        cluster.nodes.forEach(SimNode::startIfDown);
        pass(10);

        assertAllRejoinWithoutALostFile();
    }

    private void writeAfterARecoveryThatIsDatedAhead() {
        start(3, 2, 20, 1);
        pass(1); // The third replica gets the feed a little later.
        node(2).host.kill();
        pass(11);
        List<SimNode> givenUp = List.of(node(0), node(1));
        givenUp.forEach(node -> node.host.kill());
        node(2).setClockOffset(Duration.ofHours(1));
        node(2).restart();
        pass(5);
        world.await(
                ForcedRecovery.ofAll(cluster.client(cluster.newHost("admin")).admin()));
        node(2).host.kill();
        givenUp.forEach(SimNode::restart);
        pass(5);
        world.await(cluster.client(cluster.newHost("application")).writer().put("orders", "late", "value"));
    }

    private void assertAllRejoinWithoutALostFile() {
        await(() -> cluster.votersOf(0).size() == 3);
        assertThat(cluster.nodes)
                .allMatch(node -> node.host.disk().list("lost.").isEmpty());
    }

    private void assertTheWriteIsSaved() {
        for (SimNode node : List.of(node(0), node(1))) {
            List<String> keys = new ArrayList<>();
            Salvager salvager =
                    (table, position, change) -> keys.add(change.key().text());
            salvager.takeLostFiles(node.host.disk());
            assertThat(keys).containsExactly("late");
        }
    }
}
