package braid.simulation;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.catalog.Catalog;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.recovery.LeftOutFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Open bugs of nodes 1 and 2, which a forced recovery has left out with an acknowledged change in each shard. */
final class ConsentLimitsTest extends Story {
    private final List<String> stopped = new ArrayList<>();

    @BeforeEach
    void recoverWithoutThem() throws IOException {
        start(3, 2, 20, 1);
        node(1).node().markFolderUntilNews();
        pass(1);
        node(0).host.kill();
        List.of(0, 1).forEach(shard -> world.await(cluster.operator.writer().put("orders", keyIn(shard), "lost")));
        cluster.nodes.forEach(node -> node.host.kill());
        node(0).restart();
        pass(5);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        for (SimNode node : List.of(node(1), node(2))) {
            node.host.onFailure(why -> {
                assertThat(why).hasMessageContaining("accept-recovery");
                stopped.add(node.name());
            });
        }
    }

    @ExpectedToFail
    void aSalvageDoesNotCallAFolderEmptyWhoseNodeHasNotRunSinceTheRecovery() throws IOException {
        node(1).host.restart();
        LeftOutFolder folder = new LeftOutFolder(node(1).host.disk(), shard -> true);
        boolean isSilent = folder.count().isEmpty()
                && folder.uncompared().isEmpty()
                && catchThrowable(folder::requireNews) == null;

        runUntilItStops(node(1));

        assertThat(salvageOf(node(1))).containsExactly("lost", "lost");
        assertThat(isSilent).as(SYMPTOM).isFalse();
    }

    @ExpectedToFail
    void aConsentMakesRoomOnAWhollyFullDisk() throws IOException {
        runUntilItStops(node(1));
        consentOn(node(1));
        node(1).host.disk().fill(0);

        node(1).restart();
        pass(60);
        boolean hasRejoined = cluster.votersOf(0).size() == 2;

        node(1).host.disk().makeRoom();
        pass(60);
        assertThat(stopped).isEmpty();
        assertThat(cluster.votersOf(0)).hasSize(2);
        assertThat(hasRejoined).as(SYMPTOM).isTrue();
    }

    /** Node 1 gets shard 0 back, since the cluster has missed its stop. Its consent stays open while it cannot compare shard 1. */
    @ExpectedToFail
    void aConsentCoversNoChangeOfALaterRecoveryThatIsOverruled() throws IOException {
        dropFrom(node(1), "ReportConsentWait");
        cluster.nodes.forEach(SimNode::startIfDown);
        await(() -> stopped.size() == 2);
        stopped.clear();
        consentOn(node(1));
        consentOn(node(2));
        dropFrom(node(1), "ReadTermIds[ofShard=1");
        cluster.nodes.forEach(SimNode::startIfDown);
        pass(120);
        assertThat(cluster.votersOf(0)).hasSize(3);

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
        assertThat(kept).as(SYMPTOM).contains("second");
    }

    /** The messages' classes are not public. */
    private void dropFrom(SimNode node, String start) {
        network.intercept((from, to, envelope, wire) -> {
            if (!(from.equals(node.name()) && envelope.message().toString().startsWith(start))) {
                wire.accept(envelope, 0);
            }
        });
    }

    private BraidClient clientOfOnly(SimNode node) {
        var host = cluster.newHost("operator-of-" + node.name());
        cluster.nodes.stream().filter(other -> other != node).forEach(other -> network.cut(host.name(), other.name()));
        return cluster.client(host);
    }

    private void runUntilItStops(SimNode node) {
        node.restart();
        await(() -> stopped.remove(node.name()));
    }

    private static void consentOn(SimNode node) throws IOException {
        node.host.restart();
        node.host.disk().create("accept-recovery").close();
        node.host.disk().syncFolder();
        node.host.kill();
    }

    private static List<String> salvageOf(SimNode node) throws IOException {
        List<String> values = new ArrayList<>();
        Salvager salvager =
                (table, position, change) -> values.add(change.value().text());
        node.host.restart();
        salvager.takeAll(new LeftOutFolder(node.host.disk(), shard -> true));
        node.host.kill();
        return values;
    }
}
