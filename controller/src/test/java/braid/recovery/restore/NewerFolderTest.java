package braid.recovery.restore;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.Edition;
import braid.client.Admin;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 to 2 are restored. Node 3 is drained, so nothing waits for it, and it returns on the folder that it has. */
class NewerFolderTest {
    private final TestCluster cluster = TestCluster.of(4);
    private final Admin admin = cluster.admin;
    private final List<SimDisk.Image> backup;

    NewerFolderTest() {
        cluster.await(admin.createTable("orders", 48, "", 4));
        cluster.await(admin.createFeed("kept", List.of("orders"), 2));
        cluster.await(admin.drain(3));
        cluster.awaitReady();
        cluster.runFor(5_000);
        cluster.kill(0, 1, 2, 3);
        backup = IntStream.range(0, 3)
                .mapToObj(node -> cluster.host(node).disk().copy())
                .toList();
        start(0, 1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1})
    void itStopsAndTheClusterKeepsItsCatalog(int clockHours) {
        changeCatalog();
        restore(clockHours);
        start(0, 1, 2);
        start(3);

        assertRestored();
    }

    @Test
    void itGivesUpItsCatalogIfItRunsWhenAnOperatorAnnouncesARollback() {
        changeCatalog();
        rollBack();
        start(0, 1, 2);
        start(3);
        cluster.await(admin.recordRestore());

        assertBackupsCatalog();
    }

    @Test
    void itDoesSoIfItWasOnlyPaused() {
        changeCatalog();
        cluster.host(3).pause();
        cluster.kill(0, 1, 2);
        IntStream.range(0, 3).forEach(node -> cluster.host(node).disk().copyIn(backup.get(node)));
        cluster.nameRestore("second", 0, 1, 2);
        start(0, 1, 2);
        cluster.host(3).resume();
        cluster.runFor(10_000);

        assertRestored();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1})
    void itDoesSoIfItIsOfAnEarlierRestoreOfTheSameBackup(int clockHours) {
        restoreTwice(clockHours);

        assertRestored();
    }

    @Test
    void itDoesSoIfItStartsWithTheOthers() {
        changeCatalog();
        restore(0);

        start(3, 0, 1, 2);

        assertRestored();
    }

    @Test
    void itDoesSoAfterARollbackThatAnOperatorHasAnnounced() {
        changeCatalog();
        rollBack();
        start(0, 1, 2);
        cluster.await(admin.recordRestore());

        start(3);

        assertRestored();
    }

    @Test
    void noPowerCutDuringAnAnnouncementPartsTheNodesThatRan() {
        for (int millis = 0; millis < 300; millis += 1 + millis / 4) {
            rollBack();
            start(0, 1, 2);
            var announced = admin.recordRestore();
            cluster.runFor(millis);
            IntStream.range(0, 3).forEach(node -> cluster.host(node).crash());
            start(0, 1, 2);
            cluster.await(announced);
            cluster.runFor(1_000);

            assertThat(cluster.refusals).isEmpty();
            assertThat(cluster.copy(0).historyName())
                    .startsWith("restore-")
                    .isEqualTo(cluster.copy(1).historyName())
                    .isEqualTo(cluster.copy(2).historyName());
        }
    }

    @Test
    void itStopsIfItsCatalogWasRecoveredAfterTheBackup() {
        cluster.kill(1, 2);
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofShard(admin, Catalog.SHARD));
        start(1, 2);
        cluster.awaitReady();
        changeCatalog();
        restore(0);
        start(0, 1, 2);
        cluster.await(admin.createTable("after", 48, "", 1));
        List<String> keys = cluster.write("after", "a", 10);
        start(3);

        assertThat(cluster.refusals.remove("db3")).hasMessageContaining("history 'first'");
        assertThat(cluster.readAll("after")).containsExactlyInAnyOrderElementsOf(keys);
        cluster.wipe(3);
        start(3);
        assertOneCatalog();
    }

    @Test
    void aRecoveryFromOneBackupKeepsItsCatalog() {
        changeCatalog();
        restore(0);
        IntStream.of(1, 2).forEach(cluster::wipe);
        start(0);
        cluster.await(ForcedRecovery.ofAll(admin));
        start(1, 2);
        start(3);

        assertRestored();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void foundersOnNewerFoldersStopThoughTheyAreMost(boolean beforeTheRestoredOne) {
        changeCatalog();
        cluster.kill(0, 1, 2, 3);
        cluster.host(0).disk().copyIn(backup.get(0));
        cluster.nameRestore("second", 0);
        start(0);
        cluster.await(ForcedRecovery.ofAll(admin));
        List<String> keys = cluster.write("orders", "since", 10);
        cluster.await(cluster.copy(0).save());

        if (beforeTheRestoredOne) {
            cluster.kill(0);
            start(1, 2);
            start(0);
        } else {
            start(1, 2);
        }

        assertThat(cluster.refusals).containsOnlyKeys("db1", "db2");
        if (beforeTheRestoredOne) {
            cluster.await(ForcedRecovery.ofAll(admin)); // It has restarted as the only voter.
        }
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRestoredNodeThatWasKilledBeforeItsCopyOfTheCatalogHadTheRecordOutlastsNewerFounders(int writes) {
        changeCatalog();
        cluster.kill(0, 1, 2, 3);
        cluster.host(0).disk().copyIn(backup.get(0));
        cluster.nameRestore("second", 0);
        start(0);
        var operator = cluster.connect(0);
        var unused = ForcedRecovery.ofAll(operator.admin());
        Bytes withoutRecord = Bytes.EMPTY;
        while (cluster.copy(0).hasNamedRestore()) {
            withoutRecord = cluster.readFile(0, "catalog");
            cluster.runFor(1);
        }
        List<String> keys = List.of("since").subList(0, writes);
        keys.forEach(key -> cluster.await(operator.writer().put("orders", key, "v")));
        cluster.kill(0);
        operator.close();
        cluster.host(0).restart();
        cluster.writeFile(0, "catalog", withoutRecord);

        start(1, 2);
        cluster.start(0);
        cluster.host(0).disk().setStalled(true);
        cluster.runFor(500);
        cluster.host(0).disk().setStalled(false);
        cluster.runFor(10_000);

        // It has restarted as the only voter, so its log may have to wait with the record.
        assertThat(cluster.refusals).doesNotContainKey("db0");
        cluster.kill(1, 2);
        cluster.runFor(10_000);
        var again = cluster.connect(0).admin();
        cluster.await(ForcedRecovery.ofAll(again).exceptionallyCompose(outdatedByThatRecord -> {
            assertThat(outdatedByThatRecord).matches(why -> Futures.isRefusal(why, ErrorCode.CONFLICT));
            return ForcedRecovery.ofAll(again);
        }));
        start(1, 2);
        assertThat(cluster.refusals).containsOnlyKeys("db1", "db2");
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void anOutvotedFounderWhoseRestoreHasNoRecordTurnsClientsAwayUntilTheOthersHaveStopped() {
        changeCatalog();
        cluster.kill(0, 3);
        cluster.host(0).disk().copyIn(backup.get(0));
        cluster.nameRestore("second", 0);
        start(0);

        assertThat(cluster.refusal(ForcedRecovery.ofAll(cluster.connect(0).admin())))
                .hasMessageContainingAll("Keep this folder", "braid node salvage");
        assertThat(cluster.refusals).isEmpty();
        assertThat(cluster.copy(0).hasNamedRestore()).isTrue();

        cluster.kill(1, 2);
        cluster.runFor(10_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        List<String> keys = cluster.write("orders", "since", 10);
        start(1, 2);
        assertThat(cluster.refusals).containsOnlyKeys("db1", "db2");
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    private void changeCatalog() {
        cluster.await(admin.resize("orders", 8));
        cluster.await(admin.createTable("lost", 48, "", 1));
        cluster.await(admin.dropFeed("kept"));
        cluster.runFor(1_000);
    }

    private void restore(int clockHours) {
        cluster.kill(0, 1, 2, 3);
        IntStream.range(0, 3).forEach(node -> cluster.host(node).disk().copyIn(backup.get(node)));
        cluster.nameRestore("at-" + cluster.world.nowMicros(), 0, 1, 2);
        IntStream.range(0, 4).forEach(node -> cluster.host(node).setClockOffset(Duration.ofHours(clockHours)));
    }

    private void rollBack() {
        cluster.kill(0, 1, 2, 3);
        IntStream.range(0, 3).forEach(node -> cluster.host(node).disk().restore(backup.get(node)));
    }

    private void restoreTwice(int clockHours) {
        restore(0);
        start(0, 1, 2);
        cluster.wipe(3);
        start(3);
        changeCatalog();
        restore(clockHours);
        start(0, 1, 2);
        start(3);
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(10_000);
    }

    private void assertRestored() {
        assertThat(cluster.refusals.remove("db3")).hasMessageContaining("braid node restore");
        assertThat(cluster.copy(3).feeds()).extracting(Feed::name).containsExactly("lost", "orders");
        cluster.wipe(3);
        start(3);
        assertBackupsCatalog();
    }

    private void assertBackupsCatalog() {
        assertOneCatalog();
        assertThat(cluster.copy(3).feeds()).extracting(Feed::name).containsExactly("kept", "orders");
    }

    private void assertOneCatalog() {
        cluster.await(admin.cancelDrain(3));
        cluster.runFor(15_000);
        cluster.awaitReady();
        assertThat(cluster.refusals).isEmpty();
        for (int node = 1; node < 4; node++) {
            assertThat(cluster.copy(node).factsAfter(Edition.NONE))
                    .isEqualTo(cluster.copy(0).factsAfter(Edition.NONE));
        }
        List<String> keys = cluster.write("orders", "new", 200);
        int streams = cluster.await(cluster.copy(0).requireFeed("orders")).streams();
        assertThat(IntStream.range(0, streams)
                        .mapToObj(stream -> cluster.read(
                                ReadOptions.feed("orders").streams(stream).from(Start.earliest())))
                        .flatMap(List::stream))
                .containsExactlyInAnyOrderElementsOf(keys);
    }
}
