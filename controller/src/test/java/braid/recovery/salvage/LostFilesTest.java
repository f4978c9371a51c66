package braid.recovery.salvage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.model.Table;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.recovery.ReturningNodes;
import braid.shard.Command;
import braid.testing.SimDisk;
import braid.upkeep.UpkeepProtocol.GetPiece;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node that a forced recovery has left out saves before it rejoins. */
class LostFilesTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final Table orders =
            cluster.await(cluster.admin.createTable("orders", 48)).tables().get(0);

    @Test
    void aShardThatIsRecoveredLaterGetsAFileOfItsOwn() {
        writeWithoutNodeZero(keyIn(0), keyIn(1));
        recover(Catalog.SHARD);
        recover(0);
        cluster.start(1);
        ReturningNodes.await(cluster, 1);
        assertThat(ReturningNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of(keyIn(0))));

        cluster.kill(1);
        cluster.runFor(2_000);
        recover(1);
        cluster.start(1);
        cluster.runFor(10_000);

        assertThat(ReturningNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of(keyIn(0), keyIn(1))));
    }

    @Test
    void aSecondRecoveryReplacesNoFileOfTheFirst() {
        writeWithoutNodeZero("first");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        cluster.start(2);
        ReturningNodes.await(cluster, 1, 2);
        cluster.awaitStatus(ClusterStatus::healthy);

        List.of("db1", "db2").forEach(node -> cluster.world.network().cut("db0", node));
        cluster.await(cluster.connect(1).writer().put("orders", "second", "v"));
        List.of("db1", "db2").forEach(node -> cluster.world.network().cut("client", node));
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.world.network().heal();

        cluster.runFor(10_000);

        assertThat(ReturningNodes.salvage(cluster, 1).keys().get("orders"))
                .containsExactlyInAnyOrder("first", "second");
    }

    @Test
    void aShardThatCannotBeComparedHoldsUpNoOtherAndLosesNothing() {
        writeWithoutNodeZero(keyIn(0), keyIn(1));
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(from.equals("db1")
                    && envelope.message() instanceof LeftOutProtocol.ReadTermIds read
                    && read.ofShard() == 1)) {
                forward.accept(envelope, 0);
            }
        });
        cluster.start(1);
        cluster.start(2);
        cluster.runFor(120_000);
        assertThat(cluster.copy(0).holding(0).replicas()).contains(1, 2);

        List.of("db1", "db2").forEach(node -> cluster.world.network().cut("db0", node));
        cluster.await(cluster.connect(1).writer().put("orders", keyIn(0), "second"));
        List.of("db1", "db2").forEach(node -> cluster.world.network().cut("client", node));
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.world.network().intercept(null);
        cluster.world.network().heal();
        cluster.runFor(60_000);

        assertThat(ReturningNodes.salvage(cluster, 1).keys().get("orders"))
                .containsExactlyInAnyOrder(keyIn(0), keyIn(0), keyIn(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"db1:7400", "db1:7500"})
    void aNodeThatWasRemovedMeanwhileCanBeSalvaged(String address) {
        writeWithoutNodeZero("lost");
        var admin = cluster.connect(0).admin();
        cluster.await(ForcedRecovery.ofAll(admin));
        cluster.start(3);
        cluster.start(4);
        cluster.runFor(10_000);
        cluster.await(admin.remove(1));
        cluster.awaitStatus(status -> status.nodes().size() == 4);

        cluster.start(cluster.config(1, address, cluster.founders()));

        cluster.runFor(5_000);
        assertThat(ReturningNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of("lost")));
        assertThat(cluster.refusals.get("db1")).hasMessageContainingAll("was removed", "braid node salvage");
    }

    @ParameterizedTest
    @CsvSource({"missing, false", "missing, true", "flipped, false", "flipped, true"})
    void aLeftOutReplicaMendsTheSurvivorsHistoryBeforeItGoes(String damage, boolean hasMore) throws IOException {
        String file = sealedFile();
        Bytes sound = cluster.readFile(1, file);
        writeWithoutNodeZero(hasMore ? new String[] {keyIn(0)} : new String[0]);
        if (damage.equals("missing")) {
            cluster.host(0).disk().delete(file);
        } else {
            cluster.host(0).disk().flipBit(file, sound.length() / 2);
        }
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));

        cluster.start(1);
        cluster.start(2);
        if (hasMore) {
            ReturningNodes.await(cluster, 1, 2);
        }

        cluster.awaitStatus(ClusterStatus::healthy);
        assertThat(cluster.readAll("orders")).hasSize(500);
    }

    @Test
    void anEqualLogIsKeptWhileTheSurvivorsHistoryIsDamaged() throws IOException {
        String file = sealedFile();
        Bytes onlySoundCopy = cluster.readFile(1, file);
        cluster.kill(0, 1, 2);
        cluster.host(0).restart();
        cluster.host(0).disk().delete(file);
        cluster.start(0);
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));

        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof GetPiece get && get.shard() == 0)) {
                forward.accept(envelope, 0);
            }
        });
        cluster.start(1);
        cluster.runFor(30_000);

        assertThat(cluster.readFile(1, file)).isEqualTo(onlySoundCopy);
        assertThat(cluster.copy(0).holding(1).replicas()).contains(1);
    }

    @Test
    void noFileIsNeededForEntriesThatALaterLeaderHadOverruled() {
        cluster.awaitStatus(ClusterStatus::healthy);
        int shard = cluster.status().shards().stream()
                .filter(each -> each.shard() >= 0 && each.leader() == 1)
                .findFirst()
                .orElseThrow()
                .shard();
        var client = cluster.connect(1);
        cluster.await(client.writer().put("orders", keyIn(shard), "committed"));
        long committed = cluster.node(1).shards().get(shard).lastLoggedChange();
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!from.equals("db1") || cluster.node(1).shards().get(shard).lastLoggedChange() == committed) {
                forward.accept(envelope, 0);
            }
        });
        var unused = client.writer().put("orders", keyIn(shard), "never committed");
        cluster.runFor(100);
        assertThat(cluster.node(1).shards().get(shard).lastLoggedChange()).isGreaterThan(committed);
        client.close();
        cluster.kill(1);
        cluster.world.network().intercept(null);
        cluster.await(cluster.connect(0).writer().put("orders", keyIn(shard), "in its place"));
        cluster.runFor(1_000);
        cluster.kill(2);
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));

        cluster.start(1);
        cluster.start(2);

        cluster.awaitStatus(ClusterStatus::healthy);
        assertThat(ReturningNodes.filesOn(cluster, 1)).isEmpty();
    }

    @Test
    void aFileThatIsDamagedOrCutShortAnywhereFailsTheSalvage() throws IOException {
        writeWithoutNodeZero(keyIn(0), keyIn(0));
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        ReturningNodes.await(cluster, 1);
        String name = ReturningNodes.filesOn(cluster, 1).get(0);
        Bytes whole = cluster.readFile(1, name);
        SimDisk disk = cluster.host(1).disk();

        for (int at = 0; at < whole.length(); at++) {
            disk.delete(name);
            cluster.writeFile(1, name, whole.slice(0, at));
            assertThatThrownBy(() -> ReturningNodes.salvage(disk)).hasMessageContaining("damaged");
            cluster.writeFile(1, name, whole);
            disk.flipBit(name, at);
            assertThatThrownBy(() -> ReturningNodes.salvage(disk)).hasMessageContaining("damaged");
        }
    }

    @ParameterizedTest
    @MethodSource("diskOperations")
    void aPowerCutWhileTheNodeRejoinsLosesNothing(int operations) {
        writeWithoutNodeZero(keyIn(0), keyIn(1));
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        cluster.world.runUntil(() -> cluster.copy(1).epoch() != 0);

        cluster.host(1).crashAfterDiskOperations(operations);
        cluster.world.runUntil(() -> !cluster.host(1).isUp());
        cluster.start(1);

        ReturningNodes.await(cluster, 1);
        assertThat(ReturningNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of(keyIn(0), keyIn(1))));
    }

    static IntStream diskOperations() {
        return IntStream.range(0, 50);
    }

    @Test
    void aReplicaWhoseLostChangesAreDamagedStaysAndStatusSaysSo() throws IOException {
        cluster.kill(0);
        cluster.writeNoise("orders", 500);
        int leader = cluster.node(1).shards().get(0).replica().leader();
        cluster.await(cluster.node(leader).shards().get(0).submit(new Command.Seal(true)));
        cluster.runFor(5_000);
        writeWithoutNodeZero();
        String file = cluster.host(1).disk().list("history.0.").get(0);
        cluster.host(1).disk().flipBit(file, cluster.readFile(1, file).length() / 2);
        Bytes damaged = cluster.readFile(1, file);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));

        cluster.start(1);
        cluster.start(2);
        cluster.runFor(60_000);

        assertThat(cluster.status().problems())
                .anyMatch(
                        problem -> problem.contains("node 1, which sets shard 0 aside") && problem.contains("damaged"));
        assertThat(cluster.readFile(1, file)).isEqualTo(damaged);
        assertThat(cluster.copy(0).holdings())
                .filteredOn(holding -> holding.shard() > 0)
                .allMatch(holding -> holding.replicas().contains(1));
    }

    @Test
    void changesAreSalvagedUnderTheirOwnTableThoughAnotherHasItsIdNow() {
        cluster.runFor(1_000);
        cluster.kill(0);
        int id = cluster.await(cluster.connect(1).admin().createTable("payroll", 4))
                .id();
        cluster.await(cluster.connect(1).writer().put("payroll", "salary", "v"));
        writeWithoutNodeZero();
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        assertThat(cluster.await(cluster.connect(0).admin().createTable("newsletter", 4))
                        .id())
                .isEqualTo(id);

        cluster.start(1);
        ReturningNodes.await(cluster, 1);

        assertThat(ReturningNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("payroll", List.of("salary")));
    }

    @Test
    void aSalvageSaysThatDamageToTheJournalHidesChanges() throws IOException {
        writeWithoutNodeZero("Qz7#kW2$", "hidden");
        SimDisk disk = cluster.host(1).disk();
        cluster.host(1).restart();
        ReplicaChanges.requireWholeJournal(disk);

        disk.flipBit("journal-0", new String(cluster.readFile(1, "journal-0").copy(), ISO_8859_1).indexOf("Qz7#kW2$"));

        assertThatThrownBy(() -> ReplicaChanges.requireWholeJournal(disk)).hasMessageContaining("damaged");
    }

    @Test
    void theClusterNamesTheFilesUntilTheyAreDeleted() {
        writeWithoutNodeZero("lost");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        cluster.start(2);
        ReturningNodes.await(cluster, 1, 2);
        cluster.kill(1);
        cluster.start(1);

        String file = ReturningNodes.filesOn(cluster, 1).get(0);
        assertThat(cluster.awaitStatus(ClusterStatus::healthy).problems())
                .hasSize(2)
                .allMatch(problem -> problem.contains(file) && problem.contains("braid node salvage"));
        assertThat(cluster.await(cluster.client.call(new Diagnose())).findings())
                .filteredOn(finding -> finding.ailment() == Ailment.LOST_CHANGES)
                .extracting(Finding::subject)
                .containsExactly("node 1", "node 2");
        assertThat(filesByTheMetric()).isEqualTo(1);

        ReturningNodes.deleteFiles(cluster, 1, 2);
        cluster.awaitStatus(status -> status.problems().isEmpty());
        assertThat(filesByTheMetric()).isZero();
    }

    /** To such a majority the survivor only seems dead. */
    @Test
    void aMajorityThatIsCutOffGoesOnTakingWritesWhichOnlyASalvageGetsOut() {
        cluster.runFor(1_000);
        List.of("db1", "db2")
                .forEach(node -> List.of("db0", "client")
                        .forEach(other -> cluster.world.network().cut(node, other)));
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.world.network().heal();
        List.of("db1", "db2").forEach(node -> cluster.world.network().cut(node, "db0"));
        cluster.await(cluster.connect(1).writer().put("orders", "late", "v"));

        cluster.world.network().heal();

        ReturningNodes.await(cluster, 1, 2);
        assertThat(cluster.readAll("orders")).isEmpty();
        assertThat(ReturningNodes.salvage(cluster, 2).keys()).isEqualTo(Map.of("orders", List.of("late")));
    }

    @Test
    void aSettingThatASecondRecoveryOfTheCatalogLostIsListed() {
        writeWithoutNodeZero();
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        cluster.start(2);
        cluster.awaitStatus(ClusterStatus::healthy);
        cluster.kill(0);
        var admin = cluster.connect(1).admin();
        cluster.await(admin.previewSettings(Duration.ofDays(2), null, null).thenCompose(admin::changeSettings));
        writeWithoutNodeZero();
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));

        cluster.start(1);

        ReturningNodes.await(cluster, 1);
        assertThat(ReturningNodes.salvage(cluster, 1).records()).containsExactly("setting retention = 2d");
    }

    @Test
    void aNodeWithLostFilesAndNoReplicasIsNotRemovedFromASmallCluster() {
        writeWithoutNodeZero("lost");
        var admin = cluster.connect(0).admin();
        cluster.await(ForcedRecovery.ofAll(admin));
        cluster.runFor(2_000);
        cluster.await(admin.remove(2));
        cluster.await(admin.drain(1));
        cluster.start(3);
        cluster.start(1);
        ReturningNodes.await(cluster, 1);

        assertThat(cluster.refusal(admin.remove(1))).hasMessageContaining("files of lost changes");
    }

    private String sealedFile() {
        cluster.writeNoise("orders", 500);
        int leader = cluster.node(0).shards().get(0).replica().leader();
        cluster.await(cluster.node(leader).shards().get(0).submit(new Command.Seal(true)));
        cluster.runFor(5_000);
        return cluster.host(0).disk().list("history.0.").get(0);
    }

    private long filesByTheMetric() {
        return cluster.node(1).context().counters().read().stream()
                .filter(counter -> counter.name().equals("lost_files"))
                .findAny()
                .orElseThrow()
                .value();
    }

    /** Ends with only node 0 running. */
    private void writeWithoutNodeZero(String... keys) {
        cluster.runFor(1_000);
        cluster.kill(0);
        List.of(keys).forEach(key -> cluster.await(cluster.connect(1).writer().put("orders", key, "v")));
        cluster.kill(1, 2);
        cluster.start(0);
        cluster.runFor(4_000);
    }

    private void recover(int shard) {
        cluster.await(ForcedRecovery.ofShard(cluster.connect(0).admin(), shard));
    }

    private String keyIn(int shard) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "key" + i)
                .filter(key -> orders.foundingShardOf(orders.partitionOf(Bytes.utf8(key))) == shard)
                .findFirst()
                .orElseThrow();
    }
}
