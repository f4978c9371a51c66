package braid.recovery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.control.ForcedRecovery;
import braid.control.StoppedNodes;
import braid.control.TestCluster;
import braid.metadata.ConsentWait;
import braid.model.Table;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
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
import org.junit.jupiter.params.provider.ValueSource;

/** When a node that a forced recovery has left out asks for consent, and what a consent covers. */
class ConsentTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final Table orders =
            cluster.await(cluster.admin.createTable("orders", 48)).tables().get(0);

    @Test
    void itCoversNoShardThatWasLeftOutAfterTheSalvage() {
        writeWithoutNodeZero(keyIn(0), keyIn(1));
        recover(Catalog.SHARD);
        recover(0);
        cluster.start(1);
        StoppedNodes.await(cluster, 1);
        assertThat(StoppedNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of(keyIn(0))));

        recover(1);
        StoppedNodes.giveUp(cluster, 1);

        StoppedNodes.await(cluster, 1);
        assertThat(StoppedNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of(keyIn(1))));
    }

    @Test
    void itEndsWhenTheNodeHasRejoinedThoughItsProcessRunsOn() {
        writeWithoutNodeZero("first");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        cluster.start(2);
        StoppedNodes.giveUp(cluster, 1, 2);
        cluster.awaitStatus(ClusterStatus::healthy);

        List.of("db1", "db2").forEach(node -> cluster.world.network().cut("db0", node));
        cluster.await(cluster.connect(1).writer().put("orders", "second", "v"));
        List.of("db1", "db2").forEach(node -> cluster.world.network().cut("client", node));
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.world.network().heal();

        StoppedNodes.await(cluster, 1, 2);
        assertThat(StoppedNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of("second")));
    }

    @Test
    void itCoversNoSecondRecoveryOfAShardWhileAnotherCannotBeCompared() {
        writeWithoutNodeZero(keyIn(0), keyIn(1));
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        cluster.start(2);
        StoppedNodes.await(cluster, 1, 2);
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(from.equals("db1")
                    && envelope.message() instanceof LeftOutProtocol.ReadTermIds read
                    && read.ofShard() == 1)) {
                forward.accept(envelope, 0);
            }
        });
        StoppedNodes.giveUp(cluster, 1, 2);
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

        assertThat(cluster.refusals).containsOnlyKeys("db1", "db2");
        assertThat(StoppedNodes.salvage(cluster, 1).keys().get("orders")).contains(keyIn(0));
    }

    /** A supervisor starts such a node again and again, so it is up for moments. */
    @Test
    void noShardIsMovedToANodeThatIsListedAsWaitingForOne() {
        cluster.start(3);
        cluster.awaitStatus(status -> status.nodes().size() == 4);
        var context = cluster.node(3).context();
        cluster.await(new ConsentWaits(3, context.loop(), context.leaders(), context.catalog()).report(List.of(0)));

        cluster.runFor(7_000);
        assertThat(cluster.copy(0).holdings())
                .noneMatch(holding -> holding.nodes().contains(3));

        cluster.runFor(10_000);
        assertThat(cluster.copy(0).holdings())
                .anyMatch(holding -> holding.nodes().contains(3));
    }

    @Test
    void aFileThatWasLeftBeforeTheNodeHadStoppedIsNone() {
        cluster.writeFile(1, "accept-recovery", Bytes.EMPTY);
        writeWithoutNodeZero("lost");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));

        cluster.start(1);
        cluster.runFor(20_000);

        assertThat(cluster.refusals).containsOnlyKeys("db1");
        assertThat(StoppedNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of("lost")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneThatWasMadeWhileTheNodeRan(boolean fullDisk) {
        writeWithoutNodeZero("lost");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        startAndThenMakeTheFile(fullDisk);
        StoppedNodes.await(cluster, 1);

        cluster.refusals.clear();
        cluster.start(1);
        cluster.runFor(20_000);

        assertThat(cluster.refusals).containsOnlyKeys("db1");
        cluster.host(1).disk().makeRoom();
        assertThat(StoppedNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of("lost")));
    }

    /** A supervisor starts a stopped node again and again, so the operator's file often comes while it runs. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butOneThatFollowsAStopForTheSameChangesCounts(boolean fullDisk) {
        writeWithoutNodeZero("lost");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        if (fullDisk) {
            cluster.host(1).disk().fill(100_000);
        }
        cluster.start(1);
        StoppedNodes.await(cluster, 1);
        cluster.refusals.clear();
        startAndThenMakeTheFile(fullDisk);
        StoppedNodes.await(cluster, 1);

        cluster.refusals.clear();
        cluster.start(1);
        cluster.runFor(20_000);

        assertThat(cluster.refusals).isEmpty();
    }

    private void startAndThenMakeTheFile(boolean fullDisk) {
        cluster.start(1);
        cluster.host(1).disk().makeRoom();
        cluster.writeFile(1, "accept-recovery", Bytes.EMPTY);
        if (fullDisk) {
            cluster.host(1).disk().fill(100_000);
        }
    }

    @Test
    void aFileThatTheNodeMayNotWriteToCounts() throws IOException {
        writeWithoutNodeZero("lost");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        StoppedNodes.await(cluster, 1);
        cluster.refusals.clear();
        cluster.host(1).restart();
        cluster.writeFile(1, "accept-recovery", Bytes.EMPTY);
        cluster.host(1).disk().giveToAnotherUser("accept-recovery");

        cluster.start(1);
        cluster.runFor(20_000);

        assertThat(cluster.refusals).isEmpty();
        assertThat(cluster.copy(0).holding(0).replicas()).contains(1);
    }

    @Test
    void norIsItOneOnAFullDiskUntilTheNodeHasStopped() {
        cluster.writeFile(1, "accept-recovery", Bytes.EMPTY);
        writeWithoutNodeZero("lost");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.host(1).disk().fill(100_000);

        cluster.start(1);
        cluster.runFor(20_000);

        assertThat(cluster.refusals).containsOnlyKeys("db1");
        assertThat(StoppedNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of("lost")));
    }

    /** Release 0.5.0 made no such file, and a full disk can make none. */
    @Test
    void norOnAFullDiskThatLacksTheFileThatSaysSo() throws IOException {
        cluster.host(1).disk().delete("no-consent-asked");
        cluster.writeFile(1, "accept-recovery", Bytes.EMPTY);
        writeWithoutNodeZero("lost");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.host(1).disk().fill(100_000);

        cluster.start(1);
        cluster.runFor(20_000);

        assertThat(cluster.refusals).containsOnlyKeys("db1");
        assertThat(StoppedNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of("lost")));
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

        StoppedNodes.await(cluster, 1);
        assertThat(StoppedNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("orders", List.of("lost")));
        assertThat(ConsentWait.of(cluster.copy(0), 1)).isNull();
        StoppedNodes.giveUp(cluster, 1);
        cluster.runFor(5_000);
        assertThat(cluster.refusals.get("db1")).hasMessageContaining("was removed");
    }

    @Test
    void aStopWithoutAnyRoomIsRememberedForOneStartAndForNoLaterRecovery() throws IOException {
        cluster.kill(1);
        var host = cluster.host(1);
        host.restart();
        host.disk().delete("no-consent-asked");
        Comparison lacking = new Comparison(0, 1, 5);

        Consent stray = consentOnAFullDisk();
        assertThat(stray.covers(lacking, 7)).isFalse();
        cluster.await(stray.askWithoutRoom(7));

        Consent asked = consentOnAFullDisk();
        assertThat(asked.covers(lacking, 7)).isTrue();
        assertThat(asked.covers(lacking, 8)).isFalse();
        assertThat(consentOnAFullDisk().covers(lacking, 7)).isFalse();
    }

    private Consent consentOnAFullDisk() {
        cluster.host(1).disk().makeRoom();
        cluster.writeFile(1, "accept-recovery", Bytes.EMPTY);
        cluster.host(1).disk().fill(0);
        return new Consent(cluster.host(1));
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
            StoppedNodes.giveUp(cluster, 1, 2);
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
    void noneIsNeededForEntriesThatALaterLeaderHadOverruled() {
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
        assertThat(cluster.refusals).isEmpty();
    }

    @Test
    void aSalvageDoesNotGuessWhereTheComparisonIsLost() throws IOException {
        writeWithoutNodeZero("lost");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        StoppedNodes.await(cluster, 1);
        cluster.host(1).restart();
        cluster.host(1).disk().flipBit("left-out", 20);

        LeftOutFolder folder = new LeftOutFolder(cluster.host(1).disk(), shard -> true);

        assertThatThrownBy(() -> folder.read("orders", run -> {})).hasMessageContaining("has not compared shard");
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
        StoppedNodes.await(cluster, 1);

        assertThat(StoppedNodes.salvage(cluster, 1).keys()).isEqualTo(Map.of("payroll", List.of("salary")));
    }

    @Test
    void aSalvageSaysThatDamageToTheJournalHidesChanges() throws IOException {
        writeWithoutNodeZero("Qz7#kW2$", "hidden");
        SimDisk disk = cluster.host(1).disk();
        cluster.host(1).restart();
        LeftOutFolder.requireWholeJournal(disk);

        disk.flipBit("journal-0", new String(cluster.readFile(1, "journal-0").copy(), ISO_8859_1).indexOf("Qz7#kW2$"));

        assertThatThrownBy(() -> LeftOutFolder.requireWholeJournal(disk)).hasMessageContaining("damaged");
    }

    @Test
    void theClusterTellsOfANodeThatWaitsForItUntilThatHasRejoined() {
        writeWithoutNodeZero("lost");
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        cluster.start(2);
        StoppedNodes.await(cluster, 1, 2);

        assertThat(cluster.status().problems())
                .filteredOn(problem -> problem.contains("braid node salvage"))
                .hasSize(2);
        assertThat(cluster.await(cluster.client.call(new Diagnose())).findings())
                .filteredOn(finding -> finding.subject().startsWith("node "))
                .extracting(Finding::ailment)
                .containsExactly(Ailment.AWAITS_CONSENT, Ailment.AWAITS_CONSENT);
        assertThat(waitingByTheMetric()).isEqualTo(2);

        StoppedNodes.giveUp(cluster, 1, 2);
        cluster.wipe(2);
        cluster.start(2);
        cluster.awaitStatus(ClusterStatus::healthy);
        assertThat(waitingByTheMetric()).isZero();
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

        StoppedNodes.await(cluster, 1, 2);
        assertThat(cluster.readAll("orders")).isEmpty();
        assertThat(StoppedNodes.salvage(cluster, 2).keys()).isEqualTo(Map.of("orders", List.of("late")));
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

        StoppedNodes.await(cluster, 1);
        assertThat(StoppedNodes.salvage(cluster, 1).records()).containsExactly("setting retention = 2d");
    }

    private String sealedFile() {
        cluster.writeNoise("orders", 500);
        int leader = cluster.node(0).shards().get(0).replica().leader();
        cluster.await(cluster.node(leader).shards().get(0).submit(new Command.Seal(true)));
        cluster.runFor(5_000);
        return cluster.host(0).disk().list("history.0.").get(0);
    }

    private long waitingByTheMetric() {
        return cluster.node(0).context().counters().read().stream()
                .filter(counter -> counter.name().equals("nodes_awaiting_consent"))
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
                .filter(key -> orders.shardOf(orders.partitionOf(Bytes.utf8(key))) == shard)
                .findFirst()
                .orElseThrow();
    }
}
