package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.Schema.Holding;
import braid.client.Admin;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.model.Stamps;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.recovery.salvage.ReplicaChanges;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes return with a history or a catalog that a forced recovery has left out, or did not know of. */
class TwoHistoriesTest {
    private final List<String> kept = new ArrayList<>();
    private TestCluster cluster;

    @Test
    void theSurvivorOfAnEarlierRecoveryYieldsToALaterOneThatDidNotKnowOfIt() {
        recoverTwice(Duration.ZERO);

        cluster.start(2);
        ReturningNodes.await(cluster, 2);
        assertThat(salvagedOrders(2)).containsExactlyInAnyOrderElementsOf(keys("given-up"));
        cluster.awaitStatus(ClusterStatus::healthy);

        assertEveryNodeFollows(0, 1, 2, 3);
    }

    @Test
    void soundReplicasSaveTheirChangesIfAClockThatWasAheadOverrulesThem() {
        recoverTwice(Duration.ofDays(3));

        cluster.start(2);

        assertSavedOn(keys("new"), 0, 1, 3);
    }

    @Test
    void copiesFromBeforeTheMeetingAreTheWayBack() {
        recoverTwice(Duration.ofDays(3));
        cluster.runFor(1_000); // Each node is to have changes to save, and a write is acknowledged once two have it.
        cluster.kill(0, 1, 3);
        List<SimDisk.Image> copies = Stream.of(0, 1, 2, 3)
                .map(node -> cluster.host(node).disk().copy())
                .toList();
        start(0, 1, 3, 2);
        ReturningNodes.await(cluster, 0, 1, 3);

        cluster.kill(0, 1, 2, 3);
        cluster.wipe(2);
        for (int node : List.of(0, 1, 3)) {
            cluster.host(node).disk().copyIn(copies.get(node));
            cluster.nameRestore("back", node);
        }
        start(0, 1, 3, 2);

        cluster.awaitStatus(ClusterStatus::healthy);
        assertEveryNodeFollows(0, 1, 2, 3);
    }

    @Test
    void aReplicaSetThatReturnsWithTheOldCatalogFollowsTheRecovery() {
        recoverWithoutTheFounders();

        start(0, 1, 2);
        assertLostKeysAreOn(0, 1, 2);
        cluster.awaitStatus(ClusterStatus::healthy);

        assertEveryNodeFollows(0, 1, 2, 3, 4, 5);
    }

    @Test
    void twoOfThemHearOfItThoughOnlyTheThirdHasAChildThatIsUp() {
        recoverWithoutTheFounders();
        cluster.kill(4, 5);

        start(0, 1, 2);
        cluster.runFor(100);

        for (int node = 0; node < 3; node++) {
            assertThat(cluster.copy(node).epoch()).isEqualTo(cluster.copy(3).epoch());
        }
    }

    @Test
    void aReplicaSetThatWasRemovedMeanwhileStops() {
        recoverWithoutTheFounders();
        IntStream.range(0, 3).forEach(node -> cluster.await(cluster.admin.remove(node)));

        start(0, 1, 2);
        cluster.runFor(5_000);

        assertThat(cluster.refusals).containsOnlyKeys("db0", "db1", "db2");
        assertEveryNodeFollows(3, 4, 5);
    }

    /** Their catalog has not been recovered, so it yields to the other, whichever recovery is the later. */
    @Test
    void nodesThatTookWritesAfterTheyWereGivenUpSaveThem() {
        recoverWithoutTheFounders();
        cluster.runFor(4_000);
        cluster.kill(3, 4, 5);
        start(0, 1, 2);
        cluster.runFor(8_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        List<String> later = writeAfresh("later");
        cluster.runFor(4_000);

        start(3, 4, 5);
        ReturningNodes.await(cluster, 0, 1, 2);
        cluster.awaitStatus(ClusterStatus::healthy);

        List<String> found = new ArrayList<>(cluster.readAll("orders"));
        found.addAll(salvagedOrders(0));
        found.addAll(salvagedOrders(3));
        assertThat(found).containsAll(later).containsAll(kept);
    }

    @Test
    void givenUpNodesSaveTheirWritesThoughTheOthersClocksWentBackInBetween() {
        begin(6);
        var table = cluster.copy(0).feed("orders").tables().get(0);
        List<Integer> theirs = cluster.node(3).shards().replicas().shards();
        cluster.kill(3, 4, 5);
        cluster.runFor(2_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        awaitThreeCopies();
        IntStream.range(0, 3).forEach(node -> cluster.host(node).setClockOffset(Duration.ofHours(-1)));
        writeAfresh("behind");
        cluster.world.runUntil(() -> cluster.copy(0).dates().leadMillis() > 0);
        IntStream.range(0, 3).forEach(node -> cluster.host(node).setClockOffset(Duration.ZERO));
        cluster.runFor(4_000);
        cluster.kill(0, 1, 2);
        start(3, 4, 5);
        String key = IntStream.range(0, 100)
                .mapToObj(i -> "later" + i)
                .filter(each -> theirs.contains(table.foundingShardOf(table.partitionOf(Bytes.utf8(each)))))
                .findFirst()
                .orElseThrow();
        cluster.await(cluster.connect(3).writer().put("orders", key, "v"));

        start(0, 1, 2);

        ReturningNodes.await(cluster, 3, 4, 5);
        IntStream.of(3, 4, 5).forEach(node -> assertThat(salvagedOrders(node)).contains(key));
    }

    @Test
    void aCatalogThatMadeATableAfterItWasGivenUpIsSaved() throws IOException {
        begin(3);
        cluster.kill(1);
        cluster.runFor(11_000);
        cluster.kill(0, 2);
        cluster.start(1);
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofShard(cluster.connect(1).admin(), Catalog.SHARD));
        cluster.kill(1);
        cluster.runFor(2_000);
        start(0, 2);
        cluster.runFor(5_000);
        cluster.await(cluster.connect(0).admin().createTable("payroll", 48));
        cluster.await(cluster.connect(0).writer().put("payroll", "salary", "v"));

        cluster.start(1);

        assertPayrollIsSavedOn(0, 2);
        assertThat(cluster.status().problems()).anyMatch(problem -> problem.contains("lost these tables: #2"));
        cluster.kill(0);
        var inReplicas =
                ReturningNodes.read(ReplicaChanges.allOn(cluster.host(0).disk()));
        assertThat(inReplicas.keys().get("#2")).containsExactly("salary");
    }

    @Test
    void aTableIsSavedThoughItIsTheCatalogsLastEntryAndSoIsNotAppliedAtAStart() {
        begin(3);
        cluster.kill(1);
        cluster.runFor(11_000);
        cluster.kill(0, 2);
        cluster.start(1);
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofShard(cluster.connect(1).admin(), Catalog.SHARD));
        cluster.kill(1);
        cluster.runFor(2_000);
        start(0, 2);
        cluster.runFor(20_000);
        cluster.await(cluster.connect(0).admin().createTable("payroll", 48));
        cluster.kill(0, 2);

        cluster.start(1);
        cluster.runFor(3_000);
        start(0, 2);

        assertPayrollIsSavedOn(0, 2);
    }

    @Test
    void aTableFromBeforeTheRecoveryIsSavedThoughTheStampsLeadTheClocks() {
        begin(3);
        for (Duration offset : List.of(Duration.ofHours(1), Duration.ZERO)) {
            IntStream.range(0, 3).forEach(node -> cluster.host(node).setClockOffset(offset));
            cluster.runFor(3_000);
            kept.addAll(writeAfresh("at" + offset));
        }
        cluster.world.runUntil(() -> cluster.copy(0).dates().leadMillis() > 0);
        cluster.runFor(3_000);
        cluster.kill(0);
        for (String table : List.of("lost", "also-lost")) { // The catalog's own stamps lead only from the second.
            cluster.await(cluster.connect(1).admin().createTable(table, 48));
            cluster.runFor(3_000);
        }
        cluster.kill(1, 2);
        cluster.start(0);
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));

        start(1, 2);
        ReturningNodes.await(cluster, 1, 2);

        assertThat(ReturningNodes.salvage(cluster, 1).records())
                .map(line -> line.replaceAll(" [(].*", ""))
                .containsExactly("table lost", "table also-lost");
    }

    /** They have no replica of the catalog or of the other shards, so no folder may be emptied. */
    @Test
    void aRecoveryFromLogsThatAreStillSetAsideKeepsTheirShardsAndTheOthers() {
        begin(6);
        List<Integer> theirs = cluster.node(3).shards().replicas().shards();
        var table = cluster.copy(0).feed("orders").tables().get(0);
        Predicate<String> isTheirs = key -> theirs.contains(table.foundingShardOf(table.partitionOf(Bytes.utf8(key))));
        cluster.kill(3, 4, 5);
        cluster.runFor(2_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        awaitThreeCopies();
        kept.addAll(writeAfresh("new").stream().filter(isTheirs.negate()).toList());
        cluster.runFor(4_000);
        cluster.kill(0, 1, 2);
        start(3, 4, 5);
        var writer = cluster.connect(3).writer();
        IntStream.range(0, 100).mapToObj(i -> "later" + i).filter(isTheirs).forEach(key -> {
            cluster.await(writer.put("orders", key, "v"));
            kept.add(key);
        });
        ReturningNodes.preventComparisons(cluster);
        start(0, 1, 2);
        cluster.runFor(20_000);

        cluster.kill(0, 1, 2);
        cluster.kill(3, 4, 5);
        cluster.world.network().intercept(null);
        start(3, 4, 5);
        cluster.runFor(4_000);
        Admin admin = cluster.connect(3).admin();
        cluster.await(ForcedRecovery.ofShard(admin, Catalog.SHARD));
        theirs.forEach(shard -> cluster.await(ForcedRecovery.ofShard(admin, shard)));
        start(0, 1, 2);
        ReturningNodes.await(cluster, 0, 1, 2);
        assertThat(salvagedOrders(0))
                .containsExactlyInAnyOrderElementsOf(
                        keys("new").stream().filter(isTheirs).toList());
        cluster.awaitStatus(ClusterStatus::healthy);

        assertEveryNodeFollows(0, 1, 2, 3, 4, 5);
        // Both recoveries vouch for nothing: the first began empty, and readers have since read its history.
        assertThat(cluster.copy(3).recoveries())
                .filteredOn(recovery -> theirs.contains(recovery.shard()))
                .hasSize(2 * theirs.size())
                .extracting(Catalog.Recovery::stamp)
                .containsOnly(Stamps.NONE);
    }

    /** A start does not apply the last entry of a log, since only a later one would say that it is committed. */
    @Test
    void aChangeIsSavedThoughNoEntryFollowsIt() {
        begin(3);
        cluster.kill(0);
        cluster.runFor(11_000);
        cluster.kill(1, 2);
        cluster.start(0);
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.kill(0);
        cluster.runFor(2_000);
        start(1, 2);
        cluster.runFor(5_000);
        cluster.await(cluster.connect(1).writer().put("orders", "later", "v"));
        cluster.kill(1, 2);
        cluster.start(0);

        start(1, 2);

        assertSavedOn(List.of("later"), 1, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givenUpNodesSaveTheirWritesThoughTheirClocksAreBehind(boolean survivorIsAhead) {
        begin(3);
        cluster.kill(0);
        cluster.runFor(11_000);
        cluster.kill(1, 2);
        if (survivorIsAhead) {
            cluster.host(0).setClockOffset(Duration.ofHours(1));
        } else {
            List.of(1, 2).forEach(node -> cluster.host(node).setClockOffset(Duration.ofHours(-1)));
        }
        cluster.start(0);
        cluster.runFor(60_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.kill(0);
        start(1, 2);
        cluster.runFor(5_000);
        cluster.await(cluster.connect(1).writer().put("orders", "later", "v"));

        cluster.start(0);
        assertSavedOn(List.of("later"), 1, 2);

        IntStream.range(0, 3).forEach(node -> cluster.host(node).setClockOffset(Duration.ZERO));
        cluster.awaitStatus(ClusterStatus::healthy);
        assertEveryNodeFollows(0, 1, 2);
    }

    /** Release 0.6.1 left this file when it stopped for a consent, and the operator made the other. */
    @Test
    void anEarlierReleasesConsentDeletesNothing() {
        begin(3);
        cluster.kill(0);
        cluster.runFor(11_000);
        cluster.kill(1, 2);
        List.of(1, 2).forEach(node -> cluster.host(node).setClockOffset(Duration.ofHours(-1)));
        cluster.start(0);
        cluster.runFor(60_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.kill(0);
        start(1, 2);
        cluster.runFor(5_000);
        cluster.await(cluster.connect(1).writer().put("orders", "later", "v"));
        cluster.kill(1, 2);

        for (int node : List.of(1, 2)) {
            cluster.host(node).setClockOffset(Duration.ZERO);
            cluster.host(node).restart();
            cluster.writeFile(node, "left-out", Bytes.EMPTY);
            cluster.writeFile(node, "accept-recovery", Bytes.EMPTY);
            cluster.start(node);
        }
        cluster.runFor(5_000);
        cluster.start(0);

        assertSavedOn(List.of("later"), 1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {-5, 0, 3600})
    void changesThatAreOlderThanTheRecoveryAreKeptTooWhateverTheClocksSay(int secondsAhead) {
        begin(3);
        List.of(1, 2).forEach(node -> cluster.host(node).setClockOffset(Duration.ofSeconds(secondsAhead)));
        cluster.kill(0);
        cluster.runFor(11_000);
        List<String> lost = cluster.write("orders", "lost", 100);
        cluster.kill(1, 2);
        cluster.start(0);
        cluster.runFor(10_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));

        start(1, 2);
        ReturningNodes.await(cluster, 1, 2);

        assertThat(salvagedOrders(1)).containsExactlyInAnyOrderElementsOf(lost);
        assertEveryNodeFollows(0, 1, 2);
    }

    @Test
    void aSlowClockMakesNoNodeSaveChangesThatTheClusterHas() {
        begin(3);
        cluster.kill(1, 2);
        cluster.runFor(5_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));

        List.of(1, 2).forEach(node -> cluster.host(node).setClockOffset(Duration.ofHours(-1)));
        start(1, 2);
        cluster.runFor(20_000);

        IntStream.of(1, 2)
                .forEach(node ->
                        assertThat(ReturningNodes.filesOn(cluster, node)).isEmpty());
        assertEveryNodeFollows(0, 1, 2);
    }

    @Test
    void aReplicaSetThatWasOnlyCutOffFollowsTheRecoveryOnceItIsHeard() {
        begin(6);
        for (int node = 0; node < 9; node++) {
            cluster.world.network().cut("db" + node / 3, "db" + (3 + node % 3));
            cluster.world.network().cut("db" + node / 3, "client");
        }
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(3).admin()));
        cluster.runFor(3_000);

        cluster.world.network().heal();
        cluster.runFor(3_000);
        kept.retainAll(cluster.readAll("orders"));
        assertLostKeysAreOn(0, 1, 2);
        cluster.awaitStatus(ClusterStatus::healthy);
        assertThat(kept).hasSizeBetween(1, 99);
        assertEveryNodeFollows(0, 1, 2, 3, 4, 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8_000})
    void aCatalogThatMissedAMoveFindsTheShardsAndDeletesNone(int millisApart) {
        List<String> moved = recoverCatalogThatMissedAMove();

        for (int node : List.of(6, 7, 8)) {
            cluster.start(node);
            cluster.runFor(millisApart);
        }
        cluster.runFor(5_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));

        assertThat(cluster.readAll("orders")).containsAll(moved);
    }

    @Test
    void aRecoveryTakesALogFromNodesThatTheCatalogDoesNotName() {
        List<String> moved = recoverCatalogThatMissedAMove();

        start(6, 7);
        cluster.runFor(5_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));

        assertThat(cluster.readAll("orders")).containsAll(moved);
    }

    @Test
    void replicasThatNoRecoveryKnewOfAreSaved() {
        List<String> moved = recoverCatalogThatMissedAMove();
        cluster.await(ForcedRecovery.ofAll(cluster.admin));

        cluster.start(6);

        ReturningNodes.await(cluster, 6);
        // No change is in both histories, and this node has no catalog, so nothing proves the table's name.
        assertThat(ReturningNodes.salvage(cluster, 6).keys().get("#1")).containsAll(moved);
    }

    @Test
    void aLogOfTheOtherHistoryIsNotRecoveredUnderTheIdsOfNewerTables() {
        begin(3);
        cluster.kill(0, 1);
        cluster.runFor(2_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        cluster.await(cluster.admin.createTable("payroll", 48));
        cluster.await(cluster.connect(2).writer().put("payroll", "salary", "v"));
        cluster.kill(2);
        cluster.start(1);
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        cluster.await(cluster.admin.createTable("newsletter", 48));
        ReturningNodes.preventComparisons(cluster);
        cluster.start(2);
        cluster.runFor(5_000);

        cluster.kill(1, 2);
        cluster.start(2);
        cluster.runFor(3_000);

        assertThat(cluster.refusal(ForcedRecovery.ofAll(cluster.admin))).hasMessageContaining("newer tables");
    }

    @Test
    void aRecoveryTakesTheCatalogOfRunningNodesThatItsOwnCopyLacks() {
        List<String> moved = moveWithoutNodeTwo();
        cluster.kill(0, 1);
        cluster.start(2);
        cluster.runFor(15_000);

        cluster.await(ForcedRecovery.ofAll(cluster.connect(2).admin()));

        assertThat(cluster.readAll("orders")).containsAll(moved);
    }

    @Test
    void aCommandKeepsWhatThePreviewPromised() {
        begin(3);
        cluster.kill(2);
        kept.addAll(cluster.write("orders", "second", 100));
        cluster.kill(0, 1);
        start(1, 2);
        cluster.runFor(3_000);
        var plan = cluster.await(cluster.connect(1).admin().previewRecovery());
        Admin admin = cluster.connect(2).admin();

        cluster.host(1).pause();
        assertThat(cluster.refusal(admin.recover(plan))).hasMessageContaining("counts on node 1");
        assertThat(cluster.refusal(admin.recover(plan.get(1)))).hasMessageContaining("counts on node 1");
        cluster.host(1).resume();
        cluster.runFor(2_000);
        cluster.await(admin.recover(plan));

        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommandKeepsWhatThePreviewPromisedThoughTheWorseSurvivorHasRestarted(boolean byPowerCut) {
        begin(3);
        cluster.kill(2);
        kept.addAll(cluster.write("orders", "second", 100));
        cluster.kill(0, 1);
        start(1, 2);
        cluster.runFor(3_000);
        var plan = cluster.await(cluster.connect(1).admin().previewRecovery());

        if (byPowerCut) {
            cluster.host(2).crash();
        }
        cluster.kill(1, 2);
        cluster.start(2);
        cluster.runFor(5_000);
        Admin admin = cluster.connect(2).admin();
        assertThat(cluster.refusal(admin.recover(plan))).hasMessageContaining("counts on node 1");
        assertThat(cluster.refusal(admin.recover(plan.get(1)))).hasMessageContaining("counts on node 1");
        cluster.start(1);
        cluster.runFor(3_000);
        cluster.await(admin.recover(plan));

        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }

    @Test
    void aPreviewWaitsForNoHungDisk() {
        begin(3);
        cluster.kill(0, 1);
        cluster.runFor(3_000);
        cluster.host(2).disk().setStalled(true);

        assertThat(cluster.await(cluster.connect(2).admin().previewRecovery())).isNotEmpty();
    }

    @Test
    void aSurvivorThatStallsForTwoSecondsIsNotGivenUp() {
        begin(6);
        cluster.kill(4, 5);
        cluster.runFor(5_000);
        var plan = cluster.await(cluster.connect(2).admin().previewRecovery());

        cluster.host(3).pause();
        cluster.world.schedule(2_000_000, cluster.host(3)::resume);
        cluster.await(cluster.connect(2).admin().recover(plan));

        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }

    @Test
    void aSecondPreviewLetsTheOperatorGiveUpMore() {
        begin(3);
        cluster.kill(2);
        cluster.write("orders", "second", 100);
        cluster.kill(0, 1);
        start(1, 2);
        cluster.runFor(3_000);
        Admin admin = cluster.connect(2).admin();
        cluster.await(admin.previewRecovery());
        cluster.kill(1);

        cluster.await(ForcedRecovery.ofAll(admin));

        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }

    @Test
    void twoSurvivorsOfFiveVotersGiveNoAssurance() {
        begin(3);
        start(3, 4, 5);
        cluster.world.runUntil(() -> cluster.copy(0).holdings().stream().anyMatch(Holding::isMoving));
        cluster.kill(5);
        cluster.runFor(5_000);
        // The other two join once the third has the log too, and the third only once the catalog has heard so.
        start(5);
        cluster.world.runUntil(() -> cluster.node(3).shards().replicas().statuses().stream()
                .anyMatch(replica -> replica.members().voters().size() == 5));
        cluster.kill(5);
        cluster.runFor(1_000);
        int shard = cluster.node(3).shards().replicas().statuses().stream()
                .filter(replica -> replica.members().voters().size() == 5)
                .findFirst()
                .orElseThrow()
                .shard();
        cluster.kill(3, 4);
        cluster.write("orders", "only on 0 to 2", 400);
        cluster.kill(0, 1, 2);
        start(3, 4);
        cluster.runFor(3_000);

        assertThat(cluster.await(cluster.connect(3).admin().previewRecovery(shard))
                        .other())
                .isNull();
    }

    @Test
    void aPlanIsCarriedOutWhicheverEmptyReplicaWasAskedForIt() {
        begin(3);
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof PeerMessage) || to.compareTo("db3") < 0) {
                forward.accept(envelope, 0);
            }
        });
        start(3, 4, 5);
        cluster.world.runUntil(() -> cluster.copy(0).holdings().stream().anyMatch(Holding::isMoving));
        cluster.runFor(1_000);
        cluster.kill(0, 2);
        cluster.runFor(3_000);
        Admin admin = cluster.connect(5).admin();
        var plan = cluster.await(admin.previewRecovery());
        cluster.world.network().intercept(null);

        assertThat(cluster.await(admin.recover(plan))).isEqualTo(plan);
    }

    private void begin(int nodes) {
        cluster = TestCluster.of(nodes);
        cluster.await(cluster.admin.createTable("orders", 48));
        kept.addAll(cluster.write("orders", "first", 100));
        cluster.runFor(1_000);
    }

    /** Recovers from node 2, and then from node 1, which never heard of that. Nodes 0, 1 and 3 end with sound copies. */
    private void recoverTwice(Duration firstClockAhead) {
        begin(3);
        cluster.kill(0, 1);
        cluster.host(2).setClockOffset(firstClockAhead);
        cluster.runFor(2_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        writeAfresh("given-up");
        cluster.kill(2);
        cluster.host(2).setClockOffset(Duration.ZERO);
        cluster.start(1);
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        cluster.wipe(0);
        start(0, 3);
        awaitThreeCopies();
        kept.addAll(writeAfresh("new"));
    }

    private void recoverWithoutTheFounders() {
        begin(6);
        cluster.kill(0, 1, 2);
        cluster.runFor(2_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        awaitThreeCopies();
        kept.retainAll(cluster.readAll("orders"));
        kept.addAll(writeAfresh("new"));
    }

    private List<String> recoverCatalogThatMissedAMove() {
        List<String> moved = moveWithoutNodeTwo();
        cluster.kill(0, 1, 6, 7, 8);
        cluster.start(2);
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofShard(cluster.admin, Catalog.SHARD));
        return moved;
    }

    /** Replaces nodes 3 to 5 by 6 to 8, and returns keys that only those have. */
    private List<String> moveWithoutNodeTwo() {
        begin(6);
        cluster.await(cluster.admin
                .previewSettings(null, null, Duration.ofHours(1))
                .thenCompose(cluster.admin::changeSettings));
        cluster.runFor(1_000);
        cluster.kill(2);
        cluster.runFor(12_000);
        start(6, 7, 8);
        cluster.awaitStatus(status -> status.nodes().size() == 9);
        IntStream.of(3, 4, 5).forEach(node -> cluster.await(cluster.admin.drain(node)));
        cluster.awaitStatus(status ->
                status.shards().stream().allMatch(shard -> Collections.disjoint(shard.replicas(), List.of(3, 4, 5))));
        cluster.runFor(1_000);
        cluster.kill(3, 4, 5);
        var table = cluster.copy(0).feed("orders").tables().get(0);
        List<String> moved = writeAfresh("moved").stream()
                .filter(key ->
                        cluster.copy(0).replicasOf(table.foundingShardOf(table.partitionOf(Bytes.utf8(key)))).stream()
                                .allMatch(node -> node >= 6))
                .toList();
        assertThat(moved).isNotEmpty();
        cluster.runFor(2_000);
        return moved;
    }

    private List<String> writeAfresh(String prefix) {
        var writer = cluster.connect(0, 1, 2, 3).writer();
        List<String> keys = IntStream.range(0, 100).mapToObj(i -> prefix + i).toList();
        keys.stream().map(key -> writer.put("orders", key, "v")).toList().forEach(cluster::await);
        return keys;
    }

    private void awaitThreeCopies() {
        cluster.awaitStatus(status -> status.shards().stream()
                .allMatch(shard ->
                        shard.replicas().size() == 3 && shard.movingTo().isEmpty()));
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
    }

    private void assertEveryNodeFollows(int... nodes) {
        cluster.runFor(10_000); // Replicas may still be moving to nodes that have returned.
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
        for (int node : nodes) {
            assertThat(cluster.copy(node).edition())
                    .isEqualTo(cluster.copy(nodes[nodes.length - 1]).edition());
            assertThat(cluster.node(node).shards().replicas().statuses())
                    .allMatch(replica -> replica.inTouch()
                            && cluster.copy(node).replicasOf(replica.shard()).contains(node));
        }
    }

    private void assertLostKeysAreOn(int... nodes) {
        List<String> lost =
                keys("first").stream().filter(key -> !kept.contains(key)).toList();
        assertSavedOn(lost, nodes);
    }

    /** Waits until these nodes have rejoined. Each must have saved just these keys of the table {@code orders}. */
    private void assertSavedOn(List<String> keys, int... nodes) {
        ReturningNodes.await(cluster, nodes);
        IntStream.of(nodes).forEach(node -> assertThat(salvagedOrders(node)).containsExactlyInAnyOrderElementsOf(keys));
    }

    private void assertPayrollIsSavedOn(int... nodes) {
        ReturningNodes.await(cluster, nodes);
        IntStream.of(nodes)
                .forEach(
                        node -> assertThat(ReturningNodes.salvage(cluster, node).records())
                                .singleElement()
                                .asString()
                                .startsWith("table payroll (#2)"));
    }

    private List<String> salvagedOrders(int node) {
        return ReturningNodes.salvage(cluster, node).keys().getOrDefault("orders", List.of());
    }

    private static List<String> keys(String prefix) {
        return IntStream.range(0, 100).mapToObj(i -> prefix + i).toList();
    }
}
