package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.client.Start;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.host.Disk;
import braid.model.Cursor;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.MonitorProtocol.Diagnose;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 2 was recovered alone, and nodes 0 and 1 went on beside it. Their replicas are set aside, and node 2 is lost before they are compared. */
class WayBackTest {
    private TestCluster cluster;

    @Test
    void theirLogsRuleOutNoLoss() {
        fork(this::writeLate);

        restart(0, 1);

        assertThat(cluster.await(admin(0).previewRecovery()))
                .isNotEmpty()
                .allMatch(step -> step.lastTerm() != 0 && step.other() == null);
    }

    @Test
    void aRecoveryOfTheCatalogFirstSavesWhatOnlyTheirsHas() throws IOException {
        fork(this::makeTable);
        ReturningNodes.deleteFiles(cluster, 0, 1);
        cluster.host(0).disk().syncFolder();
        cluster.host(1).disk().syncFolder();
        restart(0, 1);

        var steps = cluster.await(ForcedRecovery.ofAll(admin(0)));

        assertThat(cluster.readAll("orders")).hasSize(101);
        int survivor = steps.get(0).survivor();
        assertThat(ReturningNodes.salvage(cluster, survivor).records()).anyMatch(line -> line.contains("payments"));
    }

    @Test
    void theWayBackForAWholeClusterIsRecordedAsARestore() throws IOException {
        fork(this::writeLate);

        goBackWholly();

        assertThat(cluster.readAll("orders")).hasSize(101).contains("late");
        assertThat(cluster.copy(0).recoveries()).singleElement().matches(Catalog.Recovery::isRestore);
    }

    @Test
    void theirChangesDoNotPassForThoseOfATableThatAnEarlierReleaseHasMadeSince() throws IOException {
        cluster = TestCluster.unstarted(3);
        cluster.loadDisks("0.4.0-recovered-with-table");
        restart(1, 2);
        cluster.await(cluster.connect(1).writer().put("orders", "late", "v"));
        ReturningNodes.preventComparisons(cluster);
        restart(0);
        cluster.kill(0, 1, 2);

        restart(1, 2);

        assertThat(cluster.refusal(ForcedRecovery.ofShard(admin(1), 0))).hasMessageContaining("newer tables");
        cluster.await(ForcedRecovery.ofShard(admin(1), Catalog.SHARD));
        assertThat(cluster.refusal(ForcedRecovery.ofShard(admin(1), 0))).hasMessageContaining("newer tables");
    }

    @Test
    void aRecoveryOfTheCatalogSavesALongerRetentionThatOnlyTheyHaveAndThenTrimsNothing() {
        fork(() -> cluster.await(
                admin(0).previewSettings(Duration.ofDays(30), null, null).thenCompose(admin(0)::changeSettings)));
        restart(0, 1);

        cluster.await(ForcedRecovery.ofShard(admin(0), Catalog.SHARD));

        assertThat(ReturningNodes.salvage(cluster, 0).records()).containsExactly("setting retention = 30d");
        assertThat(cluster.await(cluster.connect(0).call(new Diagnose())).findings())
                .anyMatch(
                        finding -> finding.cause().contains("may have undone a longer retention, so it trims nothing"));
    }

    @Test
    void aRecoveryFromTheirLogsKeepsAGroupThatOnlyTheyHave() {
        List<Cursor> theirs = new ArrayList<>();
        fork(() -> {
            theirs.addAll(cluster.await(cluster.connect(0).groups().checkpoints("team", "orders", Start.earliest())));
            cluster.write("orders", "late", 100);
        });

        restart(0, 1);

        cluster.await(ForcedRecovery.ofShard(admin(0), Catalog.SHARD));
        IntStream.range(0, cluster.copy(0).foundingShards())
                .forEach(shard -> cluster.await(ForcedRecovery.ofShard(admin(0), shard)));

        cluster.await(cluster.connect(0).groups().resume("team"));
        assertThat(cluster.await(cluster.connect(0).groups().checkpoints("team", "orders", null)))
                .extracting(Cursor::position)
                .isEqualTo(theirs.stream().map(Cursor::position).toList());
    }

    @Test
    void theWayBackWaitsForRoomToRecordItself() throws IOException {
        fork(this::writeLate);
        cluster.host(0).restart();
        cluster.host(0).disk().delete("catalog");
        cluster.host(0).disk().syncFolder();
        cluster.host(0).disk().fill(0);

        assertThatThrownBy(() -> cluster.start(0)).hasRootCauseInstanceOf(Disk.FullException.class);

        cluster.host(0).disk().makeRoom();
        goBackWholly();
        assertThat(cluster.readAll("orders")).hasSize(101).contains("late");
        assertThat(cluster.copy(0).recoveries()).singleElement().matches(Catalog.Recovery::isRestore);
    }

    /** Ends with all nodes down, after 0 and 1 have heard of the other history. */
    private void fork(Runnable theirs) {
        cluster = TestCluster.of(3);
        cluster.await(cluster.admin.createTable("orders", 48));
        cluster.write("orders", "early", 100);
        cluster.kill(2);
        cluster.runFor(11_000);
        cluster.kill(0, 1);
        restart(2);
        cluster.await(ForcedRecovery.ofAll(admin(2)));
        cluster.await(cluster.connect(2).writer().put("orders", "since", "v"));
        cluster.kill(2);
        restart(0, 1);
        theirs.run();
        ReturningNodes.preventComparisons(cluster);
        restart(2);
        cluster.kill(0, 1, 2);
        cluster.world.network().intercept(null);
    }

    private void makeTable() {
        cluster.await(admin(0).createTable("payments", 48));
        cluster.await(cluster.connect(0).writer().put("payments", "paid", "v"));
        writeLate();
    }

    private void writeLate() {
        cluster.await(cluster.connect(0).writer().put("orders", "late", "v"));
    }

    private void goBackWholly() throws IOException {
        cluster.kill(0, 1);
        cluster.wipe(2);
        for (int node : new int[] {0, 1}) {
            cluster.host(node).restart();
            cluster.host(node).disk().delete("catalog");
            cluster.nameRestore("back", node);
        }
        restart(0, 1);
        restart(2);
        cluster.awaitStatus(ClusterStatus::healthy);
    }

    private void restart(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(5_000);
    }

    private Admin admin(int node) {
        return cluster.connect(node).admin();
    }
}
