package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import braid.simulation.Salvager;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery has left out nodes 1 and 2, with an acknowledged change in each shard. */
final class LeftOutNodesTest extends Story {
    @BeforeEach
    void recoverWithoutThem() {
        start(3, 2, 20, 1);
        pass(1);
        node(0).host.kill();
        List.of(0, 1).forEach(shard -> world.await(cluster.operator.writer().put("orders", keyIn(shard), "lost")));
        cluster.nodes.forEach(node -> node.host.kill());
        node(0).restart();
        pass(5);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
    }

    @Test
    void aWhollyFullDiskKeepsItsReplicasUntilItHasRoomAndStatusAsksForThat() {
        node(1).host.disk().fill(0);

        node(1).restart();
        pass(60);
        assertThat(world.await(cluster.operator.admin().status()).problems())
                .anyMatch(problem -> problem.contains("node 1, which sets shards") && problem.contains("room"));

        node(1).host.disk().makeRoom();
        await(() -> cluster.votersOf(0).size() == 2 && cluster.votersOf(1).size() == 2);
        assertThat(salvageOf(node(1))).containsExactly("lost", "lost");
    }

    @ExpectedToFail
    void aNodeRejoinsThoughItsDiskIsWhollyFull() {
        node(1).host.disk().fill(0);

        node(1).restart();
        pass(60);

        assertThat(cluster.votersOf(0)).as(ExpectedToFail.SYMPTOM).contains(node(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeOfALaterRecoveryThatIsOverruledIsSavedToo(boolean shardOneIsNotYetCompared) {
        network.intercept((from, to, envelope, wire) -> {
            // The message's class is not public.
            boolean comparesShardOne =
                    from.equals(node(1).name()) && envelope.message().toString().startsWith("ReadTermIds[ofShard=1");
            if (!(shardOneIsNotYetCompared && comparesShardOne)) {
                wire.accept(envelope, 0);
            }
        });
        cluster.nodes.forEach(SimNode::startIfDown);
        pass(120);
        assertThat(cluster.votersOf(0)).hasSize(3);
        assertThat(cluster.votersOf(1)).hasSize(shardOneIsNotYetCompared ? 2 : 3);
        assertThat(cluster.votersOf(Catalog.SHARD)).contains(node(0), node(2));

        cutFromPeers(node(1));
        BraidClient rival = clientOfOnly(node(1));
        pass(5);
        world.await(ForcedRecovery.ofShard(rival.admin(), Catalog.SHARD));
        world.await(ForcedRecovery.ofShard(rival.admin(), 0));
        world.await(rival.writer().put("orders", keyIn(0), "second"));
        node(2).host.kill();
        pass(5);
        world.await(ForcedRecovery.ofShard(clientOfOnly(node(0)).admin(), Catalog.SHARD));
        node(2).restart();
        pass(20);
        network.intercept(null);
        network.heal();
        pass(60);

        List<String> kept = new ArrayList<>();
        read(ReadOptions.feed("orders").from(Start.earliest()).untilNow())
                .forEach(change -> kept.add(change.value().text()));
        kept.addAll(salvageOf(node(1)));
        assertThat(kept).containsExactlyInAnyOrder("lost", "lost", "second");
    }

    private BraidClient clientOfOnly(SimNode node) {
        var host = cluster.newHost("operator-of-" + node.name());
        cluster.nodes.stream().filter(other -> other != node).forEach(other -> network.cut(host.name(), other.name()));
        return cluster.client(host);
    }

    private static List<String> salvageOf(SimNode node) {
        List<String> values = new ArrayList<>();
        Salvager salvager =
                (table, position, change) -> values.add(change.value().text());
        salvager.takeLostFiles(node.host.disk());
        return values;
    }
}
